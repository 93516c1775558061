// Kills and pauses three nodes and four devices for a minute, with snapshots, rebuilds and rights by event type.
// Usage: node fuzz.js CHECKOUT [--control]. The control has no faults.
// With OLD_CHECKOUT set to a built release, each node and device starts on that release and is upgraded at a restart.
import { createHmac, randomBytes, randomInt, randomUUID } from "node:crypto";
import { createServer } from "node:http";
import * as harness from "../harness.js";
import { checkDevice, checkLog } from "./checker.js";
import { reduceEvent } from "./reducer.js";

const { checkout, isControl, sleep, temporaryDirectory, waitUntil } = harness;
const firstCheckout = process.env.OLD_CHECKOUT ?? checkout;
const secret = (process.env.LINEAL_JWT_SECRET = randomUUID());
const adminToken = harness.runLineal("token", "--right=admin", "--all-stores").trim();
const fetchWithoutToken = fetch;
globalThis.fetch = (url, options) => fetchWithoutToken(url, { headers: { Authorization: `Bearer ${adminToken}` }, ...options });
const pickElement = (...elements) => elements[randomInt(elements.length)];
const permittedTypes = ["type-0"];

function serveToken(_, response) {
  const lineal = { rules: [{ right: "read", store: "crew", write_types: permittedTypes }], client_id_prefixes: [""] };
  const segments = [{ alg: "HS256" }, { exp: Math.floor(Date.now() / 1000) + pickElement(1, 5, 600), lineal }];
  const text = segments.map((segment) => Buffer.from(JSON.stringify(segment)).toString("base64url")).join(".");
  setTimeout(() => response.end(`${text}.${createHmac("sha256", secret).update(text).digest("base64url")}`), pickElement(0, 0, 900));
}

async function startCluster() {
  const createNode = async (id) => ({ id, port: await harness.findFreePort(), peerPort: await harness.findFreePort() });
  const nodes = await Promise.all([1, 2, 3].map(createNode));
  const peers = nodes.map(({ id, peerPort }) => `${id}=127.0.0.1:${peerPort}`);
  for (const node of nodes) {
    node.url = `http://127.0.0.1:${node.port}`;
    node.start = (nodeCheckout) => {
      node.process = harness.startProcess(`${nodeCheckout}/bin/lineal`, [
        "serve", `--data-dir=${temporaryDirectory}/${node.id}`, `--listen=127.0.0.1:${node.port}`,
        `--node-id=${node.id}`, `--peers=${peers}`, "--partition-count=4",
      ]);
      return waitUntil("/readyz", () => fetch(`${node.url}/readyz`).then(({ ok }) => ok, () => false));
    };
  }
  harness.startProcess(`${checkout}/bin/lineal`, ["init", `--url=${nodes[0].url}`, `--token=${adminToken}`]);
  await Promise.all(nodes.map((node) => node.start(checkout)));
  return nodes;
}

async function injectNodeFault(node) {
  await sleep(5000);
  if (isControl) return;
  node.process.sendSignal("SIGSTOP");
  await sleep(pickElement(0, 4000));
  if (pickElement(true, false)) return node.process.sendSignal("SIGCONT");
  await node.process.stop();
  await node.start(checkout);
}

class Device {
  commits = [];
  #processes = [];
  #replyCount = 0;
  #isUpgraded = firstCheckout === checkout;

  constructor([startFirst, startCurrent], parameters) {
    Object.assign(this, { startFirst, startCurrent, parameters: { ...parameters, path: `${temporaryDirectory}/${randomUUID()}.db` } });
  }

  get messages() {
    return this.#processes.flatMap(({ messages }) => messages);
  }

  #waitForReply() {
    const [child, index] = [this.#processes.at(-1), this.#replyCount++];
    return waitUntil("a device's reply", () => {
      if (child.hasExited) throw new Error(`a device exited: ${child.otherOutput}`);
      return child.messages.filter(({ kind }) => kind === "reply")[index];
    });
  }

  async restartProcess() {
    await this.#processes.at(-1)?.stop();
    await sleep(pickElement(0, 3000));
    this.#isUpgraded ||= this.#processes.length > 1;
    const cursor = this.messages.findLast((message) => message.cursor)?.cursor;
    const parameters = { ...this.parameters, cursor, reducerVersion: pickElement(1, 1, 2), retainedSize: pickElement(2000, 1 << 20) };
    this.#processes.push((this.#isUpgraded ? this.startCurrent : this.startFirst)(parameters));
    this.#replyCount = 0;
    await this.#waitForReply();
  }

  async runStep() {
    await sleep(pickElement(0, 100, 400));
    if (!isControl && randomInt(20) === 0) return this.restartProcess();
    // Release 0.2.0 does not refresh its token for a new type.
    const pickType = () => (randomInt(20) === 0 ? "forbidden" : permittedTypes.at(this.#isUpgraded ? pickElement(0, 0, -1) : 0));
    const events = Array.from({ length: pickElement(1, 1, 3, 12) }, () => {
      const data = { key: `key-${randomInt(6)}`, mode: pickElement("keep", "drop", "replace"), replacementType: pickType() };
      return { type: pickType(), data, conflictKeys: randomInt(10) === 0 ? null : [data.key] };
    });
    const command = { events, isAtomic: pickElement(true, false, false) };
    this.#processes.at(-1).sendLine(JSON.stringify(command));
    this.commits.push({ ...command, ...(await this.#waitForReply()) });
  }
}

harness.runScenario(async () => {
  const programs = [[harness.buildGoProgram, "device.go"], [harness.prepareNodeProgram, "device.js"]].map(([prepareProgram, name]) =>
    [firstCheckout, checkout].map((sdkCheckout) => prepareProgram(new URL(name, import.meta.url), sdkCheckout)),
  );
  const nodes = await startCluster();
  const [urls, tokenUrl] = [nodes.map(({ url }) => url), `http://127.0.0.1:${await harness.listenOnFreePort(createServer(serveToken))}`];
  const { runSnapshotWorker } = await import(`${checkout}/sdk/client/dist/node.js`);
  const worker = { server: { urls, getToken: () => adminToken }, minEventCount: 200, reduce: reduceEvent, onError() {} };
  for (const reducerVersion of [1, 2]) runSnapshotWorker({ ...worker, reducerVersion, signal: new AbortController().signal });
  const devices = [...programs, ...programs].map((program) => new Device(program, { urls, tokenUrl }));
  await Promise.all(devices.map((device) => device.restartProcess()));

  const pushPadding = async () => {
    const events = Array.from({ length: 200 }, () => ({ id: randomUUID(), type: "padding", data: { text: randomBytes(300).toString("base64") } }));
    await Promise.all([sleep(700), harness.pushEvents(pickElement(...urls), "crew", events).catch(() => {})]);
  };
  const permitType = () => sleep(2000).then(() => permittedTypes.push(`type-${permittedTypes.length}`));
  const steps = [pushPadding, permitType, () => injectNodeFault(pickElement(...nodes)), ...devices.map((device) => () => device.runStep())];
  const endTime = Date.now() + 60_000;
  await Promise.all(steps.map(async (runStep) => {
    while (Date.now() < endTime) await runStep();
  }));

  let log, violations;
  await harness.pollUntil(async () => {
    await sleep(2000);
    log = await harness.readLog(urls[0], "crew");
    violations = [...checkLog(log), ...devices.flatMap((device) => [...checkDevice(device, log)])];
    return violations.length === 0;
  }, 50_000);
  const summary = `${violations.length} in ${log.length} events and ${devices.flatMap(({ commits }) => commits).length} commits`;
  return { isBroken: violations.length > 0, expected: "0 violations", actual: [summary, ...violations.slice(0, 10)].join("; ") };
});
