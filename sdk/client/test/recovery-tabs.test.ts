import { expect, test } from "vitest";
import { describeBrowsers, type TestPage } from "./support/browser-fixture.js";
import { readServerLog, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { addPadding, limitQuota } from "./support/quota.js";
import { createStoreId } from "./support/server.js";
import { countRows, refuseAdditions, syncStore } from "./support/tab-state.js";

const [getOldNode, getNewNode] = [shareNode("--allowed-origins=*"), shareNode("--allowed-origins=*")];
const MISMATCH = { state: "stopped", code: "history_mismatch" };

describeBrowsers((fixture) => {
  const { browserName, loadPage } = fixture;
  const openStore = (page: TestPage, storeId: string, url: string) =>
    page.evaluate((parameters) => tab.open(...parameters), [storeId, url] as const);
  const commitNote = (page: TestPage) => page.evaluate((events) => tab.commitEach(events), createNotes(1));
  const getState = (page: TestPage) =>
    page.evaluate(() => ({ state: tab.store.getStatus().state, code: tab.store.getStatus().lastError?.code }));
  const recoverStore = (page: TestPage) =>
    page.evaluate(async (url) => {
      await tab.recover(url);
      await tab.store.waitUntilSynced();
    }, getNewNode().url);

  test("each tab adds its late commits once, and the old storage stays stopped on the reproduced history", async () => {
    const [storeId, first, second] = [createStoreId(), await loadPage(), await loadPage()];
    await openStore(first, storeId, getOldNode().url);
    const ids = await commitNote(first);
    await first.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await openStore(first, storeId, getNewNode().url);
    await expect.poll(() => getState(first)).toEqual(MISMATCH);
    await recoverStore(first);

    for (const page of [second, first]) {
      await page.reload();
      await openStore(page, storeId, getNewNode().url);
      expect(await getState(page)).toEqual(MISMATCH);
      ids.push(...(await commitNote(page)));
      await recoverStore(page);
    }
    expect((await readServerLog(storeId, getNewNode().url)).map(({ id }) => id)).toEqual(ids);
  });

  test("a newer tab adds the commit that an outdated tab's snapshot lacks", async () => {
    const [storeId, older, newer, { url }] = [createStoreId(), await loadPage(), await loadPage(), getNewNode()];
    await openStore(older, storeId, getOldNode().url);
    const ids = await commitNote(older);
    await older.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await openStore(older, storeId, url);
    await expect.poll(() => getState(older)).toEqual(MISMATCH);
    await newer.evaluate((parameters) => tab.open(...parameters, false, { reducerVersion: 2 }), [
      storeId,
      url,
    ] as const);
    for (const page of [newer, older]) ids.push(...(await commitNote(page)));
    await recoverStore(older);
    await newer.evaluate((url) => tab.recover(url, undefined, 2), url);
    await syncStore(newer);
    expect((await readServerLog(storeId, url)).map(({ id }) => id).toSorted()).toEqual(ids.toSorted());
  });

  test("only the owner begins a recovery in a storage of an earlier release", async () => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await openStore(page, storeId, getOldNode().url);
    await recoverStore(page);
    await page.evaluate(async (name) => {
      const { storeId, clientId } = tab.store;
      await tab.store.close();
      const request = indexedDB.open(name);
      await new Promise((resolve) => (request.onsuccess = resolve));
      const transaction = request.result.transaction(["device", "recovery"], "readwrite");
      transaction.objectStore("device").put({ key: 1, value: JSON.stringify({ storeId, clientId }) });
      transaction.objectStore("recovery").clear();
      await new Promise((resolve) => (transaction.oncomplete = resolve));
      // This is the lock of an owner without the snapshot. It lasts until the reload.
      await new Promise((resolve) => navigator.locks.request(`lineal:${name}`, () => new Promise(() => resolve(0))));
    }, `${storeId}.recovered`);
    await openStore(page, storeId, getOldNode().url);
    await commitNote(page);
    await expect(recoverStore(page)).rejects.toThrow("close its other tabs");

    await page.reload();
    await page.evaluate((name) => navigator.locks.request(`lineal:${name}`, () => {}), `${storeId}.recovered`);
    await openStore(page, storeId, getOldNode().url);
    await recoverStore(page);
    expect(await readServerLog(storeId, getNewNode().url)).toHaveLength(1);
  });

  test.each(["close", "commit"])("after a mismatch at a full quota, a %s keeps the uploaded events", async (step) => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url, true] as const);
    await commitNote(page);
    const freeSpace = await refuseAdditions(page);
    await syncStore(page);
    await page.evaluate(
      ([oldHost, newHost]) => {
        tab.store.goOffline();
        globalThis.WebSocket = class extends WebSocket {
          constructor(url: string | URL, protocols?: string | string[]) {
            super(String(url).replace(oldHost, newHost), protocols);
          }
        };
        tab.store.goOnline();
      },
      [new URL(getOldNode().url).host, new URL(getNewNode().url).host] as const,
    );
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    await expect.poll(() => page.evaluate(() => tab.store.getStatus().isOwner)).toBe(false);
    await freeSpace();
    await (step === "close" ? page.evaluate(() => tab.store.close()) : commitNote(page));
    expect(await page.evaluate(() => tab.store.query((view) => view.get("count")))).toBe(step === "close" ? 1 : 2);
    await recoverStore(page);
    // A full quota discards own events after a second.
    const unrecoverableCount = await page.evaluate(() => tab.store.getStatus().unrecoverableCount);
    expect(await readServerLog(storeId, getNewNode().url)).toHaveLength(
      (step === "close" ? 1 : 2) - unrecoverableCount,
    );

    await page.reload();
    await openStore(page, storeId, getNewNode().url);
    expect(await getState(page)).toEqual(MISMATCH);
  });

  /** Reloads page without a last checkpoint, and recovers on a node that lacks the uploaded events. */
  async function countLostEventsAfterReload(page: TestPage, storeId: string): Promise<number> {
    await expect.poll(() => page.evaluate(countRows, [storeId, "pending"] as const)).toBe(0);
    await page.reload();
    await openStore(page, storeId, getNewNode().url);
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    await recoverStore(page);
    return page.evaluate(() => tab.store.getStatus().unrecoverableCount);
  }

  test.each([1, 4])(
    "a recovery counts the events of %d uploads at a full quota, each before a reload",
    async (uploadCount) => {
      const [storeId, page] = [createStoreId(), await loadPage()];
      for (let index = 0; index < uploadCount; index++) {
        await page.reload();
        await page.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url, true] as const);
        await page.evaluate(() => tab.commitRandomNotes(3, 0));
        await refuseAdditions(page);
        await syncStore(page);
        await page.evaluate(() => tab.store.close());
      }
      expect(await countLostEventsAfterReload(page, storeId)).toBe(3 * uploadCount);
    },
  );

  test.skipIf(browserName === "webkit")(
    "a reload notices the loss of events that were uploaded at the browser's quota",
    async () => {
      const [storeId, page] = [createStoreId(), await (await limitQuota(fixture))()];
      // The deletion of the pending rows frees less space than the checkpoint needs for these events.
      const other = await loadPage();
      await openStore(other, storeId, getOldNode().url);
      await other.evaluate(() => tab.commitRandomNotes(1, 900_000));
      await syncStore(other);
      await page.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url, true] as const);
      await page.evaluate(() => tab.commitRandomNotes(4, 0));
      await page.evaluate(addPadding, "other");
      await syncStore(page);
      await expect.poll(() => page.evaluate(countRows, [storeId, "pending"] as const)).toBe(0);
      await page.reload();
      await openStore(page, storeId, getNewNode().url);
      await expect.poll(() => getState(page)).toEqual(MISMATCH);
      const discarded = await page.evaluate(() => tab.store.getRecoverySnapshot().recovery?.history.discarded);
      expect(discarded).toMatchObject({ eventCount: 4 });
    },
  );

  test("the snapshot of a closed store does not create its deleted database again", async () => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await openStore(page, storeId, getOldNode().url);
    await commitNote(page);
    await page.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await openStore(page, storeId, getNewNode().url);
    await expect.poll(() => getState(page)).toEqual(MISMATCH);
    await page.evaluate(async (url) => {
      const { storeId } = tab.store;
      await tab.store.close();
      await new Promise((resolve) => (indexedDB.deleteDatabase(storeId).onsuccess = resolve));
      await tab.recover(url, storeId);
      await tab.store.waitUntilSynced();
    }, getNewNode().url);
    expect(await readServerLog(storeId, getNewNode().url)).toHaveLength(1);
  });
});
