// Runs a suite in Chromium, Firefox and WebKit.
import { once } from "node:events";
import { rmSync } from "node:fs";
import { createServer } from "node:http";
import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, describe, expect, onTestFinished } from "vitest";
import {
  BROWSER_NAMES,
  type BrowserName,
  launchChromium,
  servePage,
  shouldSkipBrowserTests,
  type TestBrowser,
  type TestPage,
} from "./browser.js";
import { launchFirefox } from "./firefox.js";
import { createTemporaryDirectory, listenOnLoopback } from "./server.js";
import { launchWebKit } from "./webkit.js";

export const PAGE_PATH = fileURLToPath(new URL("page.tsx", import.meta.url));

export interface BrowserFixture {
  readonly browserName: BrowserName;
  /** Opens url, by default the suite's page, in a new tab. */
  loadPage(url?: string): Promise<TestPage>;
}

/** Opens url in a tab that closes with the test. An uncaught error in the tab fails the test. */
export async function openPage(browser: TestBrowser, url: string): Promise<TestPage> {
  const page = await browser.newPage();
  const errors: unknown[] = [];
  page.on("pageerror", (error) => errors.push(error));
  onTestFinished(async () => {
    await page.close();
    expect(errors).toEqual([]);
  });
  await page.goto(url);
  return page;
}

/** Defines a suite for each browser. Its page runs the script at entryPath. */
export function describeBrowsers(defineTests: (fixture: BrowserFixture) => void, entryPath = PAGE_PATH): void {
  for (const browserName of BROWSER_NAMES) {
    describe.skipIf(shouldSkipBrowserTests(browserName))(browserName, () => {
      let directory: string;
      let browser: TestBrowser;
      let site: Awaited<ReturnType<typeof servePage>>;
      beforeAll(async () => {
        directory = createTemporaryDirectory();
        site = await servePage(entryPath);
        const launchBrowser = { chromium: launchChromium, firefox: launchFirefox, webkit: launchWebKit }[browserName];
        browser = (await launchBrowser(directory)) as TestBrowser;
      });
      afterAll(async () => {
        await browser?.close();
        site?.close();
        rmSync(directory, { recursive: true, force: true, maxRetries: 5 });
      });
      defineTests({ browserName, loadPage: (url = site.url) => openPage(browser, url) });
    });
  }
}

/** Needs a page of Chromium. */
export function openDebugSession(page: TestPage) {
  return (page as Page).context().newCDPSession(page as Page);
}

/**
 * Blocks the main thread of page until a request is answered. The returned function unblocks it, and
 * returns the result of onResume, which runs in the page before any other task.
 */
export async function blockPage<Result>(
  page: TestPage,
  onResume: () => Result,
): Promise<() => Promise<Awaited<Result>>> {
  let resumePage = () => {};
  const resumed = new Promise<void>((resolve) => (resumePage = resolve));
  const server = createServer((_, response) =>
    resumed.then(() => response.setHeader("Access-Control-Allow-Origin", "*").end()),
  );
  onTestFinished(() => server.close().closeAllConnections());
  const parameters = { url: await listenOnLoopback(server), source: `return (${onResume})()` };
  const result = page.evaluate(async ({ url, source }) => {
    let phase: Int32Array | undefined;
    if (navigator.userAgent.includes("Firefox")) {
      // Firefox runs other tasks during a synchronous request, so a worker waits for the response.
      phase = new Int32Array(new SharedArrayBuffer(4));
      const script = `onmessage = ({ data }) => {
        postMessage(0);
        Atomics.wait(data, 0, 0);
        fetch("${url}").finally(() => Atomics.store(data, 0, 2));
      }`;
      const worker = new Worker(URL.createObjectURL(new Blob([script], { type: "text/javascript" })));
      worker.postMessage(phase);
      await new Promise((resolve) => (worker.onmessage = resolve));
    }
    // In Firefox and WebKit, a transaction in progress would block the other tabs too (K25).
    if (!navigator.userAgent.includes("Chrome")) {
      const { transaction } = IDBDatabase.prototype;
      let hasNewTransaction = true;
      IDBDatabase.prototype.transaction = function (...parameters) {
        hasNewTransaction = true;
        return transaction.apply(this, parameters);
      };
      while (hasNewTransaction) {
        hasNewTransaction = false;
        for (const { name = "" } of (await navigator.locks.query()).held ?? []) {
          if (!name.startsWith("lineal:")) continue;
          const request = indexedDB.open(name.replace("lineal:", ""));
          await new Promise((resolve) => (request.onsuccess = resolve));
          // Only this mode also waits for reads.
          const barrier = transaction.call(request.result, request.result.objectStoreNames, "readwrite");
          barrier.objectStore("pending").count();
          await new Promise((resolve) => (barrier.oncomplete = resolve));
          request.result.close();
        }
      }
    }
    if (phase) {
      Atomics.store(phase, 0, 1);
      Atomics.notify(phase, 0);
      while (Atomics.load(phase, 0) === 1);
      return new Function(source)();
    }
    for (const request = new XMLHttpRequest(); request.status === 0;) {
      try {
        request.open("GET", url, false);
        request.send();
      } catch (error) {
        // WebKit ends a synchronous request after 10 s.
        if ((error as Error).name !== "TimeoutError") throw error;
      }
    }
    return new Function(source)();
  }, parameters);
  // A test that fails while the page is blocked does not await the result.
  result.catch(() => {});
  await once(server, "request");
  return () => {
    resumePage();
    return result;
  };
}
