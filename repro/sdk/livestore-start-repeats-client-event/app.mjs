// Commits eventNames and a later draft, and prints the view. The leader thread runs this file too.
import { setTimeout as sleep } from "node:timers/promises";
import { makeWorkerAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { isMainThread } from "node:worker_threads";
import { guardAdapter, makeLinealSync } from "./provider/dist/index.js";

const { integer, table, text } = State.SQLite;
const drafts = table({ name: "drafts", columns: { id: text({ primaryKey: true }), editCount: integer({ default: 0 }) } });
const argumentSchema = Schema.Struct({ id: Schema.String });
const events = {
  draftCreated: Events.clientOnly({ name: "draftCreated", schema: argumentSchema }),
  draftEdited: Events.clientOnly({ name: "draftEdited", schema: argumentSchema }),
  noteSent: Events.synced({ name: "noteSent", schema: argumentSchema }),
};
const materializers = State.SQLite.materializers(events, {
  draftCreated: (row) => drafts.insert(row),
  draftEdited: ({ id }) => ({ sql: "UPDATE drafts SET editCount = editCount + 1 WHERE id = $id", bindValues: { id } }),
  noteSent: () => [],
});
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { drafts }, materializers }) });

async function runLeader() {
  const { getWorkerArgs, makeWorker } = await import("@livestore/adapter-node/worker");
  makeWorker({ schema, sync: { backend: makeLinealSync({ urls: getWorkerArgs().extraArgs }) } });
}

async function runSession({ url, storeId, eventNames }) {
  const storage = { type: "fs", baseDirectory: "data" };
  const adapter = guardAdapter(makeWorkerAdapter({ storage, clientId: "tablet", workerUrl: new URL(import.meta.url), workerExtraArgs: [url] }));
  const store = await createStorePromise({ schema, adapter, storeId });
  for (const name of eventNames) store.commit(events[name]({ id: "a" }));
  await sleep(3000);
  const { editCount } = store.query(drafts.where({ id: "a" }))[0];
  store.commit(events.draftCreated({ id: crypto.randomUUID() }));
  for (const deadline = Date.now() + 10_000; store.syncStatus().pendingCount > 0 && Date.now() < deadline; ) await sleep(20);
  console.log(JSON.stringify({ kind: "view", text: `editCount ${editCount} with ${store.syncStatus().pendingCount} unstored` }));
}

await (isMainThread ? runSession(JSON.parse(process.argv[2])) : runLeader());
