// The functions that main.mjs calls in a tab.
import { guardAdapter } from "@lineal/livestore";
import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { events, schema } from "./app.mjs";
import worker from "./worker.mjs?worker";

let store;

globalThis.openStore = async (url) => {
  const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
  store = await createStorePromise({ schema, adapter, storeId: "notes", syncPayload: { url } });
};

globalThis.commitNotes = async (noteCount) => {
  for (let index = 0; index < noteCount; index++) {
    await new Promise((resolve) => setTimeout(resolve, Math.random() * 40));
    store.commit(events.noteAdded({ text: `note-${index}` }));
  }
};
