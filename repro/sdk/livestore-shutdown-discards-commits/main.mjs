// See README.md.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { events, notes, schema } from "./app.mjs";

const [checkout, ...flags] = process.argv.slice(2);
const { guardAdapter, makeLinealSync } = await import(`file://${checkout}/sdk/livestore/dist/index.js`);
const noteCount = 300;

function openStore() {
  const backend = makeLinealSync({ urls: ["http://offline.invalid"], fetch: () => Promise.reject(new Error("offline")) });
  const sync = flags.includes("--livestore-only") ? undefined : { backend };
  const plainAdapter = makeAdapter({ clientId: "a", storage: { type: "fs", baseDirectory: "a" }, sync });
  const adapter = flags.includes("--guard-adapter") ? guardAdapter(plainAdapter) : plainAdapter;
  return createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.None });
}

setTimeout(() => process.exit(2), 60_000);
const store = await openStore();
for (let index = 0; index < noteCount; index++) store.commit(events.noteAdded({ text: `note-${index}` }));
while (flags.includes("--control") && store.syncStatus().pendingCount > 0) await sleep(10);
await store.shutdownPromise();
// shutdownPromise resolves before the store has closed.
await sleep(3000);
const storedCount = (await openStore()).query(notes).length;
console.log(`expected ${noteCount} notes after reopening; actual: ${storedCount}`);
process.exit(storedCount === noteCount ? 0 : 1);
