// A LiveStore app that commits parameters.commits, a list of [event name, args], as soon as its store is open.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";

const { url, storeId, storage, commits, hasDrafts } = JSON.parse(process.argv[2]);
const events = {
  noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Any }),
  ...(hasDrafts && { draftChanged: Events.clientOnly({ name: "draftChanged", schema: Schema.Any }) }),
};
const materializers = Object.fromEntries(Object.keys(events).map((name) => [name, () => []]));
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: {}, materializers }) });
const adapter = makeAdapter({ storage, clientId: "tablet-7", sync: { backend: makeLinealSync({ urls: [url] }) } });
const store = await createStorePromise({ schema, adapter, storeId });
for (const [name, args] of commits) store.commit(events[name](args));
while (store.syncStatus().pendingCount > 0) await sleep(10);
console.log(JSON.stringify({ kind: "stored" }));
