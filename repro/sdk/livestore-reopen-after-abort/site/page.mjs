import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { events, schema } from "./provider/test/support/schema.ts";
import worker from "./worker.mjs?worker";

const sleep = (delayMs, value) => new Promise((resolve) => setTimeout(resolve, delayMs, value));

/** Aborts an opening after delayMs, or else once it has finished. Reports whether the next store stores a commit. */
globalThis.reopenStore = async (url, storeId, delayMs, timeoutMs) => {
  const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
  const options = { schema, adapter, storeId, syncPayload: { url }, confirmUnsavedChanges: false };
  const controller = new AbortController();
  const opening = createStorePromise({ ...options, signal: controller.signal }).catch(() => {});
  await (delayMs ? sleep(delayMs) : opening);
  controller.abort();
  const commitNote = async () => {
    const store = await createStorePromise(options);
    store.commit(events.noteAdded({ text: "a" }));
    while (store.syncStatus().pendingCount > 0) await sleep(20);
    return true;
  };
  return Promise.race([commitNote(), sleep(timeoutMs, false)]);
};
