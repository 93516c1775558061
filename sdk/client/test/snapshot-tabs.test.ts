import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import type { TestPage } from "./support/browser.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { shareNode, startProxy } from "./support/fixture.js";
import { limitQuota } from "./support/quota.js";
import { createStoreId } from "./support/server.js";
import { publishSnapshot, seedNotes } from "./support/snapshots.js";
import { refuseAdditions } from "./support/tab-state.js";

const getNode = shareNode("--allowed-origins=*");
const PAGE_PATH = fileURLToPath(new URL("support/versions-page.ts", import.meta.url));
/** Reaches the default of minSnapshotBacklog. */
const EVENT_COUNT = 10_000;
const SKIPPED_EVENT_COUNT = 900;

/** Leaves a storage of version 1, and a later snapshot of version 2. */
async function prepareUpgrade(
  loadPage: () => Promise<TestPage>,
  onSynced?: (page: TestPage, storeId: string) => Promise<void>,
) {
  const [node, storeId] = [getNode(), createStoreId()];
  const proxy = await startProxy(node.url);
  const openTab = async (version: number, failedSeq: number) => {
    const page = await loadPage();
    const parameters = [storeId, proxy.url, version, failedSeq] as const;
    await page.evaluate((list) => versionedTab.open(...list), parameters);
    return page;
  };
  await node.seed(storeId, EVENT_COUNT, () => '{"index":0}');
  const old = await openTab(1, -1);
  await old.evaluate(() => versionedTab.store.waitUntilSynced());
  await onSynced?.(old, storeId);
  await old.evaluate(() => versionedTab.store.close());
  await seedNotes(node, storeId, SKIPPED_EVENT_COUNT);
  await publishSnapshot(node.url, storeId, { reducerVersion: 2 });
  return { proxy, openTab };
}

describeBrowsers((fixture) => {
  test("all tabs switch to a snapshot at once, and onConfirmed gets the skipped events", async () => {
    const { proxy, openTab } = await prepareUpgrade(fixture.loadPage);
    proxy.discardsDownstream = true;
    // This reducer fails on the first event, so only the snapshot can rebuild the view.
    const tabs = [await openTab(2, 1), await openTab(2, 1)];
    proxy.heal();
    const headSeq = EVENT_COUNT + SKIPPED_EVENT_COUNT;
    for (const page of tabs) {
      await page.evaluate(() => versionedTab.store.waitUntilSynced());
      expect(await page.evaluate(() => [...versionedTab.observedViews].slice(-2))).toEqual([
        `seq ${EVENT_COUNT}, count ${EVENT_COUNT}, 1 notes`,
        `seq ${headSeq}, count ${2 * headSeq}, 300 notes`,
      ]);
    }
    await expect
      .poll(() => tabs[0]?.evaluate(() => versionedTab.confirmedSeqs))
      .toEqual(Array.from({ length: SKIPPED_EVENT_COUNT }, (_, index) => EVENT_COUNT + 1 + index));
  });

  test("a device keeps the events that it uploaded at a full quota, although a snapshot includes them", async () => {
    const { openTab } = await prepareUpgrade(fixture.loadPage, async (page) => {
      await page.evaluate(async () => {
        versionedTab.store.goOffline();
        await versionedTab.store.commitAtomic([1, 2].map((index) => ({ type: "note", data: { index } })));
      });
      await refuseAdditions(page);
      await page.evaluate(() => versionedTab.store.goOnline());
      await page.evaluate(() => versionedTab.store.waitUntilSynced());
    });
    const page = await openTab(2, 1);
    await page.evaluate(() => versionedTab.store.waitUntilSynced());
    await page.evaluate(() => versionedTab.store.close());
    const { events } = await page.evaluate(() => versionedTab.readOwnLog());
    expect(events).toMatchObject([1, 2].map((index) => ({ data: { index }, groupId: events[0]?.id })));
  });

  test.skipIf(fixture.browserName === "webkit")("parts that exceed the quota are held in memory", async () => {
    const { openTab } = await prepareUpgrade(await limitQuota(fixture, PAGE_PATH, 1 << 20));
    const page = await openTab(2, 1);
    await expect
      .poll(() => page.evaluate(() => versionedTab.getSummary()))
      .toMatchObject({ state: "live", errorCode: "storage", count: 2 * (EVENT_COUNT + SKIPPED_EVENT_COUNT) });
  });
}, PAGE_PATH);
