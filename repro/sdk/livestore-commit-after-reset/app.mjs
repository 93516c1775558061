// A LiveStore app that commits one note after parameters.delayMs, and reports whether the leader has stored it.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { makeLinealSync } from "./provider/dist/index.js";
import { events, schema } from "./provider/test/support/schema.ts";

const { url, delayMs } = JSON.parse(process.argv[2]);
const sync = { backend: makeLinealSync({ urls: [url], reportsBackendIdMismatch: true, onError: () => {} }) };
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, clientId: "tablet", sync });
const store = await createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.None });
await sleep(delayMs);
try {
  store.commit(events.noteAdded({ text: "note" }));
  await sleep(3000);
  console.log(JSON.stringify({ kind: "result", pendingCount: store.syncStatus().pendingCount }));
} catch (error) {
  console.log(JSON.stringify({ kind: "result", error: String(error).slice(0, 200) }));
}
