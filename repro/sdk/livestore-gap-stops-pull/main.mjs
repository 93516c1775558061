// See README.md.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { globSync } from "node:fs";
import { createServer } from "node:net";
import { DatabaseSync } from "node:sqlite";
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { events, notes, schema } from "./app.mjs";

const [checkout, ...flags] = process.argv.slice(2);
const { makeLinealSync } = await import(`file://${checkout}/sdk/livestore/dist/index.js`);
const [address, peerAddress] = [await findFreeAddress(), await findFreeAddress()];
const url = `http://${address}`;
const errorCodes = new Set();

function exit(status, message) {
  console.log(message);
  process.exit(status);
}

async function waitUntil(condition) {
  for (const deadline = Date.now() + 15_000; Date.now() < deadline; await sleep(100)) {
    if (await condition().catch(() => false)) return true;
  }
  return false;
}

async function findFreeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

function openStore() {
  const backend = makeLinealSync({ urls: [url], onError: (error) => errorCodes.add(error.code) });
  const adapter = makeAdapter({ clientId: "a", storage: { type: "fs", baseDirectory: "a" }, sync: { backend } });
  return createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.Warning });
}

/** Commits a note as another client, and returns whether the node has acknowledged it. */
async function pushNote(text) {
  const log = await (await fetch(`${url}/v1/stores/notes/events`)).json();
  const event = { id: text, type: "noteAdded", data: { text } };
  const body = JSON.stringify({ client_id: "b", base_seq: log.events.length, events: [event] });
  const headers = { "Content-Type": "application/json" };
  return (await fetch(`${url}/v1/stores/notes/events`, { method: "POST", headers, body })).ok;
}

let store = await openStore();
for (let index = 1; index <= 5; index++) store.commit(events.noteAdded({ text: `a-${index}` }));
if (!(await waitUntil(async () => store.syncStatus().pendingCount === 0))) exit(2, "the leader lacks commits");
await store.shutdownPromise();
if (!flags.includes("--control")) {
  const database = new DatabaseSync(globSync("a/notes/eventlog*.db")[0]);
  database.exec("DELETE FROM eventlog WHERE seqNumGlobal IN (2, 3)");
  database.close();
}

const options = ["--data-dir=node", `--listen=${address}`, `--peer-listen=${peerAddress}`];
const node = spawn(`${checkout}/bin/lineal`, ["serve", ...options], { stdio: "ignore" });
process.on("exit", () => node.kill("SIGKILL"));
if (!(await waitUntil(() => pushNote("b-1")))) exit(2, "the node does not accept a push");
errorCodes.clear();
store = await openStore();
for (let index = 2; index <= 5; index++) {
  await sleep(500);
  if (!(await waitUntil(() => pushNote(`b-${index}`)))) exit(2, "the node does not accept a push");
}

const countRemoteNotes = () => store.query(notes).filter(({ text }) => text.startsWith("b-")).length;
const hasPulled = await waitUntil(async () => countRemoteNotes() === 5);
const result = `expected 5 notes of client b in the view; actual: ${countRemoteNotes()}, errors [${[...errorCodes]}]`;
if (flags.includes("--reopen")) {
  await store.shutdownPromise();
  store = await openStore();
  await waitUntil(async () => countRemoteNotes() === 5);
  console.log(`after reopening, the view has ${countRemoteNotes()} notes of client b`);
}
exit(hasPulled ? 0 : 1, result);
