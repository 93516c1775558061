// Measures one device against a running cluster.
//
//   bin/lineal dev --nodes 3 -- --allowed-origins '*' &
//   URLS=http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402
//   bin/lineal-harness run workloads/depot.json --urls $URLS --preload-events 500000 --preload-only
//   npm run bench -w sdk/client -- catch-up --reducer revisions     # Chromium and IndexedDB; --sqlite for Node.js
//   bin/lineal-harness run workloads/depot.json --urls $URLS --preload-events 0 --store-prefix live- &
//   npm run bench -w sdk/client -- live --store live-depot-0        # lag and CPU of a browser
//   bin/lineal-harness run workloads/depot.json --urls $URLS --preload-events 0 --store-prefix keys- \
//     --conflict-scope keys --duration 220s &
//   sleep 10; npm run bench -w sdk/client -- poor-link --urls $URLS --store keys-depot-0
//   npm run bench -w sdk/client -- snapshot --reducer recent --urls $URLS   # then a first sync from that snapshot:
//   npm run bench -w sdk/client -- catch-up --reducer recent --urls $URLS --mbit-s 20 --round-trip-ms 60
//
// In poor-link, Chromium commits 800 events in 120 s over a link of 3 and 0.5 Mbit/s and 200 ms, with four outages,
// two of them silent. The harness only supplies the load, and its checker does not know those events. To measure
// another build, copy writer-page.ts into its checkout and pass that absolute path as --page.
import { createReadStream, rmSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { createReader, HEAD } from "@lineal/client";
import { runSnapshotWorker, sqliteFileStorage } from "@lineal/client/node";
import type { Page } from "playwright-core";
import { launchChromium, servePage } from "../test/support/browser.js";
import { createTemporaryDirectory, REPOSITORY_DIRECTORY } from "../test/support/server.js";
import {
  type DeviceOptions,
  type Events,
  formatQuantiles,
  measureCatchUp,
  measureCommits,
  REDUCERS,
  type Values,
} from "./device.js";
import { SlowLink } from "./link.js";
import { runJob } from "./plain-chromium.js";
import { measurePoorLink, WRITER_PAGE_PATH } from "./poor-link.js";

const PAGE_PATH = join(REPOSITORY_DIRECTORY, "sdk/client/bench/page.ts");

const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    urls: { type: "string", default: "http://127.0.0.1:7400" },
    store: { type: "string", default: "depot-0" },
    reducer: { type: "string", default: "jobs" },
    sqlite: { type: "boolean", default: false },
    "mbit-s": { type: "string" },
    "round-trip-ms": { type: "string", default: "60" },
    file: { type: "string", default: "" },
    "event-count": { type: "string", default: "10000" },
    "single-count": { type: "string", default: "100" },
    seconds: { type: "string", default: "20" },
    "commit-rate": { type: "string", default: "0" },
    "conflict-scope": { type: "string", default: "store" },
    page: { type: "string", default: WRITER_PAGE_PATH },
  },
});
const device = { urls: flags.urls.split(","), storeId: flags.store, reducer: flags.reducer } as DeviceOptions;
const reader = createReader(device.storeId, device);
const directory = createTemporaryDirectory();

async function runInChromium<Result>(measure: (page: Page) => Promise<Result>): Promise<Result> {
  const site = await servePage(PAGE_PATH);
  const browser = await launchChromium(directory);
  try {
    const page = await browser.newPage();
    await page.goto(site.url);
    return await measure(page);
  } finally {
    await browser.close();
    site.close();
  }
}

async function runCatchUp() {
  const link = flags["mbit-s"] ? new SlowLink(Number(flags["mbit-s"]), Number(flags["round-trip-ms"])) : undefined;
  const options = { ...device, urls: await Promise.all(device.urls.map((url) => link?.startProxy(url) ?? url)) };
  const { cursor, ...result } = await (flags.sqlite
    ? measureCatchUp(options, sqliteFileStorage(join(directory, "store.db")))
    : runJob(PAGE_PATH, directory, { name: "measureCatchUp", options }));
  const { messages } = await reader.readPage({ before: HEAD, limit: 1 });
  if (cursor !== messages[0]?.cursor) throw new Error(`the stored cursor ${cursor} is not the server's head`);
  return { ...result, downloadedSize: link?.downstream.totalSize };
}

/** Runs a worker until it has published a snapshot, from which a later catch-up starts. */
async function runPublication() {
  const [controller, startTime] = [new AbortController(), performance.now()];
  await runSnapshotWorker<Events, Values>({
    server: device,
    prefix: device.storeId,
    reduce: REDUCERS[device.reducer],
    onPublished: (snapshot) => controller.abort(snapshot),
    signal: controller.signal,
  });
  return {
    ...controller.signal.reason,
    durationMs: performance.now() - startTime,
    maxRssKiB: process.resourceUsage().maxRSS,
  };
}

async function runCommits() {
  const options = { ...device, lines: [] as string[], singleCount: Number(flags["single-count"]) };
  const input = createReadStream(flags.file);
  for await (const line of createInterface(input)) if (options.lines.push(line) >= Number(flags["event-count"])) break;
  input.destroy();
  if (flags.sqlite) return measureCommits(options, (name) => sqliteFileStorage(join(directory, `${name}.db`)));
  return runJob(PAGE_PATH, directory, { name: "measureCommits", options });
}

/** The lag is relative to an event stream of this process, which has no reducer and no storage. */
async function runLive(page: Page) {
  const referenceTimes = new Map<number, number>();
  const controller = new AbortController();
  const followReference = async () => {
    for await (const message of reader.stream({ after: HEAD, isLive: true, signal: controller.signal })) {
      if (message.kind === "confirmed")
        referenceTimes.set(message.event.seq, performance.timeOrigin + performance.now());
    }
  };
  followReference().catch((error) => controller.signal.aborted || Promise.reject(error));
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const readMetrics = async () =>
    Object.fromEntries((await session.send("Performance.getMetrics")).metrics.map(({ name, value }) => [name, value]));
  let startMetrics: Record<string, number> = {};
  await page.exposeFunction("reportLive", async () => {
    startMetrics = await readMetrics();
  });
  const options = {
    ...device,
    durationMs: 1000 * Number(flags.seconds),
    commitsPerSecond: Number(flags["commit-rate"]),
    isKeyed: flags["conflict-scope"] === "keys",
  };
  const { deliveries, commitMs, ...result } = await page.evaluate(
    (liveOptions) => bench.measureLive(liveOptions),
    options,
  );
  const endMetrics = await readMetrics();
  controller.abort();
  const getIncrease = (name: string) => (endMetrics[name] ?? 0) - (startMetrics[name] ?? 0);
  return {
    ...result,
    eventsPerSecond: Math.round(((deliveries.at(-1)?.[0] ?? 0) - (deliveries[0]?.[0] ?? 0)) / Number(flags.seconds)),
    lagMs: formatQuantiles(deliveries.map(([seq, time]) => time - (referenceTimes.get(seq) ?? time))),
    commitToConfirmedMs: formatQuantiles(commitMs),
    mainThreadCores: (getIncrease("ThreadTime") / getIncrease("Timestamp")).toFixed(2),
    rendererCores: (getIncrease("ProcessTime") / getIncrease("Timestamp")).toFixed(2),
  };
}

try {
  const run = {
    "catch-up": runCatchUp,
    snapshot: runPublication,
    commit: runCommits,
    live: () => runInChromium(runLive),
    "poor-link": () => measurePoorLink(device, flags.page, directory),
  }[positionals[0] ?? ""];
  if (!run) throw new Error("the first argument must be catch-up, snapshot, commit, live or poor-link");
  console.log(JSON.stringify(await run()));
} finally {
  rmSync(directory, { recursive: true, force: true });
}
