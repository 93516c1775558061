// Shared by this part's reproductions: arguments, exit status, child processes, nodes and HTTP requests.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";

export { sleep };
const RUN_TIMEOUT_MS = 110_000;

if (!/^[^-]/.test(process.argv[2] ?? "") || process.argv.slice(3).some((argument) => argument !== "--control")) {
  console.error("usage: run CHECKOUT [--control]");
  process.exit(2);
}
export const checkout = resolve(process.argv[2]);
export const isControl = process.argv.includes("--control");
export const temporaryDirectory = mkdtempSync(join(tmpdir(), "lineal-connectors-"));
const children = new Set();
const cleanupCallbacks = [];

export function addCleanup(callback) {
  cleanupCallbacks.push(callback);
}

async function exitWithStatus(status, lastLine) {
  for (const callback of cleanupCallbacks.splice(0).reverse()) await Promise.race([callback(), sleep(5000)]).catch(() => {});
  await Promise.all([...children].map((child) => child.stop()));
  rmSync(temporaryDirectory, { recursive: true, force: true, maxRetries: 5 });
  console.log(lastLine);
  process.exit(status);
}

/** Runs scenario, which returns { isBroken, expected, actual }. An exception gives exit status 2. */
export function runScenario(scenario) {
  const failSetup = (error) => exitWithStatus(2, `SETUP FAILED: ${error?.stack ?? error}`);
  for (const name of ["uncaughtException", "SIGINT", "SIGTERM"]) process.on(name, failSetup);
  setTimeout(() => failSetup(`the run exceeded ${RUN_TIMEOUT_MS} ms`), RUN_TIMEOUT_MS);
  scenario().then(
    ({ isBroken, expected, actual }) =>
      exitWithStatus(isBroken ? 1 : 0, `${isBroken ? "BROKEN" : "HELD"}: expected ${expected}; actual: ${actual}`),
    failSetup,
  );
}

/** Returns the first truthy result of getResult, or undefined after timeoutMs. */
export async function pollUntil(getResult, timeoutMs) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(20)) {
    const result = await getResult();
    if (result) return result;
  }
}

/** Is like pollUntil, but throws after timeoutMs. */
export async function waitUntil(description, getResult, timeoutMs = 30_000) {
  const result = await pollUntil(getResult, timeoutMs);
  if (!result) throw new Error(`timeout after ${timeoutMs} ms while waiting for ${description}`);
  return result;
}

/** Starts a process. Each JSON object on its standard output is appended to messages and passed to onMessage. */
export function startProcess(command, commandArguments, options = {}) {
  const child = spawn(command, commandArguments, { env: { ...process.env, GOMAXPROCS: "2" }, ...options });
  const closed = once(child, "close");
  const handle = {
    messages: [],
    onMessage: undefined,
    otherOutput: "",
    hasExited: false,
    exitStatus: undefined,
    sendLine: (line) => child.stdin.write(`${line}\n`),
    sendSignal: (signal) => child.kill(signal),
    async stop(signal = "SIGKILL") {
      child.kill(signal);
      await closed;
    },
    findMessage: (kind) => handle.messages.find((candidate) => candidate.kind === kind),
    waitForMessage: (kind, timeoutMs) =>
      waitUntil(`the message "${kind}"`, () => {
        const message = handle.findMessage(kind);
        if (!message && handle.hasExited) throw new Error(`the process exited before "${kind}": ${handle.otherOutput}`);
        return message;
      }, timeoutMs),
  };
  const appendOutput = (text) => (handle.otherOutput = (handle.otherOutput + text).slice(-8000));
  createInterface({ input: child.stdout }).on("line", (line) => {
    if (!line.startsWith('{"') || !line.endsWith("}")) return appendOutput(`${line}\n`);
    handle.messages.push(JSON.parse(line));
    handle.onMessage?.(handle.messages.at(-1));
  });
  child.stdin.on("error", () => {});
  child.stderr.on("data", appendOutput);
  children.add(handle);
  closed.then(([code, signal]) => Object.assign(handle, { hasExited: children.delete(handle), exitStatus: signal ?? code }));
  return handle;
}

export function runLineal(...commandArguments) {
  return execFileSync(join(checkout, "bin/lineal"), commandArguments, { encoding: "utf8", timeout: 60_000, stdio: "pipe" });
}

/** Binds server to a free loopback port and returns the port. */
export async function listenOnFreePort(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

export async function findFreePort() {
  const server = createServer();
  const port = await listenOnFreePort(server);
  await once(server.close(), "close");
  return port;
}

/** Starts a new cluster of one node. It chooses other ports if another process has taken one. */
export async function startNode(...flags) {
  for (let attemptCount = 1; ; attemptCount++) {
    const [port, peerPort] = [await findFreePort(), await findFreePort()];
    const node = startProcess(join(checkout, "bin/lineal"), [
      "serve", `--data-dir=${mkdtempSync(join(temporaryDirectory, "node-"))}`, `--listen=127.0.0.1:${port}`,
      `--peer-listen=127.0.0.1:${peerPort}`, "--partition-count=4", ...flags,
    ]);
    const url = `http://127.0.0.1:${port}`;
    await waitUntil("/readyz", () => node.hasExited || fetch(`${url}/readyz`).then((response) => response.ok, () => false));
    if (!node.hasExited) return { url, port, stop: node.stop, sendSignal: node.sendSignal };
    if (attemptCount === 5 || !node.otherOutput.includes("address already in use"))
      throw new Error(`lineal serve exited: ${node.otherOutput}`);
  }
}

/** Starts a TCP proxy to targetPort. It adds delayMs and limits each connection to bytesPerSecond, in each direction. */
export async function startProxy(targetPort, { delayMs = 0, bytesPerSecond = Infinity } = {}) {
  const sockets = new Set();
  const proxy = { targetPort, delayMs, isRefusing: false, closeConnections: () => sockets.forEach((socket) => socket.destroy()) };
  const forwardData = async (source, destination) => {
    const { delayMs } = proxy;
    sockets.add(source.setNoDelay().on("error", () => {}));
    try {
      for await (const chunk of source) {
        if (bytesPerSecond < Infinity) await sleep((chunk.length * 1000) / bytesPerSecond);
        setTimeout(() => destination.write(chunk), delayMs);
      }
    } catch {}
    sockets.delete(source);
    setTimeout(() => destination.end(), delayMs);
  };
  const server = createServer((client) => {
    if (proxy.isRefusing) return client.destroy();
    const upstream = connect(proxy.targetPort, "127.0.0.1");
    forwardData(client, upstream);
    forwardData(upstream, client);
  });
  proxy.url = `http://127.0.0.1:${await listenOnFreePort(server)}`;
  return proxy;
}

/** Sends a request, and repeats it up to 30 times after status 429 or 503. */
export async function requestJson(url, options) {
  for (let attemptCount = 1; ; attemptCount++) {
    const response = await fetch(url, { ...options, signal: AbortSignal.timeout(20_000) });
    const body = await response.text();
    if (response.ok) return JSON.parse(body);
    if (![429, 503].includes(response.status) || attemptCount === 30) throw new Error(`${url}: ${response.status} ${body}`);
    await sleep(300);
  }
}

/** Pushes events over HTTP. Their default conflict_keys is the empty list. */
export async function pushEvents(url, storeId, events, batchCount = 500) {
  for (let index = 0; index < events.length; index += batchCount) {
    const batch = events.slice(index, index + batchCount).map((event) => ({ conflict_keys: [], ...event }));
    const body = JSON.stringify({ client_id: "backend", base_seq: 0, events: batch });
    await requestJson(`${url}/v1/stores/${storeId}/events`, { method: "POST", body });
  }
}

export async function readHeadSeq(url, storeId) {
  return (await requestJson(`${url}/v1/stores/${storeId}/head`)).head_seq;
}

export async function readLog(url, storeId) {
  const events = [];
  for (let [query, pageCount] = ["after_seq=0", 0]; pageCount < 2000; pageCount++) {
    const page = await requestJson(`${url}/v1/stores/${storeId}/events?${query}`);
    events.push(...page.events);
    if (!page.has_more) return events;
    query = `cursor=${page.cursor}`;
  }
  throw new Error(`store "${storeId}" has more than 2000 pages`);
}

/** Starts a Node.js program that imports support/device.js, with parameters as JSON. */
export function startDevice(sourceUrl, parameters, nodeFlags = []) {
  const sdkUrl = pathToFileURL(join(checkout, "sdk/client/dist/")).href;
  return startProcess(process.execPath, [...nodeFlags, fileURLToPath(sourceUrl), JSON.stringify({ sdkUrl, ...parameters })]);
}
