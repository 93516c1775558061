// After random conflicts and rebases, each device has the state of LiveStore alone after it has applied the log.
import { rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { EventSequenceNumber } from "@livestore/common/schema";
import { FastCheck } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { FAILED_PREFIX, getOriginalName } from "../src/event-names.js";
import { runMaterializer, runTrial } from "../src/trials.js";
import { createStoreId } from "./support/device.js";
import { OFFLINE_URL, openRouteDevice, type RouteDevice, readLog } from "./support/route-device.js";
import { type Args, EVENT_NAMES, type EventName } from "./support/routes.js";

const SEEDS = Array.from({ length: Number(process.env.LINEAL_SEED_COUNT ?? 2) }, (_, index) => index + 1);
const ROUND_COUNT = 3;
const BURST_EVENT_COUNT = 15;

let node: TestNode;
const directory = createTemporaryDirectory();
beforeAll(async () => {
  // The hash check of LiveStore's development build runs materializers on the wrong state.
  vi.stubEnv("NODE_ENV", "production");
  node = await TestNode.start();
});
afterAll(async () => {
  await node?.destroy();
  rmSync(directory, { recursive: true, force: true });
});

/** A commit that fails would shut the store down. */
function canCommit({ database, store }: RouteDevice, name: string, args: Args): boolean {
  const { ROOT } = EventSequenceNumber.Client;
  const event = { name, args, seqNum: ROOT, parentSeqNum: ROOT, clientId: "", sessionId: "" };
  return !runTrial(database, () => runMaterializer(database, store.schema, event));
}

test.each(SEEDS)("the state after random rebases equals a replay of the log, seed=%i", async (seed) => {
  const [storeId, { url }] = [createStoreId(), node];
  const position = FastCheck.integer({ min: 1, max: 4 });
  const step = FastCheck.record({
    name: FastCheck.constantFrom(...EVENT_NAMES, "stopAdded", "stopsSwapped", "stopsSwapped", "draftAdded"),
    id: FastCheck.constantFrom("p", "q", "r", "s"),
    first: position,
    second: position,
  });
  const steps = FastCheck.sample(step, { seed, numRuns: 5 * ROUND_COUNT * BURST_EVENT_COUNT, unbiased: true });
  const tagsByClientId = new Map(["a", "b", "c"].map((clientId) => [clientId, [] as string[]]));
  const commitBurst = async (device: RouteDevice) => {
    const tags = tagsByClientId.get(device.store.clientId) as string[];
    for (const { name, ...values } of steps.splice(0, BURST_EVENT_COUNT)) {
      const args = { ...values, tag: `${device.store.clientId}${tags.length}` };
      if (!canCommit(device, name, args)) continue;
      device.commit(name as EventName, args);
      if (name !== "draftAdded") tags.push(args.tag);
      // Some commits are still in the session when a page arrives.
      if (values.second > 2) await sleep(values.first);
    }
  };
  const openOnDisk = (clientId: string, url: string) =>
    openRouteDevice(storeId, { clientId, url, directory: join(directory, clientId) });
  const reopenAll = async (url: string) => {
    for (const device of devices) await device.close();
    devices = [await openOnDisk("a", url), await openOnDisk("b", url)];
  };
  const waitForLog = async () => {
    const eventCount = [...tagsByClientId.values()].flat().length;
    for (const device of [...devices, worker]) await device.waitForHead(eventCount);
  };

  const worker = await openRouteDevice(storeId, { clientId: "c", url, usesWorker: true });
  let devices: RouteDevice[] = [];
  for (let round = 0; round < ROUND_COUNT; round++) {
    await reopenAll(OFFLINE_URL);
    for (const device of devices) await commitBurst(device);
    await reopenAll(url);
    await Promise.all([...devices, worker].map(commitBurst));
    await waitForLog();
  }

  const log = await readLog(storeId, url);
  for (const [clientId, tags] of tagsByClientId) {
    expect(log.filter((event) => event.clientId === clientId).map(({ args }) => args.tag)).toEqual(tags);
  }
  expect(log.some(({ name }) => name.startsWith(FAILED_PREFIX))).toBe(true);
  const replay = await openRouteDevice(createStoreId(), {});
  for (const { name, args } of log) {
    const isApplicable = canCommit(replay, getOriginalName(name), args);
    expect(name.startsWith(FAILED_PREFIX), `${name} ${args.tag}`).toBe(!isApplicable);
    if (isApplicable) replay.commit(name as EventName, args);
  }
  for (const device of [...devices, worker]) expect(device.readState()).toEqual(replay.readState());
  // A new session copies the leader's state.
  await reopenAll(OFFLINE_URL);
  for (const device of devices) expect(device.readState()).toEqual(replay.readState());
  await replay.waitUntilStored();
});
