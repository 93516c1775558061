// Reports whether the store shows two notes or shuts down. A note has Base64 text and a deferred foreign key.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, storeId } = JSON.parse(process.argv[2]);
const { table, text } = State.SQLite;
const notes = table({ name: "notes", columns: { id: text({ primaryKey: true }), text: text() } });
const note = Schema.Struct({ id: Schema.String, parentId: Schema.String, text: Schema.String });
const events = { noteAdded: Events.synced({ name: "noteAdded", schema: note }) };
const materializers = {
  noteAdded: ({ id, parentId, text }) => [notes.insert({ id, text: atob(text) }), { sql: "INSERT INTO links VALUES ($id, $parentId)", bindValues: { id, parentId }, writeTables: new Set() }],
};
const pre = (database) => database.execute("CREATE TABLE links (id PRIMARY KEY, parentId REFERENCES notes DEFERRABLE INITIALLY DEFERRED)");
const state = State.SQLite.makeState({ tables: { notes }, materializers, migrations: { strategy: "auto", hooks: { pre } } });
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, sync: { backend: makeLinealSync({ urls: [url] }) } });
try {
  const store = await createStorePromise({ schema: makeSchema({ events, state }), adapter, storeId });
  while (store.query(notes.count()) !== 2) await sleep(20);
  console.log(JSON.stringify({ kind: "result" }));
} catch (error) {
  console.log(JSON.stringify({ kind: "result", error: String(error).slice(0, 50) }));
}
