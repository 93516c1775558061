// A LiveStore app and its leader's worker. It opens its store, shuts it down and opens it again.
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread } from "node:worker_threads";
import { makeWorkerAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";
import { guardAdapter, makeLinealSync } from "./provider/dist/index.js";

const events = { noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ text: Schema.String }) }) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: {}, materializers: { noteAdded: () => [] } }) });
if (isMainThread) {
  const { url, readsEvents } = JSON.parse(process.argv[2]);
  const options = { storage: { type: "fs", baseDirectory: "data" }, clientId: "tablet", workerUrl: new URL(import.meta.url), workerExtraArgs: [url] };
  const openStore = () => createStorePromise({ schema, adapter: guardAdapter(makeWorkerAdapter(options)), storeId: "notes" });
  const store = await openStore();
  if (readsEvents) Array.fromAsync(store.events()).catch(() => {});
  store.commit(events.noteAdded({ text: "first" }));
  await sleep(1000);
  await store.shutdownPromise();
  const opening = openStore().then(() => "an open store", (error) => String(error).replace(/\s+/g, " ").slice(0, 300));
  console.log(JSON.stringify({ kind: "result", text: await Promise.race([opening, sleep(40_000, "no result in 40 s")]) }));
} else {
  const { getWorkerArgs, makeWorker } = await import("@livestore/adapter-node/worker");
  makeWorker({ schema, sync: { backend: makeLinealSync({ urls: getWorkerArgs().extraArgs }) } });
}
