import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import type { NewEvent } from "../src/index.js";
import type { TestPage } from "./support/browser.js";
import { servePage } from "./support/browser.js";
import { blockPage, describeBrowsers, openDebugSession, PAGE_PATH } from "./support/browser-fixture.js";
import { openDevice, readServerLog, shareNode, startProxy } from "./support/fixture.js";
import { createNotes, type Events } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode("--allowed-origins=*");

describeBrowsers(({ browserName, loadPage }) => {
  async function openTab(storeId: string, url: string, startOffline = false, loaded?: TestPage): Promise<TestPage> {
    const page = loaded ?? (await loadPage());
    await page.evaluate((parameters) => tab.open(...parameters), [storeId, url, startOffline] as const);
    return page;
  }

  const commitEach = (page: TestPage, events: readonly NewEvent<Events>[]) =>
    page.evaluate((list) => tab.commitEach(list), events);
  const getStatus = (page: TestPage) => page.evaluate(() => tab.store.getStatus());
  const scanView = (page: TestPage) => page.evaluate(() => tab.store.query((view) => view.scan("")));
  const waitUntilSynced = (page: TestPage) => page.evaluate(() => tab.store.waitUntilSynced());
  const listServerIds = async (storeId: string) =>
    (await readServerLog(storeId, getNode().url)).map((event) => event.id);

  async function crashPage(page: TestPage): Promise<void> {
    const session = await openDebugSession(page);
    const crashed = (page as Page).waitForEvent("crash");
    // The command has no answer.
    session.send("Page.crash").catch(() => {});
    await crashed;
  }

  async function replayFromStart(storeId: string) {
    const device = await openDevice(storeId, getNode().url);
    await device.waitUntilSynced();
    return device.query((view) => view.scan(""));
  }

  test("offline commits survive a reload, and onOutcome reports them", async () => {
    const storeId = createStoreId();
    await getNode().seed(storeId, 3);
    const page = await openTab(storeId, getNode().url);
    await waitUntilSynced(page);
    await page.evaluate(() => tab.store.goOffline());
    const [id] = await commitEach(page, [{ type: "claim", data: { job: "1", by: "me" } }]);
    await page.reload();
    await openTab(storeId, getNode().url, true, page);
    expect(await scanView(page)).toContainEqual(["job/1", "me"]);
    await page.evaluate(() => tab.store.goOnline());
    await waitUntilSynced(page);
    expect(await page.evaluate(() => tab.outcomes)).toMatchObject([{ kind: "confirmed", event: { id, seq: 4 } }]);
    for (const types of [[], ["claim" as const]]) {
      const events = await page.evaluate((parameters) => tab.readServerLog(...parameters), [getNode().url, types] as [
        string,
        "claim"[],
      ]);
      expect(events.at(-1)).toMatchObject({ id, seq: 4 });
    }
  });

  test("a tab that follows another's pending events gets the rollback, the remote event and the replacement", async () => {
    const storeId = createStoreId();
    const owner = await openTab(storeId, getNode().url, true);
    const follower = await openTab(storeId, getNode().url);
    await expect.poll(() => getStatus(follower)).toMatchObject({ state: "offline", isOwner: false });
    await follower.evaluate(() => void tab.followPendingStream());
    const listMessages = () =>
      follower.evaluate(() => tab.messages.filter(({ kind }) => kind !== "stale" && kind !== "caught_up"));
    const [ticketId] = await commitEach(owner, [{ type: "ticket", data: { number: 1 } }]);
    await expect.poll(listMessages).toHaveLength(1);
    const [claimId] = await commitEach(follower, [{ type: "claim", data: { job: "1", by: "me" } }]);
    await expect.poll(listMessages).toHaveLength(2);

    await getNode().seed(storeId, 1, () => '{"number":1}', "ticket");
    await getNode().seed(storeId, 1, () => '{"job":"1","by":"other"}', "claim");
    await follower.evaluate(() => tab.store.goOnline());
    expect(await follower.evaluate(() => tab.receipts[0]?.wait())).toMatchObject({
      kind: "dropped",
      reason: "claimed by other",
    });
    await expect.poll(async () => (await listMessages()).at(-1)?.kind).toBe("dropped");
    // Whether the replacement is first shown as pending depends on timing.
    const messages = (await listMessages()).filter(({ kind }, index) => kind !== "pending" || index < 2);
    expect(messages).toMatchObject([
      { kind: "pending", event: { id: ticketId, data: { number: 1 } } },
      { kind: "pending", event: { id: claimId } },
      { kind: "rollback", eventIds: [ticketId, claimId] },
      { kind: "confirmed", event: { clientId: "seed", seq: 1 } },
      { kind: "confirmed", event: { clientId: "seed", seq: 2 } },
      { kind: "confirmed", event: { id: ticketId, data: { number: 2 } } },
      { kind: "dropped", eventIds: [claimId] },
    ]);
    expect(await scanView(follower)).toEqual(await replayFromStart(storeId));
  });

  test.for([
    ["closes", "discardsUpstream"],
    ["closes", "discardsDownstream"],
    ["crashes", "discardsDownstream"],
  ] as const)(
    "each event of two tabs commits once if the owner %s while the link %s",
    async ([ending, fault], { skip }) => {
      skip(ending === "crashes" && browserName !== "chromium", "only Chromium can crash a tab on request");
      const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
      const loaded = [await loadPage(), await loadPage()];
      const pages = await Promise.all(loaded.map((page) => openTab(storeId, proxy.url, false, page)));
      await Promise.all(pages.map(waitUntilSynced));
      const ownership = await Promise.all(pages.map(async (page) => (await getStatus(page)).isOwner));
      expect([ownership.toSorted(), proxy.connectionCount]).toEqual([[false, true], 1]);
      const [owner, follower] = (ownership[0] ? pages : pages.toReversed()) as [TestPage, TestPage];

      proxy[fault] = true;
      const ids = (await Promise.all(pages.map((page, index) => commitEach(page, createNotes(10, 10 * index))))).flat();
      await expect
        .poll(async () => proxy.discardedUpstreamSize + (await listServerIds(storeId)).length)
        .toBeGreaterThan(0);
      const committing = commitEach(follower, createNotes(10, 20));
      await (ending === "closes" ? owner.close() : crashPage(owner));
      await expect.poll(() => getStatus(follower)).toMatchObject({ isOwner: true });
      proxy.heal();
      ids.push(...(await committing));

      await waitUntilSynced(follower);
      expect((await listServerIds(storeId)).toSorted()).toEqual(ids.toSorted());
      const outcomes = await follower.evaluate(() => Promise.all(tab.receipts.map((receipt) => receipt.wait())));
      expect(outcomes.map((outcome) => outcome.kind)).toEqual(Array(20).fill("confirmed"));
      expect(await scanView(follower)).toEqual(await replayFromStart(storeId));
    },
  );

  test("another tab takes over from a suspended owner, which follows it after it resumes", async () => {
    const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
    const suspended = await openTab(storeId, proxy.url);
    await waitUntilSynced(suspended);
    proxy.discardsDownstream = true;
    const ids = await commitEach(suspended, createNotes(3, 0));
    await expect.poll(() => listServerIds(storeId)).toHaveLength(3);
    // It resumes with a commit, before it can learn that its lock is gone.
    const resumePage = await blockPage(suspended, () => tab.commitEach([{ type: "note", data: { index: 3 } }]));

    const active = await openTab(storeId, getNode().url);
    ids.push(...(await commitEach(active, createNotes(3, 4))));
    await waitUntilSynced(active);
    expect(await getStatus(active)).toMatchObject({ isOwner: true, seq: 6 });
    ids.push(...(await resumePage()));
    const outcomes = await suspended.evaluate(() => Promise.all(tab.receipts.map((receipt) => receipt.wait())));
    expect(outcomes.map(({ event }) => event.seq)).toEqual([1, 2, 3, 7]);
    expect(await listServerIds(storeId)).toEqual(ids);
    expect(await getStatus(suspended)).toMatchObject({ isOwner: false, pendingCount: 0 });

    proxy.heal();
    await active.close();
    await commitEach(suspended, createNotes(1, 7));
    await waitUntilSynced(suspended);
    expect(await scanView(suspended)).toEqual(await replayFromStart(storeId));
  });

  test("an owner that has not learned of its successor stores its commits but no checkpoint", async () => {
    const storeId = createStoreId();
    const stale = await loadPage();
    await stale.evaluate(() => {
      const request = navigator.locks.request.bind(navigator.locks);
      let requestCount = 0;
      navigator.locks.request = ((name: string, options: LockOptions, hold: (lock: object | null) => unknown) => {
        if (!name.startsWith("lineal:")) return request(name, options, hold);
        if (++requestCount === 1) return Promise.resolve(hold({}));
        Reflect.set(globalThis, "hasEndedFirstTerm", true);
        return request(name, options, hold);
      }) as LockManager["request"];
    });
    await openTab(storeId, getNode().url, false, stale);
    const pages = [stale, await openTab(storeId, getNode().url)];
    const listOwnership = () => Promise.all(pages.map(async (page) => (await getStatus(page)).isOwner));
    await Promise.all(pages.map(waitUntilSynced));
    expect(await listOwnership()).toEqual([true, true]);
    const ids = await Promise.all(pages.map((page, index) => commitEach(page, createNotes(20, 20 * index))));
    for (const page of pages) await page.evaluate(() => Promise.all(tab.receipts.map((receipt) => receipt.wait())));
    await expect.poll(() => stale.evaluate(() => Reflect.get(globalThis, "hasEndedFirstTerm"))).toBe(true);
    // The successor reloads if it finds a row that the stale owner has pushed, so either tab may hold the lock now.
    await expect.poll(async () => (await listOwnership()).toSorted()).toEqual([false, true]);
    expect((await listServerIds(storeId)).toSorted()).toEqual(ids.flat().toSorted());
    const expected = await replayFromStart(storeId);
    for (const page of [...pages, await openTab(storeId, getNode().url, true)])
      await expect.poll(() => scanView(page)).toEqual(expected);
  });

  test("a database of an older format is refused and left as it is", async () => {
    const [storeId, page] = [createStoreId(), await loadPage()];
    await page.evaluate(
      (name) =>
        new Promise<void>((resolve) => {
          const request = indexedDB.open(name, 1);
          request.onsuccess = () => resolve(request.result.close());
        }),
      storeId,
    );
    await expect(openTab(storeId, getNode().url, true, page)).rejects.toThrow(/expected format version 2/);
    expect(await page.evaluate(() => indexedDB.databases())).toContainEqual({ name: storeId, version: 1 });
  });

  test("a long catch-up lets the page run, and another tab follows it and takes over after close", async () => {
    const storeId = createStoreId();
    await getNode().seed(storeId, 40_000, (index) => `{"index":${index},"text":"${"x".repeat(100)}"}`);
    const owner = await openTab(storeId, getNode().url, true);
    const follower = await openTab(storeId, getNode().url, true);
    const seqsSeenByTimer = await owner.evaluate(async () => {
      const seqs = new Set<number>();
      const timer = setInterval(() => seqs.add(tab.store.getStatus().seq), 1);
      tab.store.goOnline();
      await tab.store.waitUntilSynced();
      clearInterval(timer);
      return [...seqs];
    });
    expect(seqsSeenByTimer.filter((seq) => seq > 0 && seq < 40_000).length).toBeGreaterThanOrEqual(3);
    await waitUntilSynced(follower);
    const countNotes = () =>
      follower.evaluate(() => tab.store.query((view) => [view.get("count"), view.scan("note/").length]));
    expect(await countNotes()).toEqual([40_000, 40_000]);
    await owner.evaluate(() => tab.store.close());
    await commitEach(follower, createNotes(1, 40_000));
    await waitUntilSynced(follower);
    expect([await countNotes(), (await getStatus(follower)).isOwner]).toEqual([[40_001, 40_001], true]);
  });

  test.runIf(browserName === "chromium").each([
    ["the quota is exceeded", "Storage.overrideQuotaForOrigin"],
    ["the site's data is cleared", "Storage.clearDataForOrigin"],
  ] as const)("a commit fails explicitly when %s", async (_, method) => {
    // Chromium caches the free space of an origin that has written, so this test uses its own.
    const page = await loadPage();
    const ownSite = await servePage(PAGE_PATH);
    onTestFinished(ownSite.close);
    await page.goto(ownSite.url);
    const session = await openDebugSession(page);
    if (method === "Storage.overrideQuotaForOrigin")
      await session.send(method, { origin: ownSite.url, quotaSize: 200_000 });
    await openTab(createStoreId(), getNode().url, true, page);
    if (method === "Storage.clearDataForOrigin")
      await session.send(method, { origin: ownSite.url, storageTypes: "indexeddb" });
    const result = await page.evaluate(async () => {
      const text = Array.from({ length: 20_000 }, () => crypto.randomUUID()).join();
      const code = await tab.store
        .commit({ type: "note", dataJson: `{"index":1,"text":"${text}"}` })
        .catch((error) => error.code);
      const { state, pendingCount, lastError } = tab.store.getStatus();
      return { code, state, pendingCount, lastCode: lastError?.code };
    });
    // Only a full store goes on, because its uploads free the space.
    const state = method === "Storage.overrideQuotaForOrigin" ? "offline" : "stopped";
    expect(result).toEqual({ code: "storage", state, pendingCount: 0, lastCode: "storage" });
  });

  test("the React hooks follow the view and the status, and skip unrelated changes", async () => {
    const storeId = createStoreId();
    const page = await openTab(storeId, getNode().url, true);
    await page.evaluate(() => tab.render());
    const getText = () =>
      page.evaluate(() => Array.from(document.querySelectorAll("p"), (element) => element.textContent));
    await expect.poll(getText).toEqual(["nobody", "offline seq=0 notes=0 pending="]);
    await commitEach(page, [{ type: "claim", data: { job: "1", by: "me" } }]);
    await expect.poll(getText).toEqual(["me", "offline seq=0 notes=0 pending=claim"]);
    await getNode().seed(storeId, 1, () => '{"job":"1","by":"other"}', "claim");
    await page.evaluate(() => tab.store.goOnline());
    await expect.poll(getText).toEqual(["other", "live seq=1 notes=0 pending="]);

    const renderCount = await page.evaluate(() => tab.jobRenderCount);
    await getNode().seed(storeId, 5);
    await expect.poll(getText).toEqual(["other", "live seq=6 notes=5 pending="]);
    expect(await page.evaluate(() => tab.jobRenderCount)).toBe(renderCount);
  });

  test("the React hooks continue after a render that a dialog has blocked for an hour", async () => {
    const page = await openTab(createStoreId(), getNode().url, true);
    await page.evaluate(() => {
      tab.renderJobs(["1"]);
      const readClock = performance.now.bind(performance);
      performance.now = () => readClock() + (tab.jobRenderCount > 1 ? 3_600_000 : 0);
    });
    await commitEach(page, [{ type: "claim", data: { job: "1", by: "me" } }]);
    const getText = () => page.evaluate(() => document.getElementById("root")?.textContent);
    await expect.poll(getText).toBe("me");
    await page.evaluate(() => tab.renderJobs(["1", "2"]));
    await commitEach(page, [{ type: "claim", data: { job: "2", by: "you" } }]);
    await expect.poll(getText).toBe("meyou");
  });

  test.each(["before", "after"])("two hooks show a whole atomic commit if one mounts %s it", async (mountOrder) => {
    const page = await openTab(createStoreId(), getNode().url, true);
    const texts = await page.evaluate(async (mountOrder) => {
      const timers: (() => void)[] = [];
      const { setTimeout } = globalThis;
      const readText = async () => {
        await new Promise((resolve) => setTimeout(resolve));
        return document.getElementById("root")?.textContent;
      };
      Object.assign(globalThis, { setTimeout: (callback: () => void) => -timers.push(callback) });
      tab.renderJobs(mountOrder === "before" ? ["1", "2"] : ["1"]);
      await tab.store.commit({ type: "claim", data: { job: "3", by: "me" } });
      await tab.store.commitAtomic(["1", "2"].map((job) => ({ type: "claim", data: { job, by: "me" } })));
      tab.renderJobs(["1", "2"]);
      const texts = [await readText()];
      for (const runTimer of timers.splice(0)) {
        runTimer();
        texts.push(await readText());
      }
      Object.assign(globalThis, { setTimeout });
      return [...new Set(texts)];
    }, mountOrder);
    expect(texts).toEqual(mountOrder === "before" ? ["nobodynobody", "meme"] : ["meme"]);
  });
});
