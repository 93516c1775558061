import { describe, expect, test } from "vitest";
import type { TestPage } from "./support/browser.js";
import { blockPage, describeBrowsers } from "./support/browser-fixture.js";
import { readServerLog, shareNode, startProxy } from "./support/fixture.js";
import { createNotes } from "./support/jobs.js";
import { addPadding, deleteDatabase, downgradeDatabase, limitQuota } from "./support/quota.js";
import { createStoreId } from "./support/server.js";
import { countRows, getState, refuseAdditions, syncStore } from "./support/tab-state.js";

const getNode = shareNode("--allowed-origins=*");
const QUOTA_MESSAGE = expect.stringContaining("storage quota");

async function openStore(page: TestPage, storeId: string, startOffline = true): Promise<TestPage> {
  await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNode().url, startOffline] as const);
  return page;
}

async function reopenStore(page: TestPage, storeId: string): Promise<void> {
  await page.reload();
  await openStore(page, storeId);
}

/** Commits until not even a small event fits, and returns the IDs. */
async function fillQuota(page: TestPage): Promise<string[]> {
  const { ids, errors } = await page.evaluate(async () => {
    const [ids, errors]: [string[], string[]] = [[], []];
    for (const size of [500_000, 20_000, 1000, 0]) {
      try {
        for (;;) ids.push(...(await tab.commitRandomNotes(1, size)));
      } catch (error) {
        errors.push(`${(error as { code: string }).code}: ${error}`);
      }
    }
    return { ids, errors };
  });
  expect(errors).toEqual(Array(4).fill(expect.stringMatching(/^storage: .*storage quota/)));
  expect(ids.length).toBeGreaterThan(0);
  return ids;
}

describeBrowsers((fixture) => {
  const { browserName, loadPage } = fixture;

  /** Returns a blocked owner with 3 confirmed events, whose first action after resumePage is to store them. */
  async function blockOwner(storeId: string) {
    const page = await loadPage();
    await page.evaluate(() => {
      // No timer fires, so the checkpoint stays unsaved.
      globalThis.setTimeout = (() => 1) as unknown as typeof setTimeout;
    });
    const proxy = await startProxy(getNode().url);
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, proxy.url] as const);
    await syncStore(page);
    await page.evaluate((events) => tab.commitEach(events), createNotes(3));
    await syncStore(page);
    const resumePage = await blockPage(page, () => tab.store.goOffline());
    // A later sync would repair the view.
    proxy.close();
    return { page, resumePage };
  }

  test("a blocked owner that resumes with a checkpoint applies no event twice", async () => {
    const storeId = createStoreId();
    const stale = await blockOwner(storeId);
    const active = await openStore(await loadPage(), storeId, false);
    await active.evaluate((events) => tab.commitEach(events), createNotes(3, 3));
    await syncStore(active);
    await active.evaluate(() => tab.store.close());
    await stale.resumePage();
    const expected = { seq: 6, eventCount: 6, pendingCount: 0, error: expect.not.stringContaining("storage") };
    await expect.poll(() => getState(stale.page)).toMatchObject(expected);
    await reopenStore(active, storeId);
    expect(await getState(active)).toMatchObject(expected);
  });

  test("a tab takes over without space for its term, and the former owner stores no checkpoint", async () => {
    const storeId = createStoreId();
    const stale = await blockOwner(storeId);
    const active = await loadPage();
    const freeSpace = await refuseAdditions(active);
    await getNode().seed(storeId, 2);
    await syncStore(await openStore(active, storeId, false));
    await expect.poll(() => getState(active)).toMatchObject({ seq: 5, isOwner: true, error: QUOTA_MESSAGE });
    await stale.resumePage();
    await stale.page.evaluate(() => tab.store.close());
    const observer = await openStore(stale.page, storeId);
    expect((await getState(observer)).seq, "the stored cursor").toBeLessThan(3);
    await observer.evaluate(() => tab.store.close());

    await freeSpace();
    await expect.poll(() => active.evaluate(() => tab.commitRandomNotes(1, 0))).toHaveLength(1);
    await syncStore(active);
    await active.evaluate(() => tab.store.close());
    await reopenStore(active, storeId);
    expect(await getState(active)).toMatchObject({ seq: 6, eventCount: 6, pendingCount: 0 });
  });

  test("a transaction that the browser aborts for inactivity is repeated", async () => {
    const storeId = createStoreId();
    const page = await openStore(await loadPage(), storeId);
    await page.evaluate(() => {
      // Chromium does this after 60 s to a tab that is stopped before its call of commit.
      const { commit } = IDBTransaction.prototype;
      IDBTransaction.prototype.commit = function () {
        if (this.mode === "readonly") return commit.call(this);
        IDBTransaction.prototype.commit = commit;
        Object.defineProperty(this, "error", { value: new DOMException("", "TimeoutError") }).abort();
      };
      return tab.commitRandomNotes(1, 0);
    });
    await reopenStore(page, storeId);
    expect(await getState(page)).toMatchObject({ pendingCount: 1 });
  });

  test("a commitAll stores no event if the write of one row fails", async () => {
    const storeId = createStoreId();
    const page = await openStore(await loadPage(), storeId);
    const committing = page.evaluate(() => {
      const { add } = IDBObjectStore.prototype;
      let rowCount = 0;
      IDBObjectStore.prototype.add = function (row, ...key) {
        // The first row has this key.
        return add.call(this, this.name === "pending" && ++rowCount === 4 ? { key: 1 } : row, ...key);
      };
      return tab.commitRandomNotes(8, 50_000);
    });
    await expect(committing).rejects.toThrow(/local storage of store .* failed/);
    await reopenStore(page, storeId);
    expect(await getState(page)).toMatchObject({ pendingCount: 0 });
  });

  test("a store with 256 MiB of pending events opens again", async () => {
    const storeId = createStoreId();
    const page = await openStore(await loadPage(), storeId);
    for (let round = 0; round < 8; round++) await page.evaluate(() => tab.commitRandomNotes(670, 50_000));
    await reopenStore(page, storeId);
    expect(await getState(page)).toMatchObject({ pendingCount: 5360, eventCount: 5360 });
  });

  test("a store opens while the previous one closes, as under React's StrictMode", async () => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await page.evaluate(
      async (parameters) => {
        const closed = tab.open(...parameters).then(() => tab.store.close());
        await tab.open(...parameters);
        await Promise.all([closed, tab.commitRandomNotes(1, 0), tab.store.close(), tab.open(...parameters)]);
      },
      [storeId, getNode().url] as const,
    );
    await expect.poll(() => getState(page)).toMatchObject({ seq: 1, eventCount: 1, isOwner: true, error: "" });
  });

  test("an open fails while a tab of an earlier release has the database open, and succeeds after its close", async () => {
    const [storeId, page, oldPage] = [createStoreId(), await loadPage(), await loadPage()];
    await openStore(page, storeId);
    await page.evaluate(() => tab.commitRandomNotes(1, 0).then(() => tab.store.close()));
    await page.evaluate(downgradeDatabase, storeId);
    // Like releases 0.1.0 and 0.2.0, this connection ignores the event versionchange.
    await oldPage.evaluate(async (name) => {
      const request = indexedDB.open(name, 2);
      await new Promise((resolve) => (request.onsuccess = resolve));
      addEventListener("release", () => request.result.close());
    }, storeId);
    // The second request is queued behind the first, and gets no event.
    for (const tabPage of [page, await loadPage()])
      await expect(openStore(tabPage, storeId)).rejects.toThrow("close or reload the other tabs");
    await oldPage.evaluate(() => dispatchEvent(new Event("release")));
    expect(await getState(await openStore(page, storeId))).toMatchObject({ pendingCount: 1 });
    const openAsRelease3 = (name: string) =>
      new Promise((resolve) => {
        const request = indexedDB.open(name, 3);
        request.onsuccess = request.onerror = () => resolve(request.error?.name);
      });
    expect(await oldPage.evaluate(openAsRelease3, storeId)).toBe("VersionError");
  });

  test.each([
    ["upgrade", "newer_version"],
    ["deletion", "storage"],
  ])("an idle store stops at another tab's %s of its database, with %s", async (change, code) => {
    const storeId = createStoreId();
    const [page, other] = [await openStore(await loadPage(), storeId), await loadPage()];
    await other.evaluate(
      async ([name, isUpgrade]) => {
        const request = isUpgrade ? indexedDB.open(name, 1000) : indexedDB.deleteDatabase(name);
        await new Promise((resolve) => (request.onsuccess = resolve));
      },
      [storeId, change === "upgrade"] as const,
    );
    const readStatus = () => [tab.store.getStatus().state, tab.store.getStatus().lastError?.code];
    await expect.poll(() => page.evaluate(readStatus)).toEqual(["stopped", code]);
    await expect(page.evaluate(() => tab.commitRandomNotes(1, 0))).rejects.toThrow("reload the page");
  });

  test("an open asks the browser not to evict the storage, and the status has the answer", async () => {
    const page = await loadPage();
    await page.evaluate(() => {
      const persist = () => new Promise((resolve) => addEventListener("grant", () => resolve(true)));
      Object.defineProperty(navigator, "storage", { value: { persisted: async () => false, persist } });
    });
    await openStore(page, createStoreId());
    const isPersistent = () => page.evaluate(() => tab.store.getStatus().isStoragePersistent);
    expect(await isPersistent()).toBe(false);
    await page.evaluate(() => dispatchEvent(new Event("grant")));
    await expect.poll(isPersistent).toBe(true);
  });

  describe.skipIf(browserName === "webkit")("at the quota", () => {
    async function expectUpload(page: TestPage, storeId: string, ids: string[]): Promise<void> {
      expect(await getState(page)).toMatchObject({ pendingCount: ids.length });
      await syncStore(page);
      // The checkpoint now precedes the next commit.
      await page.evaluate(() => tab.store.goOffline());
      await expect.poll(() => page.evaluate(() => tab.commitRandomNotes(1, 500_000))).toHaveLength(1);
      await syncStore(page);
      expect((await readServerLog(storeId, getNode().url)).slice(0, -1).map((event) => event.id)).toEqual(ids);
      const expected = { seq: ids.length + 1, eventCount: ids.length + 1, pendingCount: 0 };
      await expect.poll(() => getState(page)).toMatchObject({ ...expected, error: "" });
      await page.evaluate(() => tab.store.close());
      await reopenStore(page, storeId);
      // The last event's checkpoint may have exceeded the quota again.
      expect((await getState(page)).seq).toBeGreaterThanOrEqual(ids.length);
      await syncStore(page);
      expect(await getState(page)).toMatchObject(expected);
    }

    test("a commitAll that does not fit stores no event", async () => {
      const storeId = createStoreId();
      const page = await openStore(await (await limitQuota(fixture))(), storeId);
      await expect(page.evaluate(() => tab.commitRandomNotes(16, 1_000_000))).rejects.toThrow(/storage quota/);
      expect(await getState(page)).toMatchObject({ pendingCount: 0, error: QUOTA_MESSAGE });
      await reopenStore(page, storeId);
      expect(await getState(page)).toMatchObject({ pendingCount: 0 });
    });

    test.runIf(browserName === "firefox")(
      "a tab commits after the quota has aborted a transaction that no deletion follows",
      async () => {
        const page = await openStore(await (await limitQuota(fixture))(), createStoreId());
        const errorName = await page.evaluate(async () => {
          const { transaction } = IDBDatabase.prototype;
          const connections: IDBDatabase[] = [];
          IDBDatabase.prototype.transaction = function (...parameters) {
            connections.push(this);
            return transaction.apply(this, parameters);
          };
          await tab.commitRandomNotes(1, 0);
          // This stands for the write of a term, which fails only if the database's own files must grow.
          const aborted = (connections[0] as IDBDatabase).transaction("terms", "readwrite");
          for (let key = -200; key < 0; key++)
            aborted.objectStore("terms").add(crypto.getRandomValues(new Uint8Array(60_000)), key);
          await new Promise((resolve) => (aborted.onabort = resolve));
          return aborted.error?.name;
        });
        expect(errorName).toBe("QuotaExceededError");
        await expect.poll(() => page.evaluate(() => tab.commitRandomNotes(1, 0))).toHaveLength(1);
      },
    );

    test("the events that follow a refused commit are kept for a recovery", async () => {
      const page = await openStore(await (await limitQuota(fixture))(), createStoreId());
      const countKeptEvents = () => page.evaluate(async () => (await tab.readOwnLog()).events.length);
      await page.evaluate(() => tab.commitRandomNotes(1, 200_000));
      await syncStore(page);
      await expect(page.evaluate(() => tab.commitRandomNotes(16, 1_000_000))).rejects.toThrow(/storage quota/);
      await expect.poll(countKeptEvents).toBe(0);
      await expect.poll(() => getState(page)).toMatchObject({ error: "" });
      await page.evaluate(() => tab.commitRandomNotes(4, 0));
      await syncStore(page);
      await expect.poll(countKeptEvents).toBe(4);
    });

    test.each(["the owner", "another tab"])(
      "the events that are kept for a recovery give way to commits of %s",
      async (author) => {
        const [storeId, loadLimitedPage] = [createStoreId(), await limitQuota(fixture)];
        let page = await openStore(await loadLimitedPage(), storeId);
        if (author === "another tab") page = await openStore(await loadLimitedPage(), storeId);
        for (let round = 0; round < 16; round++) {
          await expect.poll(() => page.evaluate(() => tab.commitRandomNotes(1, 500_000))).toHaveLength(1);
          await syncStore(page);
          await page.evaluate(() => tab.store.goOffline());
        }
        await expect.poll(() => getState(page)).toMatchObject({ seq: 16, eventCount: 16, error: "" });
      },
    );

    test("a store of format version 2 uploads its events without space for its migration", async () => {
      const storeId = createStoreId();
      const page = await openStore(await (await limitQuota(fixture))(), storeId);
      const ids = await page.evaluate(() => tab.commitRandomNotes(6, 500_000));
      await page.evaluate(() => tab.store.close());
      await page.evaluate(downgradeDatabase, storeId);
      await page.evaluate(addPadding, "other");
      await reopenStore(page, storeId);
      await syncStore(page);
      expect((await readServerLog(storeId, getNode().url)).map((event) => event.id)).toEqual(ids);
      await expect(page.evaluate(() => tab.commitRandomNotes(1, 500_000))).rejects.toThrow(/storage quota/);
      await page.evaluate(deleteDatabase, "other");
      await reopenStore(page, storeId);
      await expectUpload(page, storeId, ids);
    });

    test("the reserve holds the checkpoint of an upload when other data has filled the quota", async () => {
      const storeId = createStoreId();
      const page = await openStore(await (await limitQuota(fixture))(), storeId);
      await page.evaluate(() => tab.commitRandomNotes(4, 20_000));
      await page.evaluate(addPadding, "other");
      await syncStore(page);
      await expect.poll(() => page.evaluate(countRows, [storeId, "pending"] as const)).toBe(0);
      await reopenStore(page, storeId);
      expect(await getState(page)).toMatchObject({ seq: 4, eventCount: 4, pendingCount: 0 });
    });

    test.runIf(browserName === "chromium")("a store that small rows have filled commits after its upload", async () => {
      const storeId = createStoreId();
      const page = await openStore(await (await limitQuota(fixture, undefined, 4 << 20))(), storeId);
      const fillWithSmallRows = async (length: number) => {
        const createNote = () => {
          const dataJson = `{"index":0,"text":"${crypto.randomUUID()}${crypto.randomUUID()}"}`;
          return { type: "note", dataJson } as const;
        };
        for (;;) await tab.store.commitAll(Array.from({ length }, createNote));
      };
      for (const length of [50, 1])
        await expect(page.evaluate(fillWithSmallRows, length)).rejects.toThrow(/storage quota/);
      await syncStore(page);
      await expect.poll(() => page.evaluate(countRows, [storeId, "pending"] as const)).toBe(0);
      await expect.poll(() => page.evaluate(() => tab.commitRandomNotes(1, 0))).toHaveLength(1);
    });

    test.each(["stays open", "is opened again", "has two tabs"])(
      "a full store that %s uploads its events",
      async (mode) => {
        const [storeId, loadLimitedPage] = [createStoreId(), await limitQuota(fixture)];
        let page = await openStore(await loadLimitedPage(), storeId);
        const ids = await fillQuota(page);
        if (mode !== "stays open") await reopenStore(page, storeId);
        if (mode === "has two tabs") page = await openStore(await loadLimitedPage(), storeId);
        await expectUpload(page, storeId, ids);
      },
    );
  });
});
