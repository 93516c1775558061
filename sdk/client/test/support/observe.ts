// testdata/4a471a4/generate.js uses this file too.
import { openStore, type StorageBackend } from "../../src/index.js";
import { collect, type Events, jobsApp, type Values } from "./jobs.js";

export const FIXTURE_STORE_ID = "released";

export function openFixtureStore(storage: StorageBackend, urls: string[] = []) {
  return openStore<Events, Values>({
    storeId: FIXTURE_STORE_ID,
    storage,
    server: { urls },
    startOffline: true,
    ...jobsApp,
  });
}

/** Returns what an offline store on storage shows, including the streams that resume at tokens. */
export async function observeState(storage: StorageBackend, tokens: string[]) {
  const store = await openFixtureStore(storage);
  const state = {
    clientId: store.clientId,
    cursor: store.getStatus().cursor,
    view: store.query((view) => Object.fromEntries(view.scan(""))),
    pending: store.getPendingEvents(),
    retained: store.getRetainedEvents(),
    tokens,
    streams: await Promise.all(tokens.map((after) => collect(store.stream({ after, includePending: true })))),
  };
  await store.close();
  return state;
}

/** Commits a ticket, and waits for the outcomes of all pending events. */
export async function commitAndSync(storage: StorageBackend, url: string): Promise<void> {
  const store = await openFixtureStore(storage, [url]);
  await store.commit({ type: "ticket", data: { number: 0 } });
  store.goOnline();
  await store.waitUntilSynced();
  await store.close();
}
