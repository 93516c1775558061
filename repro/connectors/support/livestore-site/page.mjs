import { makePersistedAdapter } from "@livestore/adapter-web";
import sharedWorker from "@livestore/adapter-web/shared-worker?sharedworker";
import { createStorePromise } from "@livestore/livestore";
import { guardAdapter } from "./provider/dist/index.js";
import { createApp, jobs } from "./schema.mjs";
import firstWorker from "./worker-1.mjs?worker";
import secondWorker from "./worker-2.mjs?worker";

globalThis.openStore = async (url, version) => {
  const { events, schema } = createApp(version);
  const worker = version === 1 ? firstWorker : secondWorker;
  const adapter = guardAdapter(makePersistedAdapter({ storage: { type: "opfs" }, worker, sharedWorker }));
  const store = await createStorePromise({ schema, adapter, storeId: "crew", syncPayload: { url }, confirmUnsavedChanges: false });
  globalThis.commitEvent = (type, id) => store.commit(events[type]({ id }));
  globalThis.readJobs = () => Object.fromEntries(store.query(jobs.select()).map(({ id, status }) => [id, status]));
};
