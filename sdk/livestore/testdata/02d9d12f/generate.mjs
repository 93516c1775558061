// Writes this fixture with the provider of commit 02d9d12f: a state that a rebased swap has made wrong, a stored event
// of an unknown type, and pending events. Copy this file and test/support/routes.ts to sdk/livestore of that commit:
//   node generate.mjs URL_OF_AN_EMPTY_NODE OUTPUT_DIRECTORY
import { mkdtempSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { makeLinealSync } from "./dist/index.js";
import { createSchema } from "./routes.ts";

const [url, outputDirectory] = process.argv.slice(2);
const [storeId, baseDirectory] = ["route", mkdtempSync(join(tmpdir(), "lineal-"))];
const eventsUrl = `${url}/v1/stores/${storeId}/events`;
const createEvent = (name, tag, first = 1, id = tag) => ({ name, args: { tag, id, first, second: 2 } });

/** Stays offline without headSeq. */
async function runApp(events, headSeq) {
  const backend = makeLinealSync({ urls: [headSeq ? url : "http://127.0.0.1:1"] });
  const adapter = makeAdapter({ clientId: "a", storage: { type: "fs", baseDirectory }, sync: { backend } });
  const store = await createStorePromise({ schema: createSchema({ omittedType: "visitsCleared" }), adapter, storeId });
  for (const event of events) store.commit(event);
  while ((await store._dev.syncStates()).leader.upstreamHead.global < headSeq) await sleep(50);
  await store.shutdownPromise();
}

function pushEvent(base_seq, { name, args }) {
  const body = JSON.stringify({ client_id: "b", base_seq, events: [{ id: args.tag, type: name, data: args }] });
  return fetch(eventsUrl, { method: "POST", headers: { "content-type": "application/json" }, body });
}

await runApp([createEvent("stopAdded", "a", 1), createEvent("stopAdded", "b", 2)], 2);
await runApp([createEvent("stopsSwapped", "swap")]);
await pushEvent(2, createEvent("stopAdded", "c", 3));
await runApp([], 4);
await pushEvent(4, createEvent("visitsCleared", "unknown"));
await runApp([], 5);
await runApp([createEvent("draftAdded", "draft", 1, "a"), createEvent("stopAdded", "d", 4)]);

const { events } = await (await fetch(`${eventsUrl}?after_seq=0`)).json();
const log = events.map(({ client_id, id, type, data }) => ({ client_id, id, type, data }));
writeFileSync(join(outputDirectory, "log.json"), JSON.stringify(log));
for (const name of readdirSync(join(baseDirectory, storeId)).filter((name) => name.endsWith(".db"))) {
  writeFileSync(join(outputDirectory, `${name}.gz`), gzipSync(readFileSync(join(baseDirectory, storeId, name))));
}
process.exit(0);
