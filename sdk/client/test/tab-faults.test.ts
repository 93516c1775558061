// Receipts, views and the status of tabs across suspensions, reloads and a full quota.
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import type { NewEvent } from "../src/index.js";
import type { TestPage } from "./support/browser.js";
import { blockPage, describeBrowsers } from "./support/browser-fixture.js";
import { openDevice, readServerLog, shareNode, startOwnNode } from "./support/fixture.js";
import { createNotes, type Events } from "./support/jobs.js";
import { expectFailure } from "./support/known-bug.js";
import { createStoreId, listenOnLoopback } from "./support/server.js";
import { countRows, getState, refuseAdditions, syncStore, waitForOutcomes } from "./support/tab-state.js";

const getNode = shareNode("--allowed-origins=*");
const CLAIM = { type: "claim", data: { job: "1", by: "ann" } } as const;

function countOwnEvents(page: TestPage) {
  return page.evaluate(async () => {
    const { events, discardedCount } = await tab.readOwnLog();
    return { keptCount: events.length, discardedCount };
  });
}

describeBrowsers(({ browserName, loadPage }) => {
  async function openTab(storeId: string, startOffline = true, page?: TestPage): Promise<TestPage> {
    page ??= await loadPage();
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, getNode().url, startOffline] as const);
    return page;
  }

  async function countOwnEventsAfterReload(storeId: string, page: TestPage): Promise<number> {
    await page.evaluate(() => tab.store.close());
    await page.reload();
    const { keptCount, discardedCount } = await countOwnEvents(await openTab(storeId, true, page));
    return keptCount + discardedCount;
  }

  test.each([
    ["the owner", "open"],
    ["another tab", "open"],
    ["another tab", "closed"],
  ])(
    "%s applies its commits once after their upload at a full quota during its suspension, with the uploader %s",
    async (role, uploaderState) => {
      const storeId = createStoreId();
      await (await (await openDevice(storeId, getNode().url)).commit(CLAIM)).wait();
      const pages = [await openTab(storeId), await openTab(storeId)];
      const [author, uploader] = (role === "the owner" ? pages : pages.toReversed()) as [TestPage, TestPage];
      await author.evaluate((events) => tab.commitEach(events), [...createNotes(2), CLAIM]);
      await refuseAdditions(uploader);
      const resumePage = await blockPage(author, () => {});
      await syncStore(uploader);
      await uploader.evaluate(() => tab.store.close());
      await uploader.reload();
      await openTab(storeId, false, uploader);
      await syncStore(uploader);
      // This stores the checkpoint.
      await uploader.evaluate(() => tab.store.close());
      if (uploaderState === "open") await syncStore(await openTab(storeId, false, uploader));

      await resumePage();
      await expect.poll(() => getState(author)).toMatchObject({ seq: 3, eventCount: 3, pendingCount: 0 });
      expect(await waitForOutcomes(author)).toEqual(["confirmed 2", "confirmed 3", "dropped claimed by ann"]);
    },
  );

  test("a suspended tab gets more outcomes than the storage keeps", async () => {
    const [storeId, noteCount] = [createStoreId(), 25_000];
    const [owner, author] = [await openTab(storeId), await openTab(storeId)];
    await author.evaluate(async (length) => {
      const notes = Array(length).fill({ type: "note", data: { index: 0 } });
      tab.receipts.push(...(await tab.store.commitAll(notes)));
    }, noteCount);
    await expect.poll(() => getState(owner)).toMatchObject({ pendingCount: noteCount });
    const resumePage = await blockPage(author, () => {});
    await syncStore(owner);
    await owner.evaluate(() => tab.store.close());
    await resumePage();
    expect(await waitForOutcomes(author)).toEqual(
      Array.from({ length: noteCount }, (_, index) => `confirmed ${index + 1}`),
    );
  });

  test("a former owner becomes live although it has ignored its successor's messages", async () => {
    const storeId = createStoreId();
    const former = await loadPage();
    await former.evaluate(() => {
      // The tab learns of the theft of its lock only after the successor's messages.
      const request = navigator.locks.request.bind(navigator.locks) as (...values: unknown[]) => Promise<unknown>;
      const isNotified = new Promise((resolve) => addEventListener("notify", resolve));
      navigator.locks.request = ((...values: unknown[]) =>
        request(...values).catch((error) => isNotified.then(() => Promise.reject(error)))) as LockManager["request"];
    });
    await syncStore(await openTab(storeId, false, former));
    const successor = await loadPage();
    await syncStore(await openTab(storeId, false, successor));
    const resumePage = await blockPage(former, () => {});
    await expect.poll(() => getState(successor)).toMatchObject({ isOwner: true });
    await syncStore(successor);
    await resumePage();
    await former.evaluate(() => dispatchEvent(new Event("notify")));
    await expect.poll(() => getState(former)).toMatchObject({ isOwner: false });
    await expect.poll(() => former.evaluate(() => tab.store.getStatus().state)).toBe("live");
  });

  test("an owner keeps the ownership while it reduces one block for 8 s", async () => {
    const [storeId, owner] = [createStoreId(), await loadPage()];
    await getNode().seed(storeId, 80);
    await owner.evaluate(
      ([storeId, url]) =>
        tab.open(storeId, url, true, {
          reduce() {
            for (const endTime = performance.now() + 100; performance.now() < endTime;);
          },
        }),
      [storeId, getNode().url] as const,
    );
    const other = await openTab(storeId);
    await syncStore(other);
    expect(await getState(other)).toMatchObject({ seq: 80, isOwner: false });
  });

  test("an owner without a server yields to a tab that has one", async () => {
    const storeId = createStoreId();
    const [owner, waiter] = [await loadPage(), await loadPage()];
    for (const page of [owner, waiter])
      await page.evaluate((storeId) => tab.open(storeId, "", false, { server: undefined }), storeId);
    await owner.evaluate((events) => tab.commitEach(events), createNotes(1));
    const other = await openTab(storeId, false);
    await expect.poll(() => getState(other)).toMatchObject({ seq: 1, isOwner: true });
    expect(await waitForOutcomes(owner)).toEqual(["confirmed 1"]);
    expect(await owner.evaluate(() => tab.store.getStatus().state)).toBe("offline");
  });

  test.each(["goOffline", "startOffline"])("%s holds beside an owner without a server", async (trigger) => {
    const [storeId, owner] = [createStoreId(), await loadPage()];
    await owner.evaluate((storeId) => tab.open(storeId, "", false, { server: undefined }), storeId);
    if (trigger === "goOffline") await owner.evaluate(() => tab.store.goOffline());
    await owner.evaluate((events) => tab.commitEach(events), createNotes(1));
    const other = await openTab(storeId, trigger === "startOffline");
    await expect.poll(() => getState(other)).toMatchObject({ isOwner: true });
    expect(await other.evaluate(() => tab.store.getStatus().state)).toBe("offline");
    await owner.evaluate(() => tab.store.goOnline());
    expect(await waitForOutcomes(owner)).toEqual(["confirmed 1"]);
  });

  test("a tab without a server lets the owner complete a call of 7 s", async () => {
    const [storeId, owner, other] = [createStoreId(), await loadPage(), await loadPage()];
    await getNode().seed(storeId, 1);
    await owner.evaluate(
      ([storeId, url]) =>
        tab.open(storeId, url, true, {
          async onConfirmed() {
            sessionStorage.callCount = Number(sessionStorage.callCount ?? 0) + 1;
            // A checkpoint in progress would block the takeover (K25).
            await new Promise((resolve) => globalThis.setTimeout(resolve, 300));
            for (const endTime = performance.now() + 7000; performance.now() < endTime;);
            await new Promise((resolve) => globalThis.setTimeout(resolve, 300));
          },
        }),
      [storeId, getNode().url] as const,
    );
    await other.evaluate(
      (storeId) => tab.open(storeId, "", true, { server: undefined, onConfirmed: () => new Promise(() => {}) }),
      storeId,
    );
    await owner.evaluate(() => tab.store.goOnline());
    const readProgress = () => {
      const { seq, callbackLag, isOwner } = tab.store.getStatus();
      return { seq, callbackLag, isOwner };
    };
    await expect.poll(() => other.evaluate(readProgress)).toEqual({ seq: 1, callbackLag: 0, isOwner: false });
    expect(await owner.evaluate(() => Number(sessionStorage.callCount))).toBeLessThanOrEqual(2);
  });

  test("tabs with a failed reducer yield again after a takeover from a suspended owner", async () => {
    const storeId = createStoreId();
    const [owner, failedTabs] = [await openTab(storeId), [await loadPage(), await loadPage()]];
    await getNode().seed(storeId, 1);
    await owner.evaluate(() => tab.store.close());
    for (const page of failedTabs) {
      await page.evaluate((parameters) => tab.open(...parameters, false, { reduce: () => JSON.parse("") }), [
        storeId,
        getNode().url,
      ] as const);
      await expect.poll(() => page.evaluate(() => tab.store.getStatus().state)).toBe("stopped");
    }
    // The owner gets no token, and so does not pass the event, before its suspension.
    await owner.evaluate(
      ([storeId, url]) => {
        const token = new Promise<string>((resolve) => addEventListener("resume", () => resolve("")));
        return tab.open(storeId, url, false, { server: { urls: [url], getToken: () => token } });
      },
      [storeId, getNode().url] as const,
    );
    await expect.poll(() => getState(owner)).toMatchObject({ isOwner: true });
    const resumePage = await blockPage(owner, () => {});
    await expect
      .poll(async () => (await Promise.all(failedTabs.map(getState))).some(({ isOwner }) => isOwner))
      .toBe(true);
    await resumePage();
    await owner.evaluate(() => dispatchEvent(new Event("resume")));
    for (const page of failedTabs) await expect.poll(() => getState(page)).toMatchObject({ seq: 1 });
  });

  test.runIf(browserName === "chromium")("tabs complete a call of onConfirmed that blocks for 7 s", async () => {
    const [storeId, pages] = [createStoreId(), [await loadPage(), await loadPage()]];
    await getNode().seed(storeId, 1);
    for (const page of pages) {
      await page.evaluate(
        ([storeId, url]) =>
          tab.open(storeId, url, true, {
            async onConfirmed() {
              sessionStorage.callCount = Number(sessionStorage.callCount ?? 0) + 1;
              await null;
              for (const endTime = performance.now() + 7000; performance.now() < endTime;);
              await new Promise((resolve) => globalThis.setTimeout(resolve, 300));
            },
          }),
        [storeId, getNode().url] as const,
      );
    }
    await pages[1]?.evaluate(() => tab.store.goOnline());
    const readProgress = () => {
      const { state, seq, callbackLag } = tab.store.getStatus();
      return { state, seq, callbackLag, callCount: Number(sessionStorage.callCount ?? 0) };
    };
    const expected = { state: "live", seq: 1, callbackLag: 0, callCount: expect.toSatisfy((count) => count <= 1) };
    await expect
      .poll(() => Promise.all(pages.map((page) => page.evaluate(readProgress))))
      .toEqual([expected, expected]);
  });

  test.runIf(browserName === "chromium")("tabs complete a long call of onConfirmed at a full quota", async () => {
    const [storeId, owner, follower] = [createStoreId(), await loadPage(), await loadPage()];
    await getNode().seed(storeId, 1);
    for (const page of [owner, follower]) {
      await page.evaluate(
        ([storeId, url]) =>
          tab.open(storeId, url, true, {
            onConfirmed(events) {
              if (events.at(-1)?.seq === 1) return;
              sessionStorage.callCount = Number(sessionStorage.callCount ?? 0) + 1;
              // The successor's call has both events, and outlasts the former owner's normal timeout.
              for (const endTime = performance.now() + 3000 + 4000 * events.length; performance.now() < endTime;);
            },
          }),
        [storeId, getNode().url] as const,
      );
    }
    for (const page of [owner, follower]) await refuseAdditions(page);
    await owner.evaluate(() => tab.store.goOnline());
    await expect.poll(() => getState(owner)).toMatchObject({ seq: 1, error: expect.stringContaining("quota") });
    await getNode().seed(storeId, 1);
    const countCalls = () => Number(sessionStorage.callCount ?? 0);
    await expect.poll(() => follower.evaluate(countCalls)).toBeGreaterThan(0);
    expect(await owner.evaluate(countCalls)).toBe(1);
    await expect.poll(() => getState(follower)).toMatchObject({ seq: 2, isOwner: true });
  });

  test("a blocked open does not delay another database of the same store", async () => {
    const page = await loadPage();
    await page.evaluate(async (storeId) => {
      const request = indexedDB.open(storeId, 1);
      await new Promise((resolve) => (request.onsuccess = resolve));
      tab.reopenStores(storeId, ["tablet-7"]).catch(() => {});
      await tab.reopenStores(storeId, ["tablet-7"], `${storeId}.other`);
      request.result.close();
    }, createStoreId());
  });

  test("lastError ends when the quota has room again, in every tab", async () => {
    const storeId = createStoreId();
    const pages = [await openTab(storeId), await openTab(storeId)];
    for (const page of pages) {
      const freeSpace = await refuseAdditions(page);
      await expect(page.evaluate(() => tab.commitRandomNotes(1, 0))).rejects.toThrow(/storage quota/);
      expect((await getState(page)).error).toContain("storage quota");
      await freeSpace();
    }
    for (const page of pages) await expect.poll(() => getState(page)).toMatchObject({ error: "", pendingCount: 0 });
  });

  test("the owner frees space for another tab's commit although its own writes fit", async () => {
    const storeId = createStoreId();
    const [owner, author] = [await openTab(storeId, false), await openTab(storeId, false)];
    await owner.evaluate(() => tab.commitRandomNotes(4, 50_000));
    await syncStore(owner);
    await expect.poll(() => countOwnEvents(owner)).toEqual({ keptCount: 4, discardedCount: 0 });
    await refuseAdditions(author);
    await expect(author.evaluate(() => tab.commitRandomNotes(1, 0))).rejects.toThrow(/storage quota/);
    await expect.poll(async () => (await countOwnEvents(owner)).discardedCount).toBeGreaterThan(0);
  });

  test("the own events that a full quota has deleted count as discarded after a reload", async () => {
    const storeId = createStoreId();
    const page = await openTab(storeId, false);
    await page.evaluate(() => tab.commitRandomNotes(4, 300_000));
    await syncStore(page);
    await page.evaluate(() => tab.store.close());
    await openTab(storeId, false, page);
    await refuseAdditions(page);
    await getNode().seed(storeId, 1);
    await expect.poll(() => page.evaluate(countRows, [storeId, "own"] as const)).toBe(1);
    expect(await countOwnEventsAfterReload(storeId, page)).toBe(4);
  });

  test("the events that were uploaded at a full quota stay pending, and reach a server that has lost them", async () => {
    const storeId = createStoreId();
    const [owner, other] = [await openTab(storeId), await openTab(storeId)];
    const ids = await owner.evaluate(() => tab.commitRandomNotes(4, 0));
    await refuseAdditions(owner);
    await syncStore(owner);
    await expect
      .poll(() => getState(other))
      .toMatchObject({ pendingCount: 4, error: expect.stringContaining("quota") });
    await expect(other.evaluate(() => tab.commitRandomNotes(1, 0))).rejects.toThrow(/storage quota/);
    for (const page of [other, owner]) await page.reload();
    const { url } = await startOwnNode("--allowed-origins=*");
    await owner.evaluate((parameters) => tab.open(...parameters), [storeId, url] as const);
    await syncStore(owner);
    expect((await readServerLog(storeId, url)).map(({ id }) => id)).toEqual(ids);
  });

  if (browserName !== "chromium")
    test("blockPage waits for the page's reads, and lasts beyond WebKit's timeout of a request", async () => {
      const storeId = createStoreId();
      const [owner, reader] = [await openTab(storeId), await openTab(storeId)];
      await reader.evaluate(async (name) => {
        const request = indexedDB.open(name);
        await new Promise((resolve) => (request.onsuccess = resolve));
        const [store, endTime] = [request.result.transaction("pending").objectStore("pending"), Date.now() + 500];
        const readRows = () => {
          if (Date.now() < endTime) store.count().onsuccess = readRows;
        };
        readRows();
        request.result.close();
      }, storeId);
      const resumePage = await blockPage(reader, () => Date.now());
      await owner.evaluate(() => tab.commitRandomNotes(1, 0));
      await setTimeout(browserName === "webkit" ? 11_000 : 0);
      const resumeTime = Date.now();
      // Browsers round the time.
      expect(await resumePage()).toBeGreaterThan(resumeTime - 200);
    });

  test("the owner applies a commit once that a former owner has stored and pushed without a message", async () => {
    const storeId = createStoreId();
    const owner = await openTab(storeId, false);
    await syncStore(owner);
    const former = await loadPage();
    await former.evaluate(() => {
      BroadcastChannel.prototype.postMessage = () => {};
    });
    await openTab(storeId, true, former);
    await owner.evaluate(() => {
      tab.store.subscribe(() => {
        if ((tab.store.query((view) => view.get("count")) ?? 0) > 1) document.title = "applied twice";
      });
    });
    const { clientId, id } = await former.evaluate(
      async (event) => {
        const { id } = await tab.store.commit(event);
        await tab.store.close();
        return { clientId: tab.store.clientId, id };
      },
      createNotes(1)[0] as NewEvent<Events>,
    );
    const response = await fetch(`${getNode().url}/v1/stores/${encodeURIComponent(storeId)}/events`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ client_id: clientId, base_seq: 0, events: [{ id, type: "note", data: { index: 0 } }] }),
    });
    expect(response.status).toBe(200);
    await expect.poll(() => owner.evaluate(countRows, [storeId, "pending"] as const)).toBe(0);
    await expect.poll(() => getState(owner)).toMatchObject({ seq: 1, pendingCount: 0, eventCount: 1 });
    expect(await owner.evaluate(() => document.title)).not.toBe("applied twice");
  });

  test("another tab can commit again after a former owner has deleted the reserve", async () => {
    const storeId = createStoreId();
    const [owner, other] = [await openTab(storeId), await openTab(storeId)];
    await owner.evaluate(() => tab.commitRandomNotes(1, 0));
    await owner.evaluate(async (name) => {
      const request = indexedDB.open(name);
      await new Promise((resolve) => (request.onsuccess = resolve));
      const transaction = request.result.transaction("reserve", "readwrite");
      transaction.objectStore("reserve").clear();
      await new Promise((resolve) => (transaction.oncomplete = resolve));
      request.result.close();
    }, storeId);
    expect(await other.evaluate(() => tab.commitRandomNotes(1, 0).catch(String))).toMatch(/quota/);
    await expect.poll(() => getState(other)).toMatchObject({ error: "" });
    await other.evaluate(() => tab.commitRandomNotes(1, 0));
    expect(await getState(other)).toMatchObject({ pendingCount: 2, isOwner: false });
  });

  // Firefox runs other tasks during a synchronous request.
  if (browserName === "chromium")
    expectFailure(
      "K25",
      "a tab that is stopped inside a transaction blocks no other tab's commit",
      /the other tab's state/,
      async () => {
        const [storeId, server] = [createStoreId(), createServer()];
        const [stopped, other] = [await openTab(storeId), await openTab(storeId)];
        onTestFinished(() => server.close().closeAllConnections());
        const blocking = stopped.evaluate(
          (url) => {
            const { commit } = IDBTransaction.prototype;
            IDBTransaction.prototype.commit = function () {
              // Under load, a transaction on "terms" alone can precede the commit, and blocks no other tab's.
              if (this.mode === "readwrite" && this.objectStoreNames.contains("pending")) {
                IDBTransaction.prototype.commit = commit;
                const request = new XMLHttpRequest();
                request.open("GET", url, false);
                request.send();
              }
              commit.call(this);
            };
            return tab.commitRandomNotes(1, 0);
          },
          await listenOnLoopback(server),
        );
        blocking.catch(() => {});
        await once(server, "request");
        other.evaluate(() => tab.commitRandomNotes(1, 0)).catch(() => {});
        await expect
          .poll(() => getState(other), { timeout: 15_000, message: "the other tab's state" })
          .toMatchObject({ pendingCount: 1 });
      },
    );
});
