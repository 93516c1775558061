// See README.md.
import { fork, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const [checkout, ...flags] = process.argv.slice(2);
const [noteCount, maxIntervalMs, timeoutMs] = [100, 100, 30_000];
const children = [];

function exit(status, message) {
  console.log(message);
  process.exitCode = status;
  for (const child of children) child.kill("SIGKILL");
}

async function waitUntil(condition) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(200)) {
    if (await condition().catch(() => false)) return true;
  }
  return false;
}

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

async function runScenario() {
  const [port, peerPort] = [await findFreePort(), await findFreePort()];
  const url = `http://127.0.0.1:${port}`;
  const addresses = [`--listen=127.0.0.1:${port}`, `--peer-listen=127.0.0.1:${peerPort}`];
  children.push(spawn(`${checkout}/bin/lineal`, ["serve", "--data-dir=node", ...addresses], { stdio: "ignore" }));
  if (!(await waitUntil(async () => (await fetch(`${url}/readyz`)).ok))) return exit(2, "the node is not ready");

  const views = [];
  const writers = ["a", "b", "c"].map((clientId, index) => {
    const options = {
      providerUrl: `file://${checkout}/sdk/livestore/dist/index.js`,
      urls: [url],
      clientId,
      baseDirectory: clientId,
      noteCount,
      maxIntervalMs,
      usesWorker: !flags.includes("--single-thread"),
      isGuarded: flags.includes("--guard-adapter"),
    };
    const child = fork("writer.mjs", [JSON.stringify(options)]);
    children.push(child);
    return child.on("message", (view) => views.fill(view, index, index + 1));
  });
  views.length = writers.length;
  if (!(await waitUntil(async () => !views.includes(undefined)))) return exit(2, "a writer has not started");

  const activeWriters = flags.includes("--control") ? writers.slice(0, 1) : writers;
  for (const writer of activeWriters) writer.send("start");
  const expectedCount = activeWriters.length * noteCount;
  let log = [];
  const countEqualViews = () => views.filter((view) => view.join() === log.join()).length;
  const hasConverged = await waitUntil(async () => {
    const page = await (await fetch(`${url}/v1/stores/notes/events?limit=1000`)).json();
    log = page.events.map(({ data }) => data.args.text);
    return log.length === expectedCount && countEqualViews() === writers.length;
  });
  const actual = `${log.length} events with ${new Set(log).size} notes, ${countEqualViews()} views equal to the log`;
  exit(hasConverged ? 0 : 1, `expected ${expectedCount} notes once each in the log and in 3 views; actual: ${actual}`);
}

await runScenario();
