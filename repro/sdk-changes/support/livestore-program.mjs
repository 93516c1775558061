// Opens a LiveStore store, commits an event if args is given, and prints the rows once the store has synced or timeoutMs has passed.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";

const { providerUrl, url, baseDirectory, clientId, storeId, args, undefinedKey, timeoutMs = 20_000 } = JSON.parse(process.argv[2]);
const { makeLinealSync } = await import(providerUrl);

const columns = { id: State.SQLite.text({ primaryKey: true }), json: State.SQLite.text() };
const jobs = State.SQLite.table({ name: "jobs", columns });
// The args are a patch of the job's default fields. null deletes all fields.
const patch = Schema.NullOr(Schema.Struct({ technician: Schema.optional(Schema.String) }));
const events = { jobPatched: Events.synced({ name: "jobPatched", schema: patch }) };
const materializers = { jobPatched: (fields) => jobs.insert({ id: "job", json: JSON.stringify(fields && { technician: "ann", ...fields }) }) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { jobs }, materializers }) });

const errors = [];
const sync = { backend: makeLinealSync({ urls: [url], onError: ({ code }) => errors.push(code) }) };
const store = await createStorePromise({ schema, storeId, adapter: makeAdapter({ storage: { type: "fs", baseDirectory }, clientId, sync }) });
let isRefused = false;
try {
  if (args !== undefined) store.commit(events.jobPatched(undefinedKey ? { ...args, [undefinedKey]: undefined } : args));
} catch {
  isRefused = true;
}
if (!isRefused) await Promise.race([store.events()[Symbol.asyncIterator]().next(), sleep(timeoutMs)]);
for (const deadline = Date.now() + timeoutMs; !isRefused && store.query(jobs.count()) === 0 && Date.now() < deadline; ) await sleep(20);
const job = store.query(jobs.select())[0]?.json;
await store.shutdownPromise();
console.log(JSON.stringify({ kind: "result", job, isRefused, errors }));
process.exit(0);
