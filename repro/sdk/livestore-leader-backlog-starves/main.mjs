// See README.md.
import { execFileSync } from "node:child_process";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { events, schema } from "./app.mjs";
import { checkout, isControl, pollUntil, readLog, runScenario, sleep, startNode, startProcess, waitUntil } from "./harness.mjs";

const { guardAdapter, makeLinealSync } = await import(`file://${checkout}/sdk/livestore/dist/index.js`);
const NOTE_COUNT = 1200;
const TIMEOUT_MS = 60_000;

/** Makes a rebase of the notes outlast the longest turn, 8 s. */
function delayMaterializer() {
  const materializeNote = schema.state.materializers.get("noteAdded");
  schema.state.materializers.set("noteAdded", (note, context) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 7);
    return materializeNote(note, context);
  });
}

runScenario(async () => {
  const { url } = await startNode();
  const connection = Promise.withResolvers();
  const backend = makeLinealSync({ urls: [url], fetch: (...request) => connection.promise.then(() => fetch(...request)) });
  const adapter = guardAdapter(makeAdapter({ clientId: "a", storage: { type: "in-memory" }, sync: { backend } }));
  const store = await createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.None });
  for (let index = 0; index < NOTE_COUNT; index++) store.commit(events.noteAdded({ text: `own-${index}` }));
  await waitUntil("stored commits", () => store.syncStatus().pendingCount === 0);
  if (!isControl) {
    startProcess(process.execPath, ["writer.mjs", url]);
    await waitUntil("a remote event", async () => (await readLog(url, "notes")).length > 0);
  }
  if (!process.argv.includes("--fast-materializer")) delayMaterializer();
  connection.resolve();
  const startTime = Date.now();
  let ownCount = 0;
  const hasSynced = await pollUntil(async () => {
    await sleep(500);
    ownCount = Number(execFileSync(process.execPath, ["count.mjs", url]));
    return ownCount === NOTE_COUNT;
  }, TIMEOUT_MS);
  return { isBroken: !hasSynced, expected: `${NOTE_COUNT} own notes in the log`, actual: `${ownCount} after ${Date.now() - startTime} ms` };
});
