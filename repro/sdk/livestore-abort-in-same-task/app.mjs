// Aborts one opening, opens the store again and commits parameters.noteCount notes.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { makeLinealSync } from "./provider/dist/index.js";
import { events, schema } from "./provider/test/support/schema.ts";

const { url, noteCount, awaitsOpening } = JSON.parse(process.argv[2]);
const adapter = makeAdapter({ storage: { type: "fs", baseDirectory: "data" }, sync: { backend: makeLinealSync({ urls: [url] }) } });
const options = { schema, adapter, storeId: "notes" };
const controller = new AbortController();
const opening = createStorePromise({ ...options, signal: controller.signal }).catch(() => {});
if (awaitsOpening) await opening;
controller.abort();
try {
  const store = await createStorePromise(options);
  for (let index = 0; index < noteCount; index++) {
    store.commit(events.noteAdded({ text: `a${index}` }));
    await sleep(100);
  }
  console.log(JSON.stringify({ kind: "result" }));
} catch (error) {
  console.log(JSON.stringify({ kind: "result", error: String(error).slice(0, 100) }));
}
