import { once } from "node:events";
import { copyFileSync } from "node:fs";
import { expect, test } from "vitest";
import { MAX_DROP_COUNT } from "../src/eventstream/drops.js";
import { drop, type NewEvent, type StoreOptions } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, shareNode } from "./support/fixture.js";
import { collect, createNotes, type Events, type Values } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();
const createClaims = (count: number): NewEvent<Events>[] =>
  Array(count).fill({ type: "claim", data: { job: "1", by: "me" } });

/** Returns a device that drops every claim. Each step opens and closes its file. */
async function createFixture() {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  await getNode().seed(storeId, 1, () => '{"job":"1","by":"other"}', "claim");
  const readOffline = async (events: NewEvent<Events>[], after = "") => {
    const store = await openDevice(storeId, undefined, { storage: sqliteFileStorage(path) });
    await store.commitAll(events);
    const { cursor, messages } = await store.readPage({ after, includePending: true });
    await store.close();
    return {
      cursor,
      kinds: messages.map(({ kind }) => kind).filter((kind) => kind !== "pending" && kind !== "rollback"),
    };
  };
  const syncEvents = async (events: NewEvent<Events>[], options: Partial<StoreOptions<Events, Values>> = {}) => {
    const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path), ...options });
    await store.commitAll(events);
    await store.waitUntilSynced();
    await store.close();
  };
  const readOnline = async (after: string, options: Partial<StoreOptions<Events, Values>> = {}) => {
    const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path), ...options });
    await store.waitUntilSynced();
    const { messages } = await store.readPage({ after, includePending: true });
    expect((await collect(store.stream({ after, includePending: true }))).slice(0, -1)).toEqual(messages);
    return messages.map(({ kind }) => kind);
  };
  return { storeId, path, readOffline, readOnline, syncEvents };
}

test("a confirmed event is not reported as dropped after a restore", async () => {
  const [{ path, readOffline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
  await syncEvents(createClaims(MAX_DROP_COUNT));
  copyFileSync(path, backupPath);
  const shown = await readOffline(createNotes(1));
  await syncEvents([]);
  copyFileSync(backupPath, path);
  const { cursor, kinds } = await readOffline([], shown.cursor);
  await syncEvents([]);
  expect([...kinds, ...(await readOffline([], cursor)).kinds]).toEqual(["confirmed"]);
});

test("a forgotten refusal is not reported as dropped", async () => {
  const { readOffline, readOnline, syncEvents } = await createFixture();
  // The first claim hides the others, whose drops displace its refusal.
  const { cursor } = await readOffline(createClaims(MAX_DROP_COUNT + 2));
  const rebase: StoreOptions<Events, Values>["rebase"] = (_, { id }) => {
    if (id.endsWith(".1")) throw new Error("failure");
    return drop("conflict");
  };
  await syncEvents([], { rebase });
  expect((await readOffline([], cursor)).kinds).toEqual(["confirmed"]);
  expect(await readOnline(cursor)).toEqual(["rollback", "confirmed", "refused"]);
});

test("another client's event with the same app-chosen ID does not hide a drop", async () => {
  const storeId = createStoreId();
  const claim = { id: "legacy-event.1", type: "claim", data: { job: "1", by: "other" } } as const;
  const body = JSON.stringify({ client_id: "other", base_seq: 0, events: [claim] });
  await fetch(`${getNode().url}/v1/stores/${encodeURIComponent(storeId)}/events`, { method: "POST", body });
  const pending = [{ ...claim, seq: 0, clientId: "me", conflictKeys: null, dataJson: '{"job":"1","by":"me"}' }];
  const store = await openDevice(storeId, getNode().url, { clientId: "me", start: { pending }, startOffline: true });
  const { cursor } = await store.readPage({ includePending: true });
  store.goOnline();
  const readKinds = async () =>
    (await store.readPage({ after: cursor, includePending: true })).messages.map(({ kind }) => kind);
  await expect.poll(readKinds).toEqual(["rollback", "confirmed", "dropped"]);
});

test("a restored device reports a drop of its later file", async () => {
  const [{ path, readOffline, readOnline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
  await readOffline([]);
  copyFileSync(path, backupPath);
  const shown = await readOffline(createClaims(1));
  await syncEvents([]);
  copyFileSync(backupPath, path);
  const { cursor, kinds } = await readOffline([], shown.cursor);
  expect([...kinds, ...(await readOnline(cursor))]).toEqual(["confirmed", "dropped"]);
});

test("a live stream continues while the request for drops is unanswered", async () => {
  const [{ storeId, path, readOffline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
  await readOffline([]);
  copyFileSync(path, backupPath);
  const { cursor } = await readOffline(createClaims(1));
  await syncEvents([]);
  const release = new AbortController();
  // Only the first attempt can succeed, so a stream that waits for its timeout gets no drop.
  let requestCount = 0;
  const delayRequest: typeof fetch = async (url, init) => {
    if (!String(url).includes("/drops")) return fetch(url, init);
    if (++requestCount > 1) throw new Error("the request for drops was repeated");
    await Promise.all([once(release.signal, "abort"), store.commitAll(createNotes(1))]);
    return fetch(url, init);
  };
  const server = { urls: [getNode().url], fetch: delayRequest };
  const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(backupPath), server });
  await store.waitUntilSynced();
  const options = { after: cursor, isLive: true, includePending: true, signal: AbortSignal.timeout(15_000) };
  for await (const message of store.stream(options)) {
    if (message.kind === "confirmed" && message.event.type === "note") release.abort();
    if (message.kind === "dropped") break;
  }
  expect([options.signal.aborted, requestCount]).toEqual([false, 1]);
});

test("an event that a copy may still push ends as unknown, and reads share one request", async () => {
  const [{ path, readOffline, readOnline }, backupPath] = [await createFixture(), createTemporaryPath()];
  await readOffline([]);
  copyFileSync(path, backupPath);
  const { cursor } = await readOffline(createNotes(1));
  copyFileSync(backupPath, path);
  let requestCount = 0;
  const countRequest: typeof fetch = (url, init) => {
    if (String(url).includes("/drops")) requestCount++;
    return fetch(url, init);
  };
  const kinds = await readOnline(cursor, { server: { urls: [getNode().url], fetch: countRequest } });
  expect({ kinds, requestCount }).toEqual({ kinds: ["rollback", "confirmed", "unknown"], requestCount: 1 });
});
