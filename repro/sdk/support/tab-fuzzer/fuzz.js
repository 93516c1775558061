// Pauses and reopens three Chromium tabs of one store for 50 s, with cut connections, snapshots and new reducer versions.
// Usage: node fuzz.js CHECKOUT [--control]. The control has no faults. Environment variables:
//   RESTORE=1         switches to a node that was restored from an earlier backup; the tabs recover
//   QUOTA=1           changes the browser's quota
//   MARK=1            pushes and marks malformed events
//   BACKLOG=1         commits four times as often, with outages of the network
//   OLD_CHECKOUT=DIR  the first pages run the SDK of that built release
//   RECORD_PATH=FILE  receives the records as JSON Lines
import { randomInt, randomUUID } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "../browser.js";
import * as harness from "../harness.js";
import { CONTENDED_KEY_COUNT, createRandomText, STORE_ID } from "./app.js";
import { checkHistory } from "./checker.js";

const DURATION_MS = 50_000;
const { RESTORE, QUOTA, MARK, BACKLOG, OLD_CHECKOUT, RECORD_PATH } = process.env;
const { checkout, isControl, requestJson, runLineal, sleep } = harness;
const pickElement = (...elements) => elements[randomInt(elements.length)];
const startWorker = harness.prepareNodeProgram(new URL("worker.js", import.meta.url));
const config = {
  clientId: pickElement("tab", undefined),
  retainedSize: pickElement(2000, undefined),
  hasSlowCallbacks: pickElement(false, true),
  hasQuota: Boolean(QUOTA),
  maxCommitIntervalMs: BACKLOG ? 60 : 250,
};
const tabs = [undefined, undefined, { types: ["compare_and_set"] }].map((filter, tabIndex) => ({
  tabIndex,
  filter,
  cursors: [],
}));
const [records, nodes] = [[], []];
let [epoch, reducerVersion, pageCount, isUpgraded] = [0, 1, 0, !OLD_CHECKOUT];
let openPage, quotaPage, quotaSession, proxy, worker;

const addRecord = (record) => records.push({ ...record, timeMs: Math.round(performance.now()) });
const getStoreUrl = () => `${nodes[epoch].url}/v1/stores/${STORE_ID}`;

/** Returns a request listener that serves page.js with the SDK of sdkCheckout. */
async function bundlePage(sdkCheckout) {
  const contents = `import * as sdk from ${JSON.stringify(resolve(sdkCheckout, "sdk/client/dist/index.js"))};
    import { Tab } from "./page.js";
    globalThis.startTab = (config) => (globalThis.tab = new Tab(sdk, config)).startWorkload();`;
  const stdin = { contents, resolveDir: fileURLToPath(new URL(".", import.meta.url)) };
  const { outputFiles } = await createRequire(join(checkout, "sdk/client/"))("esbuild").build({
    stdin,
    bundle: true,
    write: false,
  });
  return (_, response) => response.setHeader("Content-Type", "text/javascript").end(outputFiles[0].text);
}

function forwardConnection(client) {
  const upstream = connect(nodes[epoch].port, "127.0.0.1").on("error", () => client.destroy());
  client.on("error", () => upstream.destroy());
  client.pipe(upstream).pipe(client);
}

/** Returns undefined after 3 s, because a paused tab can block the transactions of the others (K25). */
function evaluateInTab({ page, tabIndex }, callback, argument) {
  const result = page
    .evaluate(callback, argument)
    .catch(({ message }) => void addRecord({ kind: "evaluation_error", tabIndex, message }));
  return Promise.race([result, sleep(3000)]);
}

async function reopenTab(tab) {
  const [{ tabIndex, cursors, filter }, pageId] = [tab, ++pageCount];
  Object.assign(tab, { pageId, reducerVersion, isUpgraded, isPaused: false });
  await tab.page?.close();
  tab.page = await openPage();
  tab.page.on("pageerror", ({ stack }) =>
    addRecord({ kind: "violation", rule: "a page has an uncaught error", pageId, stack }),
  );
  tab.page.on("console", (message) => {
    if (!message.text().startsWith("{")) return;
    const { cursor, ...record } = { ...JSON.parse(message.text()), tabIndex, pageId };
    if (record.kind === "stream") {
      // The next page resumes after the last recorded message.
      if (tab.pageId !== pageId) return;
      cursors[record.epoch] = cursor;
    }
    addRecord(record);
  });
  await tab.page.addScriptTag({ url: isUpgraded ? "/current.js" : "/released.js" });
  addRecord({ kind: "open", tabIndex, pageId, reducerVersion, isUpgraded });
  const hasSlowCallbacks = config.hasSlowCallbacks && isUpgraded;
  await evaluateInTab(tab, (options) => startTab(options), {
    ...config,
    hasSlowCallbacks,
    url: proxy.url,
    reducerVersion,
    cursors,
    filter,
  });
}

async function pauseTab(tab) {
  if (tab.isPaused) return;
  const { page } = tab;
  const session = await page.context().newCDPSession(page);
  tab.isPaused = true;
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  setTimeout(async () => {
    await session.send("Debugger.disable").catch(() => {});
    if (tab.page === page) tab.isPaused = false;
  }, randomInt(10_000));
}

async function raiseReducerVersion(tab) {
  await worker.stop();
  worker = startWorker({ url: proxy.url, reducerVersion: ++reducerVersion });
  await sleep(randomInt(1500));
  await reopenTab(tab);
}

async function reopenOutdatedTabs() {
  for (const tab of tabs) if (tab.reducerVersion < reducerVersion && !tab.isPaused) await reopenTab(tab);
}

function cutConnections() {
  proxy.closeConnections();
}

/** Leaves the tabs far enough behind for a snapshot. */
async function pushWhileOffline(target) {
  if (!target.isPaused) await evaluateInTab(target, () => tab.store?.goOffline());
  const createEvent = () => ({
    id: randomUUID(),
    type: "bulk",
    data: { key: 100 + randomInt(50), padding: createRandomText(900) },
  });
  await harness.pushEvents(nodes[epoch].url, STORE_ID, Array.from({ length: 500 }, createEvent));
  await sleep(1500);
  proxy.bytesPerSecond = pickElement(400_000, Infinity);
  if (!target.isPaused) await evaluateInTab(target, () => tab.store?.goOnline());
}

async function markMalformedEvent() {
  await harness.pushEvents(nodes[epoch].url, STORE_ID, [{ id: randomUUID(), type: "malformed", data: {} }]);
  const { events } = await requestJson(`${getStoreUrl()}/events?type=malformed&direction=backward&limit=1`);
  await sleep(randomInt(2000));
  runLineal("admin", "mark-event", STORE_ID, String(events[0].seq), "--yes", `--url=${nodes[epoch].url}`);
}

async function setFreeQuota(freeSize) {
  const { origin } = new URL(quotaPage.url());
  const { usage } = await quotaSession.send("Storage.getUsageAndQuota", { origin });
  await quotaSession.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage + freeSize });
  addRecord({ kind: "quota", usage, freeSize });
}

async function restoreBackup() {
  const directory = join(harness.temporaryDirectory, "backup");
  nodes.push(await harness.startNode("--allowed-origins=*"));
  runLineal("backup", `--url=${nodes[0].url}`, directory);
  runLineal("restore", `--url=${nodes[1].url}`, directory);
}

async function switchToRestoredNode() {
  for (const tab of tabs) if (!tab.isUpgraded) await reopenTab(tab);
  epoch = 1;
  cutConnections();
}

async function injectFaults(endTime) {
  const faults = [
    ...Array(3).fill(reopenTab),
    ...Array(2).fill([pauseTab, pushWhileOffline, reopenOutdatedTabs]).flat(),
    raiseReducerVersion,
    cutConnections,
    MARK ? markMalformedEvent : reopenOutdatedTabs,
  ];
  const injectFault = (fault, tab) => {
    addRecord({ kind: "fault", name: fault.name, tabIndex: tab?.tabIndex });
    return fault(tab);
  };
  if (QUOTA) await setFreeQuota(1_500_000);
  while (Date.now() < endTime) {
    await sleep(randomInt(1500));
    const elapsedFraction = 1 - (endTime - Date.now()) / DURATION_MS;
    isUpgraded ||= elapsedFraction > 0.15;
    if (RESTORE && elapsedFraction > 0.4 && nodes.length === 1) await injectFault(restoreBackup);
    if (RESTORE && elapsedFraction > 0.7 && epoch === 0) await injectFault(switchToRestoredNode);
    if (QUOTA && randomInt(5) === 0) await setFreeQuota(pickElement(1, 1, 500_000, 3_000_000));
    if (BACKLOG && randomInt(5) === 0) {
      proxy.isRefusing = !proxy.isRefusing;
      await injectFault(cutConnections);
    }
    await injectFault(pickElement(...faults), pickElement(...tabs));
  }
  Object.assign(proxy, { isRefusing: false, bytesPerSecond: Infinity });
  if (QUOTA) await setFreeQuota(1e9);
  await harness.waitUntil("the paused tabs", () => tabs.every(({ isPaused }) => !isPaused));
}

/** Conflicts with the tabs' events. A push that gets server_ahead is not repeated. */
async function runHttpWriter(endTime) {
  for (; Date.now() < endTime; await sleep(randomInt(200))) {
    const [key, storeUrl] = [randomInt(CONTENDED_KEY_COUNT), getStoreUrl()];
    const head = await requestJson(`${storeUrl}/head`);
    const events = [{ id: randomUUID(), type: "blind_write", data: { key }, conflict_keys: [`entry/${key}`] }];
    const body = JSON.stringify({ client_id: "backend", base_seq: head.head_seq, events });
    const response = await fetch(`${storeUrl}/events`, { method: "POST", body });
    const text = await response.text();
    if (![200, 409, 429, 503].includes(response.status)) throw new Error(`push to ${storeUrl}: ${response.status} ${text}`);
  }
}

/** Ends the commits and waits for all outcomes. Returns the status of a tab. */
async function drainTabs() {
  for (const target of tabs)
    if (target.reducerVersion < reducerVersion || !(await evaluateInTab(target, () => Boolean(tab.store))))
      await reopenTab(target);
  for (const target of tabs) {
    await evaluateInTab(target, () => {
      tab.isCommitting = false;
      tab.store?.goOnline();
    });
  }
  await sleep(3000);
  const readStatus = () => {
    const status = tab.store?.getStatus();
    const unresolvedIds = tab.store?.getUnresolvedEvents().map(({ event }) => event.id);
    return { ...status, epoch: tab.epoch, unresolvedIds, lastError: status?.lastError?.message };
  };
  // A slow onOutcome takes 10 ms on average, and all calls may still be due.
  const eventCount = records.flatMap(({ ids = [] }) => ids).length;
  const timeoutMs = 40_000 + (config.hasSlowCallbacks ? 10 * eventCount : 0);
  let statuses;
  const isSynced = await harness.pollUntil(async () => {
    await sleep(500);
    statuses = await Promise.all(tabs.map((target) => evaluateInTab(target, readStatus)));
    return statuses.every(
      (status) =>
        status?.state === "live" && !status.pendingCount && !status.callbackLag && status.seq === statuses[0].seq,
    );
  }, timeoutMs);
  if (!isSynced) addRecord({ kind: "violation", rule: "the tabs do not sync", statuses });
  for (let recordCount = -1; recordCount !== records.length; await sleep(2500)) recordCount = records.length;
  return statuses[0] ?? { epoch };
}

harness.runScenario(async () => {
  nodes.push(await harness.startNode("--allowed-origins=*"));
  proxy = await harness.startProxy(await harness.listenOnFreePort(createServer(forwardConnection)), {
    delayMs: randomInt(30),
  });
  openPage = await launchBrowser({
    "/current.js": await bundlePage(checkout),
    "/released.js": await bundlePage(OLD_CHECKOUT ?? checkout),
  });
  // An override of the quota ends with its session, so that needs a page that stays open.
  quotaPage = await openPage();
  quotaSession = await quotaPage.context().newCDPSession(quotaPage);
  worker = startWorker({ url: proxy.url, reducerVersion });
  for (const tab of tabs) await reopenTab(tab);
  const endTime = Date.now() + DURATION_MS;
  await Promise.all([runHttpWriter(endTime), isControl || injectFaults(endTime)]);
  const { epoch: finalEpoch, unresolvedIds = [] } = await drainTabs();
  // Tabs that were not ahead of the backup continue in epoch 0 on the restored node.
  const logs = await Promise.all(
    (finalEpoch === 0 ? [nodes[epoch]] : nodes).map(({ url }) => harness.readLog(url, STORE_ID)),
  );
  if (RECORD_PATH) await writeFile(RECORD_PATH, records.map((record) => `${JSON.stringify(record)}\n`));
  const violations = [...checkHistory({ records, logs, tabs, finalEpoch, unresolvedIds, reducerVersion })];
  for (const [rule, detail] of new Map(violations.toReversed()))
    console.log(`${rule}: ${JSON.stringify(detail).slice(0, 1000)}`);
  const commitCount = records.filter(({ kind }) => kind === "commit").length;
  if (commitCount === 0) throw new Error("no tab has committed an event");
  return {
    isBroken: violations.length > 0,
    expected: "no violation",
    actual: `${violations.length} in ${commitCount} commits and ${logs[finalEpoch].length} events, with ${JSON.stringify({ ...config, reducerVersion, finalEpoch, unresolvedCount: unresolvedIds.length })}`,
  };
});
