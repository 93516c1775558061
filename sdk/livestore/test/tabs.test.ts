// LiveStore's web adapter in Chromium, whose tabs share one leader.
import { mkdtempSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import { build, type InlineConfig, type PreviewServer, preview } from "vite";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { launchChromium, shouldSkipBrowserTests } from "../../client/test/support/browser.js";
import { launchFirefox } from "../../client/test/support/firefox.js";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { createStoreId, createTexts, events, openDevice, readServerNotes } from "./support/device.js";

const REFUSAL_PATTERN = /wrap the adapter in guardAdapter/;

interface TabOptions {
  readonly disableFastPath?: boolean;
  readonly awaitSharedWorkerTermination?: boolean;
  /** Keeps the leader's events pending. */
  readonly rejectsPushes?: boolean;
  /** Makes the tab wait for startPull after it has its snapshot. */
  readonly delaysPull?: boolean;
  /** The same, but before the tab reserves its sessionId. */
  readonly delaysSessionLock?: boolean;
  /** The default is true. */
  readonly isGuarded?: boolean;
  /** Some values change the tab's leader; see support/web/worker.mjs. */
  readonly sessionId?: string;
  /** Aborts the store's signal this long after the tab has created its worker. */
  readonly abortDelayMs?: number;
  /** An event type that the tab's version adds. Its leader needs the sessionId "upgraded". */
  readonly addedType?: string;
  /** Gives the shared worker another URL, like a later build of the app. */
  readonly sharedWorkerQuery?: string;
}

declare const tab: {
  startPull?(): void;
  onAbort?(): void;
  abortSignal(): void;
  commitImmediately(texts: string[]): void;
  getSessionId(): string;
  getPendingCount(): number;
  getHead(): string;
  streamedTexts: string[];
  readEvents(eventCount: number, options: object): Promise<string[]>;
  openStore(storeId: string, url: string, options: TabOptions): Promise<void>;
  shutDownAfter(texts: string[]): Promise<void>;
  commitNotes(texts: string[]): Promise<void>;
  listNotes(): string[];
};

/** Runs in a tab. */
async function stealSessionLocks(): Promise<void> {
  for (const { name = "" } of (await navigator.locks.query()).held ?? []) {
    if (name.startsWith("lineal-session-")) await navigator.locks.request(name, { steal: true }, () => {});
  }
}

async function closeSharedWorker(page: Page, storeId: string): Promise<void> {
  const session = await page.context().newCDPSession(page);
  const { targetInfos } = await session.send("Target.getTargets");
  const worker = targetInfos.find(({ type, title }) => type === "shared_worker" && title.includes(storeId));
  await session.send("Target.closeTarget", { targetId: worker?.targetId ?? "" });
}

describe.skipIf(shouldSkipBrowserTests())("tabs", () => {
  let directory: string;
  let site: PreviewServer;
  let origin: string;
  let node: TestNode;
  beforeAll(async () => {
    directory = createTemporaryDirectory();
    const config: InlineConfig = {
      root: fileURLToPath(new URL("support/web", import.meta.url)),
      configFile: false,
      logLevel: "error",
      define: { "import.meta.env.DEV": "false", "process.env.NODE_ENV": '"production"' },
      worker: { format: "es" },
      build: { target: "esnext", minify: false, outDir: join(directory, "site") },
      preview: { host: "127.0.0.1", port: 0 },
    };
    await build(config);
    site = await preview(config);
    origin = new URL(site.resolvedUrls?.local[0] as string).origin;
    node = await TestNode.start(`--allowed-origins=${origin}`);
  });
  afterAll(async () => {
    await node?.destroy();
    await site?.close();
    rmSync(directory, { recursive: true, force: true });
  });

  /** Returns a function that opens the store in a new tab. */
  async function launchBrowser(storeId: string, options: TabOptions = {}) {
    const browser = await launchChromium(join(directory, storeId));
    onTestFinished(() => browser.close());
    return async () => {
      const page = await browser.newPage();
      page.on("console", (message) => message.type() === "error" && console.error(message.text()));
      await page.goto(origin);
      await page.evaluate((values) => tab.openStore(...values), [storeId, node.url, options] as const);
      return page;
    };
  }

  test.each([0, 1])("the other tabs' commits are stored after tab %i of 3 shuts its store down", async (tabIndex) => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId, { disableFastPath: true });
    const pages = [await openTab(), await openTab(), await openTab()];
    const expected: string[] = [];
    const commitInEachTab = async () => {
      for (const page of pages) {
        expected.push(`note${expected.length}`);
        await page.evaluate((texts) => tab.commitNotes(texts), expected.slice(-1));
        await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(expected);
      }
    };
    await commitInEachTab();
    const queuedTexts = createTexts("queued", 150);
    expected.push(...queuedTexts);
    await pages.splice(tabIndex, 1)[0]?.evaluate((texts) => tab.shutDownAfter(texts), queuedTexts);
    await commitInEachTab();
    pages.push(await openTab());
    await commitInEachTab();
  });

  test.each(["none", "open", "closed"])(
    "a tab without guardAdapter does not open, guardedTab=%s",
    async (guardedTab) => {
      const options = { isGuarded: true, rejectsPushes: true };
      const openTab = await launchBrowser(createStoreId(), options);
      const guardedPage = guardedTab === "none" ? undefined : await openTab();
      if (guardedTab === "closed") await guardedPage?.evaluate(() => tab.shutDownAfter(["first"]));
      options.isGuarded = false;
      // Without a state file, only the second opening uses the fast path.
      for (let index = 0; index < (guardedPage ? 1 : 2); index++)
        await expect(openTab().then(() => "opened")).rejects.toThrow(REFUSAL_PATTERN);
      options.isGuarded = true;
      const page = await openTab();
      await page.evaluate(() => tab.commitNotes(["a"]));
      await expect.poll(() => page.evaluate(() => tab.getPendingCount())).toBe(0);
    },
  );

  test("a tab without guardAdapter on the state file of another backend gets no remote event", async () => {
    const storeId = createStoreId();
    const options = { isGuarded: false, sessionId: "unsynced" };
    const openTab = await launchBrowser(storeId, options);
    const first = await openTab();
    await first.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => first.evaluate(() => tab.getPendingCount())).toBe(0);
    await first.close();
    await node.seed(storeId, 1, () => '{"text":"remote"}', "noteAdded");

    // The fast path opens the file before the provider has locked it.
    options.sessionId = "unguarded";
    const unguarded = await openTab();
    const texts = createTexts("b", 30);
    await unguarded.evaluate((texts) => tab.commitNotes(texts), texts);
    await expect.poll(() => unguarded.evaluate(() => tab.getPendingCount())).toBe(0);
    expect(await unguarded.evaluate(() => tab.listNotes())).toEqual(["wrong", "a", ...texts]);
    await expect(openTab().then(() => "opened")).rejects.toThrow(REFUSAL_PATTERN);

    options.isGuarded = true;
    options.sessionId = "guarded";
    const guarded = await openTab();
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["remote", "a", ...texts]);
    // The provider has rebuilt the state.
    await expect.poll(() => guarded.evaluate(() => tab.listNotes())).toEqual(["remote", "a", ...texts]);
  });

  test("without SharedWorker, the tabs that wait for the files open in turn", async () => {
    const storeId = createStoreId();
    const browser = await launchChromium(join(directory, storeId));
    onTestFinished(() => browser.close());
    await browser.addInitScript("delete globalThis.SharedWorker");
    const pages = await Promise.all([0, 1, 2].map(() => browser.newPage()));
    for (const page of pages) await page.goto(origin);
    const openings = new Map(
      pages.map((page) => {
        const opening = page.evaluate((values) => tab.openStore(...values), [storeId, node.url, {}] as const);
        return [page, opening.then(() => page)];
      }),
    );
    while (openings.size > 0) {
      const page = await Promise.race(openings.values());
      openings.delete(page);
      const waitingPages = [...openings.keys()];
      const countWorkers = () => waitingPages.flatMap((waiting) => waiting.workers()).length;
      await expect.poll(countWorkers).toBe(Math.min(waitingPages.length, 1));
      await page.close();
    }
  });

  test("a store opens after a signal has aborted its opening", async () => {
    const storeId = createStoreId();
    const page = await (await launchBrowser(storeId))();
    await page.evaluate(() => tab.shutDownAfter(["a"]));
    const results = await page.evaluate(
      async ([storeId, url]) => {
        const aborted = tab.openStore(storeId, url, { abortDelayMs: 0 });
        const reopened = new Promise((resolve) => {
          tab.onAbort = () => resolve(tab.openStore(storeId, url, {}));
        });
        return (await Promise.allSettled([aborted, reopened])).map(({ status }) => status);
      },
      [storeId, node.url] as const,
    );
    expect(results).toEqual(["rejected", "fulfilled"]);
    await page.evaluate(() => tab.commitNotes(["b"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a", "b"]);
  });

  test.each([
    { sessionId: "failing", message: "", hasSharedWorker: true },
    { sessionId: "failing", message: "", hasSharedWorker: false },
    { sessionId: "refused", message: 'table "tags" has no primary key', hasSharedWorker: true },
    { sessionId: "refused", message: 'table "tags" has no primary key', hasSharedWorker: false },
  ])(
    "a $sessionId migration hook fails only that opening, hasSharedWorker=$hasSharedWorker",
    async ({ sessionId, message, hasSharedWorker }) => {
      const storeId = createStoreId();
      const browser = await launchChromium(join(directory, storeId));
      onTestFinished(() => browser.close());
      if (!hasSharedWorker) await browser.addInitScript("delete globalThis.SharedWorker");
      const page = await browser.newPage();
      await page.goto(origin);
      const openStore = (options: TabOptions) =>
        page.evaluate((values) => tab.openStore(...values), [storeId, node.url, options] as const);
      await expect(openStore({ sessionId })).rejects.toThrow(message || undefined);
      await openStore({});
    },
  );

  test("a duplicated tab stores a commit that equals the original tab's", async () => {
    const storeId = createStoreId();
    const page = await (await launchBrowser(storeId))();
    // Like the browser's command that duplicates a tab, window.open copies sessionStorage.
    const [copy] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void open(location.href))]);
    await copy.waitForFunction(() => "tab" in globalThis);
    const committed = copy.evaluate((values) => tab.openStore(...values).then(() => tab.shutDownAfter(["equal"])), [
      storeId,
      node.url,
      { delaysPull: true },
    ] as const);
    await expect.poll(() => copy.evaluate(() => !!tab.startPull)).toBe(true);
    await page.evaluate(() => tab.commitImmediately(["equal"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["equal"]);
    await copy.evaluate(() => tab.startPull?.());
    await committed;
    await page.evaluate(() => tab.commitImmediately(["last"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toContain("last");
    expect(await readServerNotes(storeId, [node.url])).toEqual(["equal", "equal", "last"]);
  });

  test("a reload keeps the suffix of a sessionId after the other tab has closed", async () => {
    const [storeId, options] = [createStoreId(), { sessionId: "shared" }];
    const openTab = await launchBrowser(storeId, options);
    const [original, copy] = [await openTab(), await openTab()];
    const copyId = await copy.evaluate(() => tab.getSessionId());
    expect(copyId).toMatch(/^shared-./);
    await original.evaluate(() => tab.shutDownAfter([]));
    await original.close();
    for (const storeCount of [2, 1]) {
      await copy.reload();
      for (let storeIndex = 0; storeIndex < storeCount; storeIndex++) {
        await copy.evaluate((values) => tab.openStore(...values), [storeId, node.url, options] as const);
        const sessionId = await copy.evaluate(() => tab.getSessionId());
        expect(sessionId).toMatch(/^shared-./);
        expect(sessionId === copyId).toBe(storeIndex === 0);
      }
    }
  });

  test("a tab does not get the suffix of a closed tab's sessionId", async () => {
    const openTab = await launchBrowser(createStoreId(), { sessionId: "shared" });
    await openTab();
    const firstCopy = await openTab();
    const firstId = await firstCopy.evaluate(() => tab.getSessionId());
    await firstCopy.evaluate(() => tab.shutDownAfter([]));
    expect(await (await openTab()).evaluate(() => tab.getSessionId())).not.toBe(firstId);
  });

  test("a tab stores a commit that equals that of a tab with its sessionId, which closed during its start", async () => {
    const [storeId, options] = [createStoreId(), { sessionId: "leader", delaysSessionLock: false }];
    const openTab = await launchBrowser(storeId, options);
    await openTab();
    options.sessionId = "shared";
    const original = await openTab();
    const copy = await original.context().newPage();
    await copy.goto(origin);
    const committed = copy.evaluate(
      (values) => tab.openStore(...values).then(() => tab.commitImmediately(["equal", "last"])),
      [storeId, node.url, { ...options, delaysSessionLock: true }] as const,
    );
    await expect.poll(() => copy.evaluate(() => !!tab.startPull)).toBe(true);
    await original.evaluate(() => tab.shutDownAfter(["equal"]));
    await original.close();
    await copy.evaluate(() => tab.startPull?.());
    await committed;
    await expect.poll(() => readServerNotes(storeId, [node.url])).toContain("last");
    expect(await readServerNotes(storeId, [node.url])).toEqual(["equal", "equal", "last"]);
  });

  test("a push confirms no equal commit of another tab with its sessionId", async () => {
    const [storeId, texts] = [createStoreId(), Array<string>(100).fill("equal")];
    const openTab = await launchBrowser(storeId, { sessionId: "shared" });
    const original = await openTab();
    // The push of a closed tab can also outlast the lock for its sessionId.
    await original.evaluate(stealSessionLocks);
    const copy = await openTab();
    expect(await copy.evaluate(() => tab.getSessionId())).toBe("shared");
    await Promise.all([original, copy].map((page) => page.evaluate((texts) => tab.commitNotes(texts), texts)));
    await copy.evaluate(() => tab.shutDownAfter([]));
    await original.evaluate(() => tab.commitImmediately(["last"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toContain("last");
    expect(await readServerNotes(storeId, [node.url])).toEqual([...texts, ...texts, "last"]);
  });

  test("the next leader confirms no commit with an equal event that the server has confirmed", async () => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId, { sessionId: "shared" });
    const original = await openTab();
    await original.evaluate(stealSessionLocks);
    const copy = await openTab();
    expect(await copy.evaluate(() => tab.getSessionId())).toBe("shared");
    await copy.evaluate(() => tab.commitImmediately(["first"]));
    await expect.poll(() => original.evaluate(() => tab.listNotes())).toEqual(["first"]);
    // The leader ends before it delivers another update. Effect's scheduler also uses a port.
    await original.workers()[0]?.evaluate(() => {
      MessagePort.prototype.postMessage = new Proxy(MessagePort.prototype.postMessage, {
        apply: (target, port, parameters) => Array.isArray(parameters[0]) || Reflect.apply(target, port, parameters),
      });
    });
    for (const text of ["equal", "second", "third"]) {
      await original.evaluate((text) => tab.commitImmediately([text]), text);
      await expect.poll(() => readServerNotes(storeId, [node.url])).toContain(text);
    }
    await copy.evaluate(() => tab.commitImmediately(["equal", "last"]));
    await original.close();
    await expect.poll(() => readServerNotes(storeId, [node.url])).toContain("last");
    expect(await readServerNotes(storeId, [node.url])).toEqual(["first", "equal", "second", "third", "equal", "last"]);
  });

  test("a store that reopens during its shutdown keeps equal commits and its sessionId", async () => {
    const [storeId, texts] = [createStoreId(), Array<string>(300).fill("equal")];
    const openTab = await launchBrowser(storeId);
    await openTab();
    const page = await openTab();
    const sessionId = await page.evaluate(() => tab.getSessionId());
    await page.evaluate(
      async ({ storeId, url, texts }) => {
        tab.commitImmediately(texts);
        tab.abortSignal();
        await tab.openStore(storeId, url, {});
        tab.commitImmediately(["equal", "last"]);
      },
      { storeId, url: node.url, texts },
    );
    await expect.poll(() => readServerNotes(storeId, [node.url])).toContain("last");
    expect(await readServerNotes(storeId, [node.url])).toEqual([...texts, "equal", "last"]);
    expect(await page.evaluate(() => tab.getSessionId())).toBe(sessionId);
    await page.reload();
    await page.evaluate((values) => tab.openStore(...values), [storeId, node.url, {}] as const);
    expect(await page.evaluate(() => tab.getSessionId())).toBe(sessionId);
  });

  test.each([false, true])("a tab that starts after an unknown event syncs, closesLeader=%s", async (closesLeader) => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId);
    const leaderPage = await openTab();
    await leaderPage.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a"]);
    await node.seed(storeId, 1, () => '{"text":"unknown"}', "unknown");
    await expect.poll(() => leaderPage.evaluate(() => tab.getHead())).toBe("e2");
    if (closesLeader) await leaderPage.close();

    const page = await openTab();
    await page.evaluate(() => tab.commitNotes(["b"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a", "unknown", "b"]);
    expect(await page.evaluate(() => tab.listNotes())).toEqual(["a", "b"]);
  });

  test.each([
    { eventCount: 2, options: {} },
    { eventCount: Infinity, options: { filter: ["noteAdded"], until: { global: 3, client: 0, rebaseGeneration: 0 } } },
  ])("store.events() continues with the next leader, options=$options", async ({ eventCount, options }) => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId);
    const [leaderPage, page] = [await openTab(), await openTab()];
    const reading = page.evaluate((values) => tab.readEvents(...values), [eventCount, options] as const);
    await page.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => page.evaluate(() => tab.streamedTexts)).toEqual(["a"]);
    await leaderPage.close();
    await page.evaluate(() => tab.commitNotes(["b"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a", "b"]);
    await node.seed(storeId, 1, () => "{}", "valueSet");
    expect(await reading).toEqual(["a", "b"]);
  });

  test("the other tabs store their commits and keep syncing after the shared worker's process crashes", async () => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId);
    const [firstPage, secondPage, thirdPage] = [await openTab(), await openTab(), await openTab()];
    await firstPage.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a"]);
    // Chromium runs the shared worker in the process of the first tab.
    const crash = firstPage.waitForEvent("crash");
    (await firstPage.context().newCDPSession(firstPage)).send("Page.crash").catch(() => {});
    await crash;
    await secondPage.evaluate(() => tab.commitImmediately(["b"]));
    await thirdPage.evaluate(() => tab.commitImmediately(["c"]));
    await expect.poll(async () => (await readServerNotes(storeId, [node.url])).sort()).toEqual(["a", "b", "c"]);
    for (const page of [secondPage, thirdPage, await openTab()])
      await expect.poll(async () => [...(await page.evaluate(() => tab.listNotes()))].sort()).toEqual(["a", "b", "c"]);
  });

  test("all tabs keep syncing if only the shared worker ends", async () => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId);
    const [leaderPage, page] = [await openTab(), await openTab()];
    const expected: string[] = [];
    for (const round of [1, 2]) {
      await closeSharedWorker(page, storeId);
      for (const [index, author] of [leaderPage, page].entries()) {
        expected.push(`note${round}${index}`);
        await author.evaluate((texts) => tab.commitImmediately(texts), expected.slice(-1));
      }
      await expect.poll(async () => (await readServerNotes(storeId, [node.url])).sort()).toEqual(expected);
      for (const reader of [leaderPage, page])
        await expect.poll(async () => [...(await reader.evaluate(() => tab.listNotes()))].sort()).toEqual(expected);
    }
  });

  test("a tab that gives up a paused shared worker joins it again", async () => {
    const storeId = createStoreId();
    const page = await (await launchBrowser(storeId))();
    // The worker seems to lack its lock, and gets no request, until the tab starts another.
    await page.evaluate(async () => {
      const [{ postMessage }, query] = [MessagePort.prototype, navigator.locks.query];
      navigator.locks.query = async () => ({});
      MessagePort.prototype.postMessage = function (this: MessagePort, ...parameters: unknown[]) {
        const [, request] = Array.isArray(parameters[0]) ? parameters[0] : [];
        if (request?.[2]?._tag !== "GetLeaderHead") Reflect.apply(postMessage, this, parameters);
      };
      await new Promise<void>((resolve) => {
        Reflect.construct = new Proxy(Reflect.construct, {
          apply(construct, _, parameters) {
            if (parameters[0].name === "SharedWorker") resolve();
            return Reflect.apply(construct, Reflect, parameters);
          },
        });
      });
      [MessagePort.prototype.postMessage, navigator.locks.query] = [postMessage, query];
    });
    await page.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a"]);
  });

  test("a tab shuts down if its shared worker ends and cannot start again", async () => {
    const storeId = createStoreId();
    const page = await (await launchBrowser(storeId))();
    await page.evaluate(() => {
      Reflect.construct = new Proxy(Reflect.construct, {
        apply: (construct, _, [target, parameters, newTarget = target]) =>
          construct(target, target.name === "SharedWorker" ? ["/absent.js"] : parameters, newTarget),
      });
    });
    await closeSharedWorker(page, storeId);
    await expect.poll(() => page.evaluate(() => tab.listNotes()).catch(String)).toContain("has been shut down");
  });

  test("a tab stays open after the shared worker of another build has taken the termination lock", async () => {
    const storeId = createStoreId();
    const page = await (await launchBrowser(storeId))();
    const readHolderId = () =>
      page.evaluate(async () => {
        const { held = [] } = await navigator.locks.query();
        return held.find(({ name }) => name?.includes("termination-lock"))?.clientId;
      });
    const holderId = await readHolderId();
    const otherPage = await page.context().newPage();
    await otherPage.goto(origin);
    const parameters = [storeId, node.url, { sharedWorkerQuery: "build=2" }] as const;
    await otherPage.evaluate((values) => void tab.openStore(...values), parameters);
    await expect.poll(readHolderId).not.toBe(holderId);
    await otherPage.close();
    await expect.poll(readHolderId).toBeUndefined();
    // The tab gives the worker up after 5 checks without a response.
    await page.evaluate(async () => {
      const query = navigator.locks.query.bind(navigator.locks);
      let queryCount = 0;
      await new Promise<void>((resolve) => {
        navigator.locks.query = () => query().finally(() => ++queryCount > 6 && resolve());
      });
    });
    await page.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a"]);
  });

  test("a tab opens only beside a leader with the same event types", async () => {
    const storeId = createStoreId();
    const openOldTab = await launchBrowser(storeId);
    const oldPage = await openOldTab();
    await node.seed(storeId, 1, () => '{"text":"copy"}', "noteCopied");
    await expect.poll(() => oldPage.evaluate(() => tab.getHead())).toBe("e1");
    const newPage = await oldPage.context().newPage();
    await newPage.goto(origin);
    const parameters = [storeId, node.url, { addedType: "noteCopied", sessionId: "upgraded" }] as const;
    const openNewStore = () => newPage.evaluate((values) => tab.openStore(...values), parameters);
    await expect(openNewStore()).rejects.toThrow(/another version of the app.*event "noteCopied"/);
    await oldPage.evaluate(() => tab.commitNotes(["old"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["copy", "old"]);

    await oldPage.evaluate(() => tab.shutDownAfter([]));
    await openNewStore();
    expect(await newPage.evaluate(() => tab.listNotes())).toEqual(["copy", "old"]);
    await expect(openOldTab().then(() => "opened")).rejects.toThrow("another version of the app");
  });

  test("the next leader uses its own syncPayload", async () => {
    const [storeId, options] = [createStoreId(), { rejectsPushes: true }];
    const openTab = await launchBrowser(storeId, options);
    const firstPage = await openTab();
    options.rejectsPushes = false;
    const secondPage = await openTab();
    await firstPage.close();
    await secondPage.evaluate(() => tab.commitNotes(["a"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a"]);
    const thirdPage = await openTab();
    await secondPage.close();
    await thirdPage.evaluate(() => tab.commitNotes(["b"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["a", "b"]);
  });

  test.skipIf(shouldSkipBrowserTests("firefox"))("a Firefox tab reopens its store after a shutdown", async () => {
    const [storeId, texts] = [createStoreId(), createTexts("a", 5)];
    const browser = await launchFirefox(mkdtempSync(join(directory, "firefox-")));
    onTestFinished(() => browser.close());
    const page = await browser.newPage();
    await page.goto(origin);
    const notes = await page.evaluate(
      async ({ storeId, url, texts }) => {
        for (const text of texts) {
          await tab.openStore(storeId, url, { rejectsPushes: true });
          await tab.shutDownAfter([text]);
        }
        await tab.openStore(storeId, url, {});
        return tab.listNotes();
      },
      { storeId, url: node.url, texts },
    );
    expect(notes).toEqual(texts);
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(texts);
  });

  test("awaitSharedWorkerTermination ends the shared worker", async () => {
    const page = await (await launchBrowser(createStoreId(), { awaitSharedWorkerTermination: true }))();
    await page.evaluate(() => tab.shutDownAfter(["a"]));
    await expect.poll(() => page.evaluate(async () => (await navigator.locks.query()).held)).toEqual([]);
  });

  test("the next leader waits for the files that the previous one still has open", async () => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId);
    const [leaderPage, secondPage, thirdPage] = [await openTab(), await openTab(), await openTab()];
    const [leaderWorker] = leaderPage.workers();
    if (!leaderWorker) throw new Error("the first tab has no worker");
    await leaderWorker.evaluate("void deferAccessHandleClose()");
    // The second leader shuts down while it waits, and must not keep the files from the third.
    for (const [page, nextPage] of [
      [leaderPage, secondPage],
      [secondPage, thirdPage],
    ] as const) {
      await Promise.all([
        nextPage.waitForEvent("console", (message) => message.text().includes("NoModificationAllowedError")),
        page.evaluate(() => tab.shutDownAfter([])),
      ]);
    }
    await thirdPage.evaluate(() => tab.commitNotes(["third"]));
    await leaderWorker.evaluate("closeAccessHandles()");
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["third"]);
  });

  test("a leader whose start ends after its shutdown does not stall the next one's tab", async () => {
    const [storeId, options] = [createStoreId(), { sessionId: "first" }];
    const openTab = await launchBrowser(storeId, options);
    const firstPage = await openTab();
    options.sessionId = "deferred";
    const secondPage = await openTab();
    options.sessionId = "third";
    const thirdPage = await openTab();
    for (const [page, nextPage, text] of [
      [firstPage, secondPage, /^deferred$/],
      [secondPage, thirdPage, /NoModificationAllowedError/],
    ] as const) {
      await Promise.all([
        nextPage.waitForEvent("console", (message) => text.test(message.text())),
        page.evaluate(() => tab.shutDownAfter([])),
      ]);
    }
    await secondPage.workers()[0]?.evaluate("closeAccessHandles()");
    await thirdPage.evaluate(() => tab.commitNotes(["third"]));
    await expect.poll(() => thirdPage.evaluate(() => tab.getPendingCount())).toBe(0);
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["third"]);
  });

  test("a tab whose snapshot request waits for a closed leader blocks no other tab", async () => {
    const storeId = createStoreId();
    const openTab = await launchBrowser(storeId, { disableFastPath: true });
    const [leaderPage, secondPage] = [await openTab(), await openTab()];
    const [leaderWorker] = leaderPage.workers();
    if (!leaderWorker) throw new Error("the first tab has no worker");
    await leaderWorker.evaluate("void setTimeout(() => { for (;;); })");
    const opening = openTab();
    // A tab requests its snapshot directly after it has queued for the leader's lock.
    const countLockWaiters = async () =>
      (await navigator.locks.query()).pending?.filter(({ name }) => name?.startsWith("livestore-tab-lock")).length;
    await expect.poll(() => secondPage.evaluate(countLockWaiters)).toBe(2);
    await leaderPage.close();

    await secondPage.evaluate(() => tab.commitNotes(["second"]));
    await expect.poll(() => readServerNotes(storeId, [node.url])).toEqual(["second"]);
    const thirdPage = await opening;
    await expect.poll(() => thirdPage.evaluate(() => tab.listNotes())).toEqual(["second"]);
  });

  test.each([
    { name: "a rebase", pendingTexts: ["a", "b"], disableFastPath: true },
    { name: "a rebase after the fast path", pendingTexts: ["a", "b"], disableFastPath: false },
    { name: "the first event", pendingTexts: [], disableFastPath: true },
  ])("a starting tab applies $name from a leader that has closed", async ({ pendingTexts, disableFastPath }) => {
    const storeId = createStoreId();
    const options = { disableFastPath, rejectsPushes: true };
    const leaderPage = await (await launchBrowser(storeId, options))();
    await leaderPage.evaluate((texts) => tab.commitNotes(texts), pendingTexts);
    await expect.poll(() => leaderPage.evaluate(() => tab.getPendingCount())).toBe(0);
    const page = await leaderPage.context().newPage();
    await page.goto(origin);
    const parameters = [storeId, node.url, { ...options, delaysPull: true }] as const;
    const opening = page.evaluate((values) => tab.openStore(...values), parameters);
    await expect.poll(() => page.evaluate(() => !!tab.startPull)).toBe(true);

    await node.seed(storeId, 1, () => '{"text":"remote"}', "noteAdded");
    const expected = ["remote", ...pendingTexts];
    await expect.poll(() => leaderPage.evaluate(() => tab.listNotes())).toEqual(expected);
    await Promise.all([page.waitForEvent("worker"), leaderPage.close()]);
    await page.evaluate(() => tab.startPull?.());
    await opening;
    await page.evaluate(() => tab.commitNotes(["last"]));
    await expect.poll(() => page.evaluate(() => tab.listNotes())).toEqual([...expected, "last"]);
    await expect.poll(() => page.evaluate(() => tab.getPendingCount())).toBe(0);
  });

  test.each([
    { disableFastPath: true, largeNoteCount: 0 },
    // The large note exceeds SQLite's page cache, so the state file gets uncommitted pages.
    { disableFastPath: false, largeNoteCount: 1 },
  ])(
    "a tab that starts during a rebase has every note, disableFastPath=$disableFastPath",
    async ({ disableFastPath, largeNoteCount }) => {
      const storeId = createStoreId();
      const options = { disableFastPath, rejectsPushes: true };
      const leaderPage = await (await launchBrowser(storeId, options))();
      await leaderPage.evaluate(() => tab.commitNotes(["a", "b"]));
      await expect.poll(() => leaderPage.evaluate(() => tab.getPendingCount())).toBe(0);
      const page = await leaderPage.context().newPage();
      await page.goto(origin);

      const texts = [...createTexts("large", largeNoteCount), ...createTexts("slow", 90)];
      await Promise.all([
        leaderPage.waitForEvent("console", (message) => message.text() === "blocked"),
        node.seed(storeId, texts.length, (index) => JSON.stringify({ text: texts[index] }), "noteAdded"),
      ]);
      await page.evaluate((values) => tab.openStore(...values), [storeId, node.url, options] as const);
      await expect.poll(() => leaderPage.evaluate(() => tab.listNotes())).toEqual([...texts, "a", "b"]);
      await page.evaluate(() => tab.commitNotes(["last"]));
      for (const openPage of [page, leaderPage]) {
        await expect.poll(() => openPage.evaluate(() => tab.listNotes())).toEqual([...texts, "a", "b", "last"]);
      }
    },
  );

  test.each([
    { name: "an idle leader's tab closes", closedCount: 1, otherNoteCount: 0 },
    { name: "two leaders' tabs close while they and another device commit", closedCount: 2, otherNoteCount: 100 },
  ])("a tab's commits apply once and in order if $name", async ({ closedCount, otherNoteCount }) => {
    const [storeId, urls] = [createStoreId(), [node.url]];
    const openTab = await launchBrowser(storeId);
    const leaderPages = [];
    for (let index = 0; index < closedCount; index++) leaderPages.push(await openTab());
    const lastPage = await openTab();
    const device = await openDevice(storeId, "device", { urls });
    const readLog = async (prefix = "") =>
      (await readServerNotes(storeId, urls)).filter((text) => text.startsWith(prefix));

    const [expectedTabTexts, expectedDeviceTexts]: [string[], string[]] = [[], []];
    for (const [index, leaderPage] of leaderPages.entries()) {
      const [tabTexts, deviceTexts] = [
        createTexts(`tab${index}-`, 100),
        createTexts(`device${index}-`, otherNoteCount),
      ];
      expectedTabTexts.push(...tabTexts);
      expectedDeviceTexts.push(...deviceTexts);
      const commitOnDevice = async () => {
        for (const text of deviceTexts) {
          device.store.commit(events.noteAdded({ text }));
          await sleep(20);
        }
      };
      await leaderPage.evaluate((texts) => void tab.commitNotes(texts), createTexts(`leader${index}-`, otherNoteCount));
      await Promise.all([
        lastPage.evaluate((texts) => tab.commitNotes(texts), tabTexts),
        commitOnDevice(),
        sleep(1000).then(() => leaderPage.close()),
      ]);
      await expect.poll(() => readLog("tab"), { interval: 250 }).toEqual(expectedTabTexts);
    }

    await expect.poll(() => readLog("device"), { interval: 250 }).toEqual(expectedDeviceTexts);
    for (const index of leaderPages.keys()) {
      const texts = await readLog(`leader${index}-`);
      expect(texts).toEqual(createTexts(`leader${index}-`, texts.length));
    }
    // A new tab shows the leader's state database.
    for (const page of [lastPage, await openTab()]) {
      await expect.poll(() => page.evaluate(() => tab.listNotes())).toEqual(await readLog());
    }
  });
});
