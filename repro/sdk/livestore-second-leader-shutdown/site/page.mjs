import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { events, schema } from "./provider/test/support/schema.ts";
import worker from "./worker.mjs?worker";

let store;

globalThis.tab = {
  async openStore(url, storeId) {
    const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
    store = await createStorePromise({ schema, adapter, storeId, syncPayload: { url }, confirmUnsavedChanges: false });
  },
  commitNote: (text) => store.commit(events.noteAdded({ text })),
  getPendingCount: () => store.syncStatus().pendingCount,
  shutDownStore: () => store.shutdownPromise(),
  /** Shuts the store down delayMs after the next leader has created its sync backend. */
  scheduleShutdown(delayMs) {
    const channel = new BroadcastChannel("leader-start");
    channel.onmessage = async () => {
      channel.close();
      await new Promise((resolve) => setTimeout(resolve, delayMs));
      await store.shutdownPromise();
      tab.isShutDown = true;
    };
  },
};
