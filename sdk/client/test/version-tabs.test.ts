import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import type { TestPage } from "./support/browser.js";
import { blockPage, describeBrowsers } from "./support/browser-fixture.js";
import { readServerLog, shareNode, startProxy } from "./support/fixture.js";
import { createStoreId, LINEAL_PATH } from "./support/server.js";
import { countRows, refuseAdditions } from "./support/tab-state.js";

const getNode = shareNode("--allowed-origins=*");
const NEWER_VERSION = { state: "stopped", errorCode: "newer_version", isOwner: false };

const waitForSummary = (page: TestPage, expected: object) =>
  expect.poll(() => page.evaluate(() => versionedTab.getSummary()), { timeout: 60_000 }).toMatchObject(expected);
const waitForOwner = (page: TestPage, count: number) =>
  waitForSummary(page, { state: "live", isOwner: true, isViewOutdated: false, count });
const commitNote = () => versionedTab.store.commit({ type: "note", data: { index: 9 } }).then(({ id }) => id);

describeBrowsers(
  ({ loadPage }) => {
    async function openTab(storeId: string, version: number, failedSeq = -1): Promise<TestPage> {
      const page = await loadPage();
      await page.evaluate((parameters) => versionedTab.open(...parameters), [
        storeId,
        getNode().url,
        version,
        failedSeq,
      ] as const);
      return page;
    }

    /** Returns the owner of a new store with a ticket, which version 1 ignores, and two notes. */
    async function openOwner(version: number) {
      const storeId = createStoreId();
      await getNode().seed(storeId, 1, () => '{"number":1}', "ticket");
      const owner = await openTab(storeId, version);
      for (const noteCount of [1, 2]) {
        await getNode().seed(storeId, 1);
        await waitForOwner(owner, version === 1 ? noteCount : version * (noteCount + 1));
      }
      return { storeId, owner };
    }

    test("a newer tab takes over, and the older ones are told and lose no commit", async () => {
      const { storeId, owner } = await openOwner(1);
      const follower = await openTab(storeId, 1);
      await waitForSummary(follower, { count: 2 });
      const newer = await openTab(storeId, 2);
      const kinds = await newer.evaluate(async () => {
        const receipts = await versionedTab.store.commitAll([
          { type: "claim", data: { job: "1", by: "me" } },
          { type: "ticket", data: { number: 2 } },
        ]);
        return Promise.all(receipts.map(async (receipt) => (await receipt.wait()).kind));
      });
      expect(kinds).toEqual(["dropped", "confirmed"]);
      await waitForOwner(newer, 8);
      for (const page of [owner, follower]) await waitForSummary(page, { ...NEWER_VERSION, count: 2 });

      const id = await owner.evaluate(commitNote);
      await waitForSummary(owner, { count: 3 });
      await expect.poll(async () => (await readServerLog(storeId, getNode().url)).at(-1)?.id).toBe(id);
      await waitForSummary(await openTab(storeId, 2), { state: "live", isOwner: false, count: 10 });
      const listSeqs = () => Promise.all([owner, newer].map((page) => page.evaluate(() => versionedTab.confirmedSeqs)));
      await expect.poll(async () => (await listSeqs()).flat()).toEqual([1, 2, 3, 4, 5]);
    });

    test("an older tab that opens at a full quota during a rebuild keeps its view, and stops", async () => {
      const { storeId, owner } = await openOwner(1);
      await owner.evaluate(() => versionedTab.store.close());
      const proxy = await startProxy(getNode().url);
      proxy.discardsDownstream = true;
      const [newer, older] = [await loadPage(), await loadPage()];
      await newer.evaluate((parameters) => versionedTab.open(...parameters, 2, -1), [storeId, proxy.url] as const);
      await expect.poll(() => newer.evaluate(countRows, [storeId, "versions"] as const)).toBe(1);
      await refuseAdditions(older);
      await older.evaluate((parameters) => versionedTab.open(...parameters, 1, -1), [storeId, proxy.url] as const);
      proxy.heal();
      await waitForOwner(newer, 6);
      await waitForSummary(older, { ...NEWER_VERSION, isViewOutdated: false, count: 2 });
    });

    test("a hanging onConfirmed of the owner delays no other tab, and the next owner gets its events", async () => {
      const { storeId, owner } = await openOwner(1);
      const follower = await openTab(storeId, 1);
      await owner.evaluate(() => {
        versionedTab.isCallbackHanging = true;
      });
      await getNode().seed(storeId, 1);
      await waitForSummary(follower, { count: 3, isOwner: false });
      const kind = await follower.evaluate(async () => {
        const receipt = await versionedTab.store.commit({ type: "note", data: { index: 9 } });
        return (await receipt.wait()).kind;
      });
      expect(kind).toBe("confirmed");
      await owner.evaluate(() => versionedTab.store.close());
      await expect.poll(() => follower.evaluate(() => versionedTab.confirmedSeqs), { timeout: 60_000 }).toEqual([4, 5]);
    });

    test("a tab with a corrected reducer takes over from stopped ones", async () => {
      const storeId = createStoreId();
      await getNode().seed(storeId, 2);
      const stoppedTabs = [await openTab(storeId, 1, 1), await openTab(storeId, 1, 1)];
      for (const page of stoppedTabs) await waitForSummary(page, { state: "stopped", errorCode: "reducer" });
      await waitForOwner(await openTab(storeId, 1), 2);
      for (const page of stoppedTabs) await waitForSummary(page, { state: "live", count: 2 });
    });

    test("an older version downgrades the view only once no newer tab is open", async () => {
      const { storeId, owner } = await openOwner(2);
      await waitForSummary(await openTab(storeId, 1), { ...NEWER_VERSION, isViewOutdated: true });
      await waitForOwner(owner, 6);
      await owner.evaluate(() => versionedTab.store.close());
      await waitForOwner(await openTab(storeId, 1), 2);
    });

    test.each(["before", "after"])(
      "an older tab decides no commit that a newer one makes %s its suspension",
      async (time) => {
        const { storeId, owner } = await openOwner(2);
        // Version 2 drops this claim, and version 1 keeps it.
        const commitClaim = () =>
          versionedTab.store.commit({ type: "claim", data: { job: "1", by: "me" } }).then(() => true);
        if (time === "before") {
          await owner.evaluate(() => versionedTab.store.goOffline());
          await owner.evaluate(commitClaim);
        }
        const resumePage = await blockPage(owner, time === "before" ? async () => true : commitClaim);
        const older = await openTab(storeId, 1);
        if (time === "before") await waitForSummary(older, NEWER_VERSION);
        else await waitForOwner(older, 2);
        await resumePage();
        await owner.evaluate(() => versionedTab.store.goOnline());
        await owner.evaluate(() => versionedTab.store.waitUntilSynced());
        await waitForSummary(older, NEWER_VERSION);
        expect(await readServerLog(storeId, getNode().url)).toHaveLength(3);
      },
    );

    test("a stopped owner that is offline keeps the next owner offline", async () => {
      const storeId = createStoreId();
      await getNode().seed(storeId, 2);
      const stopped = await openTab(storeId, 1, 1);
      await waitForSummary(stopped, { state: "stopped" });
      await stopped.evaluate(() => versionedTab.store.goOffline());
      const corrected = await openTab(storeId, 1);
      await waitForSummary(corrected, { state: "offline", isOwner: true });
      await waitForSummary(stopped, { state: "offline" });
      await stopped.evaluate(() => versionedTab.store.goOnline());
      await waitForOwner(corrected, 2);
    });

    test("a tab keeps passedEvents when it becomes the owner", async () => {
      const storeId = createStoreId();
      await getNode().seed(storeId, 2);
      const pages = [await openTab(storeId, 1, 1), await openTab(storeId, 1, 1)];
      for (const page of pages) await waitForSummary(page, { state: "stopped" });
      execFileSync(LINEAL_PATH, ["admin", "mark-event", storeId, "1", "--yes", "--url", getNode().url]);
      for (const page of pages) await waitForSummary(page, { state: "live", count: 1 });
      const { isOwner } = await (pages[0] as TestPage).evaluate(() => versionedTab.getSummary());
      const [owner, follower] = (isOwner ? pages : pages.toReversed()) as [TestPage, TestPage];
      await owner.close();
      await waitForOwner(follower, 1);
      expect(await follower.evaluate(() => versionedTab.store.getStatus().passedEvents)).toMatchObject([{ seq: 1 }]);
    });

    test("a suspended older owner is told when it resumes, also after the newer tabs have closed", async () => {
      const { storeId, owner } = await openOwner(1);
      const resumePage = await blockPage(owner, commitNote);
      const newerTabs = [await openTab(storeId, 2), await openTab(storeId, 2)];
      for (const page of newerTabs) await waitForSummary(page, { state: "live", isViewOutdated: false, count: 6 });
      for (const page of newerTabs) await page.evaluate(() => versionedTab.store.close());
      await resumePage();
      await waitForSummary(owner, { ...NEWER_VERSION, count: 3 });
      expect(await readServerLog(storeId, getNode().url)).toHaveLength(3);
      await waitForOwner(await openTab(storeId, 2), 8);
    });
  },
  fileURLToPath(new URL("support/versions-page.ts", import.meta.url)),
);
