// See README.md.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { extname } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const [checkout, ...flags] = process.argv.slice(2);
const [roundCount, noteCount, timeoutMs] = [4, 100, 20_000];
const contentTypes = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
const { chromium } = createRequire(`${checkout}/sdk/client/package.json`)("playwright-core");

async function waitUntil(condition) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(200)) {
    if (await condition().catch(() => false)) return true;
  }
  return false;
}

async function listenOnFreePort(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

async function findFreeAddress() {
  const server = createServer();
  const address = await listenOnFreePort(server);
  await once(server.close(), "close");
  return address;
}

async function serveFile({ url }, response) {
  const path = url === "/" ? "/index.html" : url;
  const body = await readFile(`dist${path}`).catch(() => undefined);
  response.writeHead(body ? 200 : 404, { "Content-Type": contentTypes[extname(path)] ?? "text/plain" }).end(body);
}

/** Returns the number of events in the log after a second tab has committed noteCount notes. */
async function runRound(origin, round) {
  const [address, peerAddress] = [await findFreeAddress(), await findFreeAddress()];
  const url = `http://${address}`;
  const options = [`--data-dir=node-${round}`, `--listen=${address}`, `--peer-listen=${peerAddress}`];
  const node = spawn(`${checkout}/bin/lineal`, ["serve", ...options, `--allowed-origins=${origin}`], { stdio: "ignore" });
  let browser;
  try {
    if (!(await waitUntil(async () => (await fetch(`${url}/readyz`)).ok))) throw new Error("the node is not ready");
    browser = await chromium.launchPersistentContext(`profile-${round}`, {
      executablePath: process.env.CHROMIUM_PATH ?? "/usr/bin/chromium",
      args: ["--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"],
    });
    const [leaderTab, writerTab] = [await browser.newPage(), await browser.newPage()];
    for (const tab of [leaderTab, writerTab]) {
      await tab.goto(origin);
      await tab.evaluate((url) => globalThis.openStore(url), url);
    }
    // A commit throws once LiveStore has shut the store down.
    const commits = writerTab.evaluate((count) => globalThis.commitNotes(count), noteCount).catch(() => {});
    await sleep(1000);
    if (!flags.includes("--control")) await leaderTab.close();
    await commits;
    let eventCount = 0;
    await waitUntil(async () => {
      eventCount = (await (await fetch(`${url}/v1/stores/notes/events?limit=1000`)).json()).events.length;
      return eventCount === noteCount;
    });
    return eventCount;
  } finally {
    node.kill("SIGKILL");
    await browser?.close();
  }
}

try {
  const origin = `http://${await listenOnFreePort(createServer(serveFile))}`;
  let eventCount = noteCount;
  for (let round = 0; round < roundCount && eventCount === noteCount; round++) eventCount = await runRound(origin, round);
  console.log(`expected ${noteCount} events in the log; actual: ${eventCount}`);
  process.exit(eventCount === noteCount ? 0 : 1);
} catch (error) {
  console.log(error);
  process.exit(2);
}
