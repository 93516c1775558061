// Starts one version of the app, and prints the jobs once it has job b.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";

const { providerUrl, url, baseDirectory, version } = JSON.parse(process.argv[2]);
const { makeLinealSync } = await import(providerUrl);
const columns = { id: State.SQLite.text({ primaryKey: true }), status: State.SQLite.text() };
const jobs = State.SQLite.table({ name: "jobs", columns: version === 2 ? { ...columns, note: State.SQLite.text({ default: "" }) } : columns });
const jobSchema = Schema.Struct({ id: Schema.String });
const events = { jobAdded: Events.synced({ name: "jobAdded", schema: jobSchema }) };
const materializers = { jobAdded: ({ id }) => jobs.insert({ id, status: "open" }) };
if (version >= 2) {
  events.jobCancelled = Events.synced({ name: "jobCancelled", schema: jobSchema });
  materializers.jobCancelled = ({ id }) => jobs.update({ status: "cancelled" }).where({ id });
}
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { jobs }, materializers }) });
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory }, clientId: "tablet", sync: { backend: makeLinealSync({ urls: [url] }) } });
const store = await createStorePromise({ schema, adapter, storeId: "crew" });
while (store.query(jobs.where({ id: "b" })).length === 0) await sleep(20);
const [{ status }] = store.query(jobs.where({ id: "a" }));
await store.shutdownPromise();
console.log(JSON.stringify({ kind: "result", status }));
