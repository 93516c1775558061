// Measures the SDK on the Hermes VM at HERMES_PATH, in the simulated phone of the tests, on the events of
// workloads/depot.json: a catch-up, following the depot, a restart, and a first sync from a snapshot.
//
//   HERMES_PATH=… npm run bench -- [--event-count 300000] [--seconds 20] [--reducer jobs]
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { createCluster, memoryStorage, openStore } from "@lineal/client";
import { REDUCERS } from "../../../sdk/client/bench/device";
import { createTemporaryDirectory, REPOSITORY_DIRECTORY, TestNode } from "../../../sdk/client/test/support/server";
import { publishSnapshot } from "../../../sdk/client/test/support/snapshots";
import { buildPhoneBundle, Phone } from "../test/phone/phone";

const { values } = parseArgs({
  options: {
    "event-count": { type: "string", default: "300000" },
    seconds: { type: "string", default: "20" },
    reducer: { type: "string", default: "jobs" },
    /** Uses the bundle of the last run. */
    "skip-build": { type: "boolean", default: false },
  },
});
const [eventCount, reducer] = [Number(values["event-count"]), values.reducer as keyof typeof REDUCERS];
assert(process.env.HERMES_PATH, "HERMES_PATH is not set");
assert(reducer in REDUCERS, `--reducer must be one of ${Object.keys(REDUCERS)}`);

/** Includes the garbage collector's thread, and the simulation of the native calls. */
function readCpuMs({ engine: { pid } }: Phone): number {
  const readThread = (id: string) => Number.parseInt(readFileSync(`/proc/${pid}/task/${id}/schedstat`, "utf8"), 10);
  return readdirSync(`/proc/${pid}/task`).reduce((sum, id) => sum + readThread(id) / 1e6, 0);
}

async function measurePhase(name: string, phone: Phone, run: () => Promise<unknown>): Promise<void> {
  const readSeq = async () => (await phone.run("getStatus").catch(() => undefined))?.seq ?? 0;
  await phone.run("takeTaskTimes");
  const [startSeq, startCpuMs, startTime] = [await readSeq(), readCpuMs(phone), performance.now()];
  await run();
  const [durationMs, cpuMs] = [performance.now() - startTime, readCpuMs(phone) - startCpuMs];
  const { longestMs, totalMs } = await phone.run("takeTaskTimes");
  const report = {
    phase: name,
    seconds: durationMs / 1000,
    events_per_s: (1000 * ((await readSeq()) - startSeq)) / durationMs,
    cpu_percent: (100 * cpuMs) / durationMs,
    task_percent: (100 * totalMs) / durationMs,
    longest_task_ms: longestMs,
  };
  console.log(JSON.stringify(report, (_, value) => (typeof value === "number" ? Number(value.toFixed(1)) : value)));
}

if (!values["skip-build"]) await buildPhoneBundle();
const [node, directory, phones] = [await TestNode.start(), createTemporaryDirectory(), [] as Phone[]];
const { url } = node;
const flags = [
  `--urls=${url}`,
  `--preload-events=${eventCount}`,
  "--duration=1h",
  "--conflict-scope=keys",
  "--sdk-share=0",
];
const harness = spawn("bin/lineal-harness", ["run", "workloads/depot.json", ...flags], {
  cwd: REPOSITORY_DIRECTORY,
  stdio: "ignore",
});
const startPhone = (path = mkdtempSync(join(directory, "phone-"))) => {
  phones.push(new Phone({ directory: path }));
  return phones.at(-1) as Phone;
};
try {
  let storeId: string | undefined;
  for (; !storeId; await sleep(200)) {
    assert.equal(harness.exitCode, null, "lineal-harness has ended");
    for await (const { stores } of createCluster({ urls: [url] }).listStores())
      storeId ??= stores.find(({ headSeq }) => headSeq > eventCount)?.storeId;
  }
  const [phone, options] = [startPhone(directory), { storeId, url, reducer }];
  await measurePhase("catch-up", phone, () => phone.run("open", options).then(() => phone.run("waitUntilSynced")));
  await measurePhase("live", phone, () => sleep(1000 * Number(values.seconds)));
  harness.kill("SIGKILL");
  await phone.run("close");
  const restarted = startPhone(directory);
  await measurePhase("restart", restarted, () => restarted.run("open", options));

  const reduce = REDUCERS[reducer] as never;
  await publishSnapshot(url, storeId, { reduce });
  const fresh = startPhone();
  await measurePhase("snapshot", fresh, async () => {
    await fresh.run("open", { ...options, isViewShared: true });
    await fresh.run("syncInBackground", 600_000);
  });
  const reference = await openStore({ storeId, storage: memoryStorage(), server: { urls: [url] }, reduce });
  await reference.waitUntilSynced();
  const expected = reference.queryConfirmed((view, cursor) => ({ entries: view.scan(""), cursor }));
  await reference.close();
  for (const device of [restarted, fresh]) {
    await device.run("waitUntilSynced");
    assert.deepEqual(await device.run("scanConfirmed"), expected);
  }
  assert.deepEqual(
    phones.flatMap(({ errors }) => errors),
    [],
  );
} finally {
  harness.kill("SIGKILL");
  for (const phone of phones) phone.kill();
  await node.destroy();
  rmSync(directory, { recursive: true, force: true });
}
