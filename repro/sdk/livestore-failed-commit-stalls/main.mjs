// See README.md.
import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { events, schema } from "./app.mjs";

const [checkout, ...flags] = process.argv.slice(2);
const { guardAdapter, makeLinealSync } = await import(`file://${checkout}/sdk/livestore/dist/index.js`);
const setFileSizeLimit = (limit) => execFileSync("prlimit", [`--pid=${process.pid}`, `--fsize=${limit}:`]);

setTimeout(() => process.exit(2), 60_000);
const errors = [];
const backend = makeLinealSync({
  urls: ["http://offline.invalid"],
  fetch: () => Promise.reject(new Error("offline")),
  onError: (error) => error.code === "network" || errors.push(error),
});
const adapter = guardAdapter(makeAdapter({ clientId: "a", storage: { type: "fs", baseDirectory: "a" }, sync: { backend } }));
const store = await createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.None });
// The journal of the next transaction fits, but the event log with the note does not.
if (!flags.includes("--control")) setFileSizeLimit(200_000);
store.commit(events.noteAdded({ text: "x".repeat(200_000) }));
await sleep(3000);
setFileSizeLimit("unlimited");
let actual;
try {
  store.commit(events.noteAdded({ text: "later" }));
  await sleep(5000);
  actual = store.syncStatus().pendingCount > 0 ? "pending" : "stored";
} catch {
  actual = "refused";
}
console.log(`expected a later commit to be stored, or refused after onError; actual: ${actual}, errors [${errors}]`);
process.exit(actual === "stored" || (actual === "refused" && errors.length > 0) ? 0 : 1);
