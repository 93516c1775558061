// A LiveStore app whose materializer ignores the claim of a closed job. Each input line is a job to claim.
import { createInterface } from "node:readline";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, queryDb, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, environment } = JSON.parse(process.argv[2]);
if (environment) process.env.NODE_ENV = environment;
else delete process.env.NODE_ENV;
const printMessage = (kind, fields) => console.log(JSON.stringify({ kind, ...fields }));
const columns = { job: State.SQLite.text({ primaryKey: true }) };
const tables = { claims: State.SQLite.table({ name: "claims", columns }), closures: State.SQLite.table({ name: "closures", columns }) };
const defineEvent = (name) => Events.synced({ name, schema: Schema.Struct({ job: Schema.String }) });
const events = { jobClaimed: defineEvent("jobClaimed"), jobClosed: defineEvent("jobClosed") };
const materializers = {
  jobClaimed: ({ job }, { query }) => (query(tables.closures.where({ job })).length > 0 ? [] : tables.claims.insert({ job })),
  jobClosed: ({ job }) => tables.closures.insert({ job }),
};
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables, materializers }) });
const onError = (error) => error.code !== "network" && printMessage("error", { text: String(error).replace(/\s+/g, " ").slice(0, 100) });
const sync = { backend: makeLinealSync({ urls: [url], onError }) };
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, clientId: "tablet", sync });
const store = await createStorePromise({ schema, adapter, storeId: "crew" });
let subscribedCount;
store.subscribe(queryDb(tables.claims.count()), (count) => (subscribedCount = count));
createInterface({ input: process.stdin }).on("line", (job) => {
  store.commit(events.jobClaimed({ job }));
  printMessage("committed");
});
printMessage("opened");
for await (const { name } of store.events()) {
  setTimeout(() => printMessage(name, { subscribedCount, queriedCount: store.query(tables.claims.count()) }), 2000);
}
