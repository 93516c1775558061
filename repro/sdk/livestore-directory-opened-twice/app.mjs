// Commits a note and waits until the leader has stored it. With parameters.shutsDown, it then shuts the store down.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, text, shutsDown } = JSON.parse(process.argv[2]);
const notes = State.SQLite.table({ name: "notes", columns: { text: State.SQLite.text({ primaryKey: true }) } });
const events = { noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ text: Schema.String }) }) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { notes }, materializers: { noteAdded: (row) => notes.insert(row) } }) });
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, sync: { backend: makeLinealSync({ urls: [url] }) } });
try {
  const store = await createStorePromise({ schema, adapter, storeId: "notes" });
  store.commit(events.noteAdded({ text }));
  while (store.syncStatus().pendingCount > 0) await sleep(20);
  if (shutsDown) await store.shutdownPromise();
  console.log(JSON.stringify({ kind: "result" }));
  // This throws once the store has shut down.
  while (!shutsDown && store.syncStatus()) await sleep(20);
} catch (error) {
  console.log(JSON.stringify({ kind: "result", error: String(error).slice(0, 200) }));
}
