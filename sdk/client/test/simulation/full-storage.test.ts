// A recovery at a full quota, in virtual time.
import { expect, test } from "vitest";
import type { Store } from "../../src/index.js";
import { compileSdk, SimulatedBrowser } from "./browser.js";
import { Scheduler } from "./scheduler.js";
import { SimulatedServer, STORE_ID } from "./server.js";

const EVENT_COUNT = 20;
const TEXT_SIZE = 100_000;
const STEP_DURATION_MS = 30_000;
/** Exceeds the SDK's reserve. */
const QUOTA_DEFICIT = 2 << 20;

test("an offline reload at a full quota discards no event that a restore has lost", async () => {
  const scheduler = new Scheduler(1);
  const browser = new SimulatedBrowser(scheduler, await compileSdk());
  const server = new SimulatedServer(scheduler);
  const runStep = async <Result>(step: Promise<Result>): Promise<Result> => {
    await Promise.allSettled([step, scheduler.runTasks(STEP_DURATION_MS)]);
    return step;
  };
  const openTab = async (startOffline: boolean) => {
    const { process, sdk } = browser.openTab();
    const options = { storeId: STORE_ID, storage: sdk.indexedDbStorage("device"), startOffline, reduce: () => {} };
    const store = await runStep(sdk.openStore({ ...options, server: server.createAccess(process) }));
    return { process, store };
  };
  const commitEvent = (store: Store) => runStep(store.commit({ type: "note", data: "x".repeat(TEXT_SIZE) }));

  const first = await openTab(false);
  for (let index = 0; index < EVENT_COUNT; index++) await commitEvent(first.store);
  expect(server.log.length).toBe(EVENT_COUNT);
  browser.indexedDb.quotaSize = browser.indexedDb.measureUsage() - QUOTA_DEFICIT;
  server.restoreBackup(0);
  await scheduler.runTasks(STEP_DURATION_MS);
  expect(first.store.getStatus().lastError?.code).toBe("history_mismatch");
  await expect(runStep(first.store.recover())).rejects.toThrow("quota");

  browser.killTab(first.process);
  const { store } = await openTab(true);
  await expect(commitEvent(store)).rejects.toThrow("quota");

  browser.indexedDb.quotaSize = Infinity;
  store.goOnline();
  await scheduler.runTasks(STEP_DURATION_MS);
  await runStep(store.recover());
  const { unrecoverableCount } = store.getStatus();
  expect({ logLength: server.log.length, unrecoverableCount }).toEqual({
    logLength: EVENT_COUNT,
    unrecoverableCount: 0,
  });
});
