import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { Effect } from "@livestore/utils/effect";
import { guardAdapter } from "./provider/dist/index.js";
import { events, positions, schema } from "./provider/test/support/schema.ts";
import worker from "./worker.mjs?worker";

let store;

globalThis.tab = {
  /** With isDelayed, the tab waits for tab.resumeStart between its snapshot and its first pull, like a slow tab. */
  async openStore(url, isDelayed) {
    const guarded = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker, experimental: { disableFastPath: true } }));
    const delayStart = () => isDelayed && new Promise((resolve) => (tab.resumeStart = resolve));
    const adapter = (options) => Effect.tap(guarded(options), delayStart);
    store = await createStorePromise({ schema, adapter, storeId: "notes", syncPayload: { url } });
  },
  commitNotes: (texts) => store.commit(...texts.map((text) => events.noteAdded({ text }))),
  getPendingCount: () => store.syncStatus().pendingCount,
  listNotes: () => store.query(positions.orderBy("position", "asc")).map(({ text }) => text).join(),
};
