import { readFileSync } from "node:fs";
import { expect, onTestFinished, test, vi } from "vitest";
import type { ServerMessage } from "../src/generated/lineal/v1/sync_pb.js";
import { sqliteFileStorage } from "../src/node.js";
import { FreshnessTracker } from "../src/transport/freshness.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { createTemporaryPath, openDevice, shareNode, startOwnNode, startProxy } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode("--allowed-origins=*");

test("the tracker follows spec/freshness.txt", () => {
  let [now, cursorSeq, requestNumber] = [{ unix: 0, monotonic: 0 }, 0, 0];
  let tracker = new FreshnessTracker(now, 0, 0);
  const receive = ($case: string, value: object) => tracker.receive(now, { body: { $case, value } } as ServerMessage);
  const commands: Record<string, (value: number, ...rest: number[]) => unknown> = {
    open(syncedAt) {
      [now, cursorSeq, requestNumber] = [{ unix: 100_000, monotonic: 0 }, 0, 0];
      tracker = new FreshnessTracker(now, syncedAt, 0);
    },
    wait: (durationMs) => (now = { unix: now.unix + durationMs, monotonic: now.monotonic + durationMs }),
    step: (stepMs) => (now = { ...now, unix: now.unix + stepMs }),
    attach: (ageMs) => tracker.attach(now.unix - ageMs),
    disconnect: () => tracker.disconnect(),
    cursor: (seq) => (cursorSeq = seq),
    request: () => (requestNumber = tracker.requestHead()),
    heartbeat: (nodeTimeMs, headSeq, heartbeatIntervalMs, headAgeMs) =>
      receive("heartbeat", { nodeTimeMs, headSeq, heartbeatIntervalMs, headAgeMs, isCurrent: true }),
    stale: (nodeTimeMs) => receive("heartbeat", { nodeTimeMs, headSeq: 0, heartbeatIntervalMs: 500, headAgeMs: 4000 }),
    frame: () => receive("frame", {}),
    clock: (nodeTimeMs) => receive("clock", { nodeTimeMs }),
    head: (seq) => receive("head", { seq }),
  };
  const lines = readFileSync(new URL("../../../spec/freshness.txt", import.meta.url), "utf8").split("\n");
  for (const [input = "", expected] of lines.map((line) => line.split(" => "))) {
    if (expected === undefined) continue;
    for (const [name = "", value, ...rest] of input.split(", ").map((command) => command.split(" ")))
      (commands[name] as (...values: number[]) => unknown)(Number(value), ...rest.map(Number));
    const requests = tracker.flush(now, cursorSeq);
    const { syncedAt, expiryTime, isLate } = tracker.getStatus(now);
    const headSeq = requestNumber > 0 ? tracker.getHead(requestNumber) : undefined;
    const output = [
      `synced=${syncedAt}`,
      expiryTime !== Infinity && `expiry=${expiryTime - now.unix}`,
      isLate && "late",
      headSeq !== undefined && `head=${headSeq}`,
      ...requests.map(({ $case }) => `send=${$case.replace("Request", "")}`),
    ];
    expect(output.filter(Boolean).join(" "), input).toBe(expected);
  }
});

test("waitUntilSynced covers the events that a dead connection has missed", async () => {
  const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
  const store = await openDevice(storeId, proxy.url);
  await store.waitUntilSynced();
  proxy.discardsDownstream = true;
  await getNode().seed(storeId, 100);
  await expect(store.waitUntilSynced({ signal: AbortSignal.timeout(200) })).rejects.toThrow("timeout");

  const [callTime, synced] = [Date.now(), store.waitUntilSynced()];
  proxy.heal();
  await synced;
  expect(store.getStatus()).toMatchObject({ seq: 100, state: "live" });
  expect(store.getStatus().syncedAt).toBeGreaterThanOrEqual(callTime);
});

test("the status follows a suspension and a step back of the clock at once", async () => {
  const store = await openDevice(createStoreId(), getNode().url);
  await store.waitUntilSynced();
  const { syncedAt = 0 } = store.getStatus();
  const readTime = Date.now;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => readTime() + 60_000);
  onTestFinished(() => clock.mockRestore());
  expect(store.getStatus()).toMatchObject({ state: "stale", syncedAt });
  await store.waitUntilSynced();
  expect(store.getStatus().state).toBe("live");

  clock.mockImplementation(() => readTime() - 3_600_000);
  expect(store.getStatus().state).toBe("live");
  expect(store.getStatus().syncedAt).toBeLessThanOrEqual(Date.now());
  expect(store.getStatus().syncedAt).toBeGreaterThan(Date.now() - 60_000);
});

test("a slow reducer's backlog shows in the state and the lag", async () => {
  const storeId = createStoreId();
  let durationMs = 100;
  const store = await openDevice(storeId, getNode().url, {
    reduce: () => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs),
  });
  await store.waitUntilSynced();
  let [eventCount, isLoading] = [0, true];
  const pushEvents = async () => {
    for (; isLoading; eventCount += 2) await getNode().seed(storeId, 2);
  };
  const loads = Array.from({ length: 8 }, pushEvents);
  for await (const { state, lag } of store.changes()) if (state === "catching_up" && lag > 0) break;
  [durationMs, isLoading] = [0, false];
  await Promise.all(loads);
  await store.waitUntilSynced();
  expect(store.getStatus().seq).toBe(eventCount);
});

test("syncedAt survives a restart", async () => {
  const [storeId, storage] = [createStoreId(), sqliteFileStorage(createTemporaryPath())];
  const store = await openDevice(storeId, getNode().url, { storage });
  expect(store.getStatus().syncedAt).toBeUndefined();
  await store.waitUntilSynced();
  const { syncedAt } = store.getStatus();
  await store.close();
  expect(syncedAt).toBeDefined();
  expect((await openDevice(storeId, undefined, { storage })).getStatus().syncedAt).toBe(syncedAt);
});

test("a recovery discards syncedAt together with the view", async () => {
  const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
  await getNode().seed(storeId, 1);
  const store = await openDevice(storeId, proxy.url, { storage: sqliteFileStorage(createTemporaryPath()) });
  await store.waitUntilSynced();
  proxy.targetUrl = (await startOwnNode()).url;
  proxy.heal();
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  store.goOffline();
  const syncedTimes = new Set<number | undefined>();
  store.subscribe(() => store.getStatus().recoveryCount > 0 && syncedTimes.add(store.getStatus().syncedAt));
  await store.recover();
  expect([...syncedTimes]).toEqual([undefined]);
});

describeBrowsers((fixture) => {
  test("waitUntilSynced in a tab without the connection covers acknowledged events, also if the owner closes", async () => {
    const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
    const [owner, other] = [await fixture.loadPage(), await fixture.loadPage()];
    for (const page of [owner, other]) await page.evaluate((list) => tab.open(...list), [storeId, proxy.url] as const);
    const waitForStatus = () =>
      other.evaluate(async () => {
        const callTime = Date.now();
        await tab.store.waitUntilSynced();
        const { seq, isOwner, syncedAt = 0 } = tab.store.getStatus();
        return { seq, isOwner, isRecent: syncedAt >= callTime };
      });
    expect(await waitForStatus()).toEqual({ seq: 0, isOwner: false, isRecent: true });
    for (const seq of [1, 2]) {
      proxy.discardsDownstream = true;
      await getNode().seed(storeId, 1);
      const status = waitForStatus();
      await other.evaluate(() => {});
      if (seq === 2) await owner.close();
      proxy.heal();
      expect(await status).toMatchObject({ seq, isOwner: seq === 2 });
    }
  });
});
