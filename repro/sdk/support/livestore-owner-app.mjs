// A LiveStore app in which a job's first claim wins. It claims parameters.job, and reports the claims after two confirmed events.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, name, job, autoIncrement } = JSON.parse(process.argv[2]);
process.env.NODE_ENV = "production";
const { integer, table, text } = State.SQLite;
const claims = table({ name: "claims", columns: { id: integer({ primaryKey: true, autoIncrement }), job: text(), name: text() } });
const events = { jobClaimed: Events.synced({ name: "jobClaimed", schema: Schema.Struct({ job: Schema.String, name: Schema.String }) }) };
const insertClaim = (bindValues) => ({ sql: "INSERT INTO claims (job, name) VALUES ($job, $name)", bindValues, writeTables: new Set(["claims"]) });
const materializers = { jobClaimed: (claim, { query }) => (query(claims.where({ job: claim.job })).length > 0 ? [] : insertClaim(claim)) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { claims }, materializers }) });
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: name }, clientId: name, sync: { backend: makeLinealSync({ urls: [url] }) } });
const store = await createStorePromise({ schema, adapter, storeId: "crew" });
if (job) {
  store.commit(events.jobClaimed({ job, name }));
  console.log(JSON.stringify({ kind: "committed", rows: store.query(claims.where({ job })) }));
}
for await (const { seqNum } of store.events()) if (seqNum.global === 2) break;
await sleep(2000);
console.log(JSON.stringify({ kind: "synced", rows: store.query(claims.select()), jobRows: job && store.query(claims.where({ job })) }));
