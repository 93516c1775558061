import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { events, positions, schema } from "./provider/test/support/schema.ts";
import worker from "./worker.mjs?worker";

let store;

globalThis.tab = {
  async openStore(url, storeId, authToken) {
    const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
    store = await createStorePromise({ schema, adapter, storeId, syncPayload: { url, authToken }, confirmUnsavedChanges: false });
  },
  commitNotes: (texts) => store.commit(...texts.map((text) => events.noteAdded({ text }))),
  getPendingCount: () => store.syncStatus().pendingCount,
  listNotes: () => store.query(positions.orderBy("position", "asc")).map(({ text }) => text).join(),
};
