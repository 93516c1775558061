// Prints the notes of a new device once it has two, has stopped, or has waited for 15 s.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, storeId } = JSON.parse(process.argv[2]);
const notes = State.SQLite.table({ name: "notes", columns: { text: State.SQLite.text({ primaryKey: true }) } });
const events = { noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ text: Schema.String }) }) };
const materializers = State.SQLite.materializers(events, { noteAdded: (row) => notes.insert(row) });
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { notes }, materializers }) });
const adapter = makeAdapter({ storage: { type: "in-memory" }, clientId: "tablet-7", sync: { backend: makeLinealSync({ urls: [url] }) } });

async function readNotes() {
  const store = await createStorePromise({ schema, adapter, storeId });
  for (const deadline = Date.now() + 15_000; store.query(notes).length < 2 && Date.now() < deadline; ) await sleep(20);
  return store.query(notes.orderBy("text", "asc")).map(({ text }) => text).join();
}

const text = await readNotes().catch((error) => {
  if (!/has been shut down/.test(String(error))) throw error;
  return "the store has shut down";
});
console.log(JSON.stringify({ kind: "view", text }));
