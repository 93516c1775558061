// An app whose leader runs in a worker, which loads this file too.
import { execFileSync } from "node:child_process";
import { isMainThread } from "node:worker_threads";
import { makeWorkerAdapter } from "@livestore/adapter-node";
import { getWorkerArgs, makeWorker } from "@livestore/adapter-node/worker";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";

const parameters = isMainThread ? JSON.parse(process.argv[2]) : getWorkerArgs().extraArgs;
const { guardAdapter, makeLinealSync } = await import(parameters.providerUrl);
const claims = State.SQLite.table({ name: "claims", columns: { job: State.SQLite.text({ primaryKey: true }), by: State.SQLite.text() } });
const claimSchema = Schema.Struct({ job: Schema.String, by: Schema.String });
const events = { claimed: Events.synced({ name: "claimed", schema: claimSchema }), released: Events.synced({ name: "released", schema: claimSchema }) };
const materializers = { claimed: (claim) => claims.insert(claim), released: ({ job }) => claims.delete().where({ job }) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { claims }, materializers }) });

/** Pushes Bob's event. It blocks this thread, like a long task of the app, until the leader has pulled the event. */
function pushRemoteEvent(type) {
  const body = JSON.stringify({ client_id: "bob", base_seq: 0, events: [{ id: type, type, data: { job: "42", by: "bob" }, conflict_keys: [] }] });
  const script = "fetch(process.argv[1], { method: 'POST', body: process.argv[2] }).then(({ ok }) => setTimeout(process.exit, 1000, ok ? 0 : 1))";
  execFileSync(process.execPath, ["-e", script, `${parameters.url}/v1/stores/crew/events`, body]);
}

if (isMainThread) {
  const adapter = makeWorkerAdapter({ clientId: "ann", storage: { type: "in-memory" }, workerUrl: new URL(import.meta.url), workerExtraArgs: parameters });
  const store = await createStorePromise({ schema, adapter: guardAdapter(adapter), storeId: "crew" });
  store.commit(events.claimed({ job: "1", by: "ann" }));
  for await (const _ of store.events()) break;
  pushRemoteEvent("claimed");
  pushRemoteEvent("released");
  store.commit(events.claimed({ job: "42", by: "ann" }));
  if (parameters.isControl) store.commit(events.claimed({ job: "2", by: "ann" }));
} else makeWorker({ schema, sync: { backend: makeLinealSync({ urls: [parameters.url] }) } });
