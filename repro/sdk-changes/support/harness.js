// Shared by these reproductions: arguments, exit status, child processes, nodes and HTTP requests.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

export { sleep };
const RUN_TIMEOUT_MS = 110_000;

if (!/^[^-]/.test(process.argv[2] ?? "") || process.argv.slice(3).some((argument) => argument !== "--control")) {
  console.error("usage: run CHECKOUT [--control]");
  process.exit(2);
}
export const checkout = resolve(process.argv[2]);
export const isControl = process.argv.includes("--control");
export const temporaryDirectory = mkdtempSync(join(tmpdir(), "lineal-sdk-changes-"));
const children = new Set();

async function exitWithStatus(status, lastLine) {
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

/** Starts a process. Each JSON object on its standard output is appended to messages. */
export function startProcess(command, commandArguments, options = {}) {
  const child = spawn(command, commandArguments, { env: { ...process.env, GOMAXPROCS: "2" }, ...options });
  const closed = once(child, "close");
  const handle = {
    messages: [],
    otherOutput: "",
    hasExited: false,
    sendLine: (line) => child.stdin.write(`${line}\n`),
    sendSignal: (signal) => child.kill(signal),
    async stop(signal = "SIGKILL") {
      child.kill(signal);
      await closed;
    },
    waitForMessage: (kind, timeoutMs) =>
      waitUntil(`the message "${kind}"`, () => {
        const message = handle.messages.find((candidate) => candidate.kind === kind);
        if (!message && handle.hasExited) throw new Error(`the process exited before "${kind}": ${handle.otherOutput}`);
        return message;
      }, timeoutMs),
  };
  const appendOutput = (text) => (handle.otherOutput = (handle.otherOutput + text).slice(0, 4000));
  createInterface({ input: child.stdout }).on("line", (line) =>
    line.startsWith('{"') ? handle.messages.push(JSON.parse(line)) : appendOutput(`${line}\n`),
  );
  child.stderr.on("data", appendOutput);
  children.add(handle);
  closed.then(() => (handle.hasExited = children.delete(handle)));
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

/** Starts a new cluster of one node. */
export async function startNode(...flags) {
  const [port, peerPort] = await Promise.all([findFreePort(), findFreePort()]);
  const node = startProcess(join(checkout, "bin/lineal"), [
    "serve", `--data-dir=${join(temporaryDirectory, `node-${port}`)}`, `--listen=127.0.0.1:${port}`,
    `--peer-listen=127.0.0.1:${peerPort}`, "--partition-count=4", ...flags,
  ]);
  const url = `http://127.0.0.1:${port}`;
  await waitUntil("/readyz", () => {
    if (node.hasExited) throw new Error(`lineal serve exited: ${node.otherOutput}`);
    return fetch(`${url}/readyz`).then((response) => response.ok, () => false);
  });
  return { url, port, stop: node.stop };
}

/** Starts a TCP proxy to targetPort. Its delayMs (each way), bytesPerSecond (downstream) and isRefusing may be set later. */
export async function startProxy(targetPort, { delayMs = 0, bytesPerSecond = Infinity } = {}) {
  const sockets = new Set();
  const proxy = { delayMs, bytesPerSecond, connectionCount: 0, downloadedSize: 0, closeConnections: () => sockets.forEach((socket) => socket.destroy()) };
  const forwardData = async (source, destination, isDownstream) => {
    sockets.add(source.setNoDelay().on("error", () => {}));
    try {
      for await (const chunk of source) {
        if (isDownstream) proxy.downloadedSize += chunk.length;
        if (isDownstream && proxy.bytesPerSecond < Infinity) await sleep((chunk.length * 1000) / proxy.bytesPerSecond);
        setTimeout(() => destination.write(chunk), proxy.delayMs);
      }
    } catch {}
    sockets.delete(source);
    setTimeout(() => destination.end(), proxy.delayMs);
  };
  const server = createServer((client) => {
    if (proxy.isRefusing) return client.destroy();
    proxy.connectionCount++;
    const upstream = connect(targetPort, "127.0.0.1");
    forwardData(client, upstream, false);
    forwardData(upstream, client, true);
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

/** Runs sourceUrl with the packages of the checkout's sdk/livestore, and returns its message "result". */
export function runLiveStoreProgram(sourceUrl, parameters) {
  const [directory, packages] = [mkdtempSync(join(temporaryDirectory, "program-")), join(checkout, "sdk/livestore/node_modules")];
  symlinkSync(packages, join(directory, "node_modules"));
  copyFileSync(sourceUrl, join(directory, "main.mjs"));
  const providerUrl = pathToFileURL(join(checkout, "sdk/livestore/dist/index.js")).href;
  const commandArguments = ["--no-warnings", "main.mjs", JSON.stringify({ providerUrl, ...parameters })];
  const options = { cwd: directory, env: { ...process.env, NODE_ENV: "production" } };
  return startProcess(join(packages, "node/bin/node"), commandArguments, options).waitForMessage("result", 60_000);
}

export function importSdk(moduleName) {
  return import(pathToFileURL(join(checkout, "sdk/client/dist", moduleName)));
}
