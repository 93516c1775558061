import { expect, test } from "vitest";
import { describeBrowsers, type TestPage } from "./support/browser-fixture.js";
import { readServerLog, shareNode } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";
import { refuseAdditions, syncStore } from "./support/tab-state.js";

const [getOldNode, getNewNode] = [shareNode("--allowed-origins=*"), shareNode("--allowed-origins=*")];
const MISMATCH = { state: "stopped", code: "history_mismatch" };

describeBrowsers(({ loadPage }) => {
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

  const openNewerStore = (page: TestPage, storeId: string, url: string) =>
    page.evaluate((parameters) => tab.open(...parameters, false, { reducerVersion: 2 }), [storeId, url] as const);

  test.each(["open", "closed"])("an outdated tab recovers the commit of a newer tab that is %s", async (state) => {
    const [storeId, older, newer, { url }] = [createStoreId(), await loadPage(), await loadPage(), getNewNode()];
    await openStore(older, storeId, getOldNode().url);
    const ids = await commitNote(older);
    await older.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await openStore(older, storeId, url);
    await expect.poll(() => getState(older)).toEqual(MISMATCH);
    await openNewerStore(newer, storeId, url);
    for (const page of [newer, older]) ids.push(...(await commitNote(page)));
    if (state === "open") {
      // The older reducer must not decide the newer tab's commit.
      await expect(recoverStore(older)).rejects.toThrow("with reducerVersion 2");
      expect(await readServerLog(storeId, url)).toEqual([]);
      await newer.evaluate((url) => tab.recover(url, undefined, 2), url);
      await syncStore(newer);
    } else {
      await newer.evaluate(() => tab.store.close());
      await recoverStore(older);
    }
    expect((await readServerLog(storeId, url)).map(({ id }) => id)).toEqual(ids);
  });

  test("an older owner of the recovered storage stops before it replays a newer tab's late commit", async () => {
    const [storeId, owner, older, newer] = [createStoreId(), await loadPage(), await loadPage(), await loadPage()];
    for (const page of [owner, older]) await openStore(page, storeId, getOldNode().url);
    await recoverStore(owner);
    await openNewerStore(newer, storeId, getOldNode().url);
    for (const page of [newer, older]) await commitNote(page);
    await expect(recoverStore(older)).rejects.toThrow("with reducerVersion 2");
    await commitNote(owner);
    expect(await getState(owner)).toEqual({ state: "stopped", code: "newer_version" });
    expect(await readServerLog(storeId, getNewNode().url)).toEqual([]);
    await newer.evaluate((url) => tab.recover(url, undefined, 2), getNewNode().url);
    await syncStore(newer);
    expect(await readServerLog(storeId, getNewNode().url)).toHaveLength(3);
  });

  test.each([false, true])(
    "an outdated tab's snapshot has the outcomes of a newer owner, after a full quota: %s",
    async (isQuotaFull) => {
      const [storeId, older, newer] = [createStoreId(), await loadPage(), await loadPage()];
      await older.evaluate((parameters) => tab.open(...parameters), [storeId, getOldNode().url, true] as const);
      const ids = await commitNote(older);
      const freeSpace = isQuotaFull ? await refuseAdditions(older) : undefined;
      await syncStore(older);
      await openNewerStore(newer, storeId, getOldNode().url);
      const commitClaim = (by: string) => tab.commitEach([{ type: "claim", data: { job: "1", by } }]);
      ids.push(...(await newer.evaluate(commitClaim, "ann")));
      await syncStore(newer);
      await freeSpace?.();
      await older.evaluate(commitClaim, "bob");
      ids.push(...(await commitNote(older)));
      await expect.poll(() => newer.evaluate(() => tab.store.getStatus().seq)).toBe(3);
      await newer.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
      await older.evaluate(() => tab.store.close());
      expect(await older.evaluate(() => tab.store.getRecoverySnapshot())).toMatchObject({
        pending: ids.map((id) => ({ id })),
        recovery: { confirmedCount: 3, drops: [] },
      });
      await recoverStore(older);
      expect((await readServerLog(storeId, getNewNode().url)).map(({ id }) => id)).toEqual(ids);
    },
  );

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
