// See README.md.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";

const [checkout, mode] = process.argv.slice(2);
const { makeLinealSync } = await import(`${checkout}/sdk/livestore/dist/index.js`);
const port = Number.parseInt(process.env.LINEAL_REPRO_PORTS ?? "26000", 10);
const url = `http://127.0.0.1:${port}`;
const server = spawn(`${checkout}/bin/lineal`, ["dev", "--nodes=1", `--port=${port}`], { stdio: "ignore" });

const columns = { id: State.SQLite.text({ primaryKey: true }) };
const events = { added: Events.synced({ name: "added", schema: Schema.Struct({ id: Schema.String }) }) };
const constraint = mode === "--constraint" ? "ON CONFLICT ROLLBACK" : "";
const init = (database) => database.execute(`CREATE TABLE items (id TEXT NOT NULL PRIMARY KEY ${constraint})`);
const sql = `INSERT ${mode ? "" : "OR ROLLBACK"} INTO items VALUES ($id)`;
const state = State.SQLite.makeState({
  tables: [State.SQLite.table({ name: "notes", columns })],
  materializers: { added: ({ id }) => ({ sql, bindValues: { id }, writeTables: new Set() }) },
  migrations: { strategy: "auto", hooks: { init } },
});
const schema = makeSchema({ events, state });

/** Commits ids, and returns the confirmed seq once it is expectedSeq, the store has shut down, or timeoutMs has passed. */
async function runDevice(clientId, { ids = [], expectedSeq = 0, isOffline = false, timeoutMs = 5000 }) {
  const onError = (error) => error.code !== "network" && console.log(`${clientId}: ${error.message}`);
  const backend = makeLinealSync({ urls: [url], onError, fetch: isOffline ? () => Promise.reject(new Error("offline")) : fetch });
  const adapter = makeAdapter({ clientId, storage: { type: "fs", baseDirectory: clientId }, sync: { backend } });
  let seq = 0;
  try {
    const store = await createStorePromise({ schema, adapter, storeId: "items", logLevel: { _tag: "None", ordinal: Number.MAX_SAFE_INTEGER } });
    for (const id of ids) store.commit(events.added({ id }));
    for (const deadline = Date.now() + timeoutMs; seq < expectedSeq && Date.now() < deadline; await sleep(100)) {
      store.query({ query: "SELECT 1", bindValues: {} });
      seq = (await store._dev.syncStates()).leader.upstreamHead.global;
    }
    await store.shutdownPromise();
  } catch (error) {
    console.log(`${clientId} failed: ${String(error).replace(/\s+/g, " ").slice(0, 100)}`);
    await sleep(500);
  }
  return seq;
}

let exitCode = 2;
try {
  if ((await runDevice("alice", { ids: ["shared"], expectedSeq: 1, timeoutMs: 30_000 })) !== 1) throw new Error("alice did not sync");
  await runDevice("bob", { ids: ["shared", "later"], isOffline: true });
  for (let index = 0; index < 3; index++) await runDevice("bob", { expectedSeq: 3 });
  const eventCount = await runDevice("reader", { expectedSeq: 3, timeoutMs: 3000 });
  exitCode = eventCount === 3 ? 0 : 1;
  console.log(`${exitCode ? "BROKEN" : "HELD"}: expected 3 events in the log; actual: ${eventCount}`);
} catch (error) {
  console.log(`SETUP FAILED: ${error}`);
}
server.kill();
await once(server, "exit");
process.exit(exitCode);
