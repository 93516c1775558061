// Measures the board in its depot mode, in Chromium on three nodes: frames per second and the time of commit().
//
//   npm run bench -w examples/dispatch-board -- [--job-count 200000] [--event-rate 2000] [--seconds 20]
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { parseArgs } from "node:util";
import { launchChromium } from "../../../sdk/client/test/support/browser.js";
import { createTemporaryDirectory, findUnusedUrl, TestNode } from "../../../sdk/client/test/support/server.js";
import type { Device } from "../src/device.js";

declare const devices: [Device];

/** Runs in the page. A user adds a job about ten times a second. */
async function measurePage(durationMs: number) {
  const [{ store }] = devices;
  const commitJob = async () => {
    const data = { jobId: crypto.randomUUID(), by: "Dispatcher", title: "Call back", createdAt: Date.now() };
    const commitTime = performance.now();
    await store.commit({ type: "job_created", data, conflictKeys: [`job/${data.jobId}`] });
    return performance.now() - commitTime;
  };
  // It waits for the checkpoint of the whole catch-up.
  const firstCommitMs = await commitJob();
  const [frameTimes, commitTimes, lags] = [[] as number[], [] as number[], [] as number[]];
  const [startTime, startSeq] = [performance.now(), store.getStatus().seq];
  let [previousTime, updateCount] = [startTime, 0];
  const columns = document.querySelector(".columns") as Element;
  new MutationObserver(() => updateCount++).observe(columns, { subtree: true, childList: true });
  requestAnimationFrame(function recordFrame() {
    frameTimes.push(performance.now() - previousTime);
    previousTime = performance.now();
    requestAnimationFrame(recordFrame);
  });
  while (performance.now() < startTime + durationMs) {
    await new Promise((resolve) => setTimeout(resolve, 200 * Math.random()));
    commitTimes.push(await commitJob());
    lags.push(store.getStatus().lag);
  }
  const getRate = (count: number) => Math.round((10_000 * count) / (performance.now() - startTime)) / 10;
  const summarize = (values: number[]) => {
    const sorted = values.toSorted((first, second) => first - second);
    const [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]);
    return { p50, p90, p99, max };
  };
  return {
    frames_per_s: getRate(frameTimes.length),
    list_updates_per_s: getRate(updateCount),
    events_per_s: getRate(store.getStatus().seq - startSeq),
    frame_ms: summarize(frameTimes),
    commit_ms: summarize(commitTimes),
    first_commit_ms: firstCommitMs,
    lag_events: summarize(lags),
  };
}

/** Runs in the page. It returns each column's count and titles as shown, and as a full scan gives them. */
async function readColumns() {
  const [{ store }] = devices;
  store.goOffline();
  await new Promise((resolve) => setTimeout(resolve, 2000));
  const jobs = store.queryConfirmed((view) => new Map(view.scan("job/")));
  for (const { data } of store.getPendingEvents()) jobs.set(`job/${data.jobId}`, { status: "open", ...data } as never);
  const sorted = [...jobs.values()].sort((first, second) => first.createdAt - second.createdAt);
  const expected = [["open"], ["claimed", "on_site"], ["done"]].map((statuses) => {
    const titles = sorted.filter(({ status }) => statuses.includes(status)).map(({ title }) => title);
    return [`${titles.length}`, ...(statuses[0] === "done" ? titles.toReversed() : titles).slice(0, 50)];
  });
  const shown = [...document.querySelectorAll(".columns > section")].map((column) =>
    [...column.querySelectorAll("h3 span, h4")].map((element) => element.textContent),
  );
  return { shown, expected };
}

const { values } = parseArgs({
  options: {
    "job-count": { type: "string", default: "200000" },
    "event-rate": { type: "string", default: "2000" },
    seconds: { type: "string", default: "20" },
  },
});
const [url, directory] = [await findUnusedUrl(), createTemporaryDirectory()];
const nodes = await TestNode.startCluster(3, `--allowed-origins=${url}`);
const flags = [`--port=${new URL(url).port}`, ...nodes.map((node) => `--node-url=${node.url}`), "--depot"];
flags.push(`--job-count=${values["job-count"]}`, `--event-rate=${values["event-rate"]}`);
const server = spawn(process.execPath, ["dist/server.js", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
const browser = await launchChromium(directory);
try {
  const [output] = await Promise.race([once(server.stdout, "data"), once(server, "exit")]);
  assert(String(output).includes(url), "the board's server has ended");
  const page = await browser.newPage();
  await page.setViewportSize({ width: 1600, height: 1000 });
  const measureLoad = async () => {
    const startTime = performance.now();
    await page.goto(url);
    await page.locator("[data-state=live]").waitFor({ timeout: 300_000 });
    return (performance.now() - startTime) / 1000;
  };
  const firstLoadSeconds = await measureLoad();
  const result = await page.evaluate(measurePage, 1000 * Number(values.seconds));
  const reloadSeconds = await measureLoad();
  const { shown, expected } = await page.evaluate(readColumns);
  assert.deepEqual(shown, expected);
  const report = { ...result, first_load_s: firstLoadSeconds, reload_s: reloadSeconds };
  console.log(JSON.stringify(report, (_, value) => (typeof value === "number" ? Number(value.toFixed(1)) : value)));
} finally {
  server.kill();
  await browser.close();
  await Promise.all(nodes.map((node) => node.destroy()));
  rmSync(directory, { recursive: true, force: true });
}
