// Commits noteCount notes at random intervals, and reports its view to the parent every 200 ms.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { events, notes, schema } from "./app.mjs";

const { providerUrl, urls, clientId, baseDirectory, noteCount, maxIntervalMs, usesWorker, isGuarded } = JSON.parse(
  process.argv[2],
);
const { guardAdapter, makeLinealSync } = await import(providerUrl);
const options = { clientId, storage: { type: "fs", baseDirectory } };
const workerUrl = new URL("worker.mjs", import.meta.url);
const adapter = usesWorker
  ? makeWorkerAdapter({ ...options, workerUrl, workerExtraArgs: { providerUrl, urls } })
  : makeAdapter({ ...options, sync: { backend: makeLinealSync({ urls }) } });
const store = await createStorePromise({
  schema,
  adapter: isGuarded ? guardAdapter(adapter) : adapter,
  storeId: "notes",
  logLevel: LogLevel.Warning,
});
process.on("disconnect", () => process.exit());
setInterval(() => process.send(store.query(notes.orderBy("position", "asc")).map(({ text }) => text)), 200);
await new Promise((resolve) => process.once("message", resolve));
for (let index = 0; index < noteCount; index++) {
  await sleep(Math.random() * maxIntervalMs);
  if (index % 7 === 0) store.commit(events.draftChanged({}));
  store.commit(events.noteAdded({ text: `${clientId}-${index}` }));
}
