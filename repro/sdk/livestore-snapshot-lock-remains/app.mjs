// Opens a store with the given adapter and exits after delayMs. The leader thread runs this file too.
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread } from "node:worker_threads";
import { makeAdapter, makeWorkerAdapter } from "@livestore/adapter-node";
import { createStorePromise, makeSchema, State } from "@livestore/livestore";
import { guardAdapter, makeLinealSync } from "./provider/dist/index.js";

const schema = makeSchema({ events: {}, state: State.SQLite.makeState({ tables: {}, materializers: {} }) });

async function runLeader() {
  const { getWorkerArgs, makeWorker } = await import("@livestore/adapter-node/worker");
  makeWorker({ schema, sync: { backend: makeLinealSync({ urls: getWorkerArgs().extraArgs }) } });
}

async function runSession({ url, usesWorker, delayMs }) {
  const options = { storage: { type: "fs", baseDirectory: "data" }, clientId: "tablet" };
  const adapter = usesWorker
    ? guardAdapter(makeWorkerAdapter({ ...options, workerUrl: new URL(import.meta.url), workerExtraArgs: [url] }))
    : makeAdapter({ ...options, sync: { backend: makeLinealSync({ urls: [url] }) } });
  const text = await createStorePromise({ schema, adapter, storeId: "notes" }).then(() => "open", (error) => error.message);
  console.log(JSON.stringify({ kind: "result", text }));
  if (delayMs) await sleep(delayMs);
  process.kill(process.pid, "SIGKILL");
}

await (isMainThread ? runSession(JSON.parse(process.argv[2])) : runLeader());
