// A LiveStore app that commits parameters.commits and, after parameters.delayMs, reports the number of its notes.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, commits = [], delayMs = 2000, extraTableName = "extra", hasPings = true } = JSON.parse(process.argv[2]);
const { table, text } = State.SQLite;
const columns = { id: text({ primaryKey: true }), padding: text() };
const tables = { notes: table({ name: "notes", columns }), extra: table({ name: extraTableName, columns }) };
const events = {
  noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ id: Schema.String, size: Schema.Number }) }),
  ...(hasPings && { pinged: Events.synced({ name: "pinged", schema: Schema.Struct({ text: Schema.optional(Schema.String) }) }) }),
};
const materializers = { noteAdded: ({ id, size }) => tables.notes.insert({ id, padding: "x".repeat(size) }), pinged: () => [] };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables, materializers }) });
const sync = { backend: makeLinealSync({ urls: [url] }) };
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, clientId: "tablet", sync });
try {
  const store = await createStorePromise({ schema, adapter, storeId: "notes" });
  for (const [name, args] of commits) store.commit(events[name](args));
  await sleep(delayMs);
  console.log(JSON.stringify({ kind: "result", noteCount: store.query(tables.notes.count()) }));
} catch (error) {
  console.log(JSON.stringify({ kind: "result", error: String(error).slice(0, 200) }));
}
