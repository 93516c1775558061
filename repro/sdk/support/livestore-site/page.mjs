// An app with synced notes and a session-scoped draft.
import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { draft, events, schema } from "./schema.mjs";
import worker from "./worker.mjs?worker";

async function commitEvent(event) {
  store.commit(event);
  while (store.syncStatus().pendingCount > 0) await new Promise((resolve) => setTimeout(resolve, 20));
}

globalThis.openStore = async (url) => {
  const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
  globalThis.store = await createStorePromise({ schema, adapter, storeId: "notes", syncPayload: { url }, confirmUnsavedChanges: false });
};
globalThis.commitNote = (text) => commitEvent(events.noteAdded({ text }));
globalThis.setDraft = (text) => commitEvent(draft.set({ text }));
globalThis.readSession = () => ({ sessionId: store.sessionId, draft: store.query(draft.get()).text });
