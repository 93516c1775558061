import { rmSync } from "node:fs";
import { createServer } from "node:http";
import { expect, onTestFinished, test } from "vitest";
import { shouldSkipBrowserTests } from "./support/browser.js";
import { openPage } from "./support/browser-fixture.js";
import { createTemporaryDirectory, listenOnLoopback } from "./support/server.js";
import { launchWebKit } from "./support/webkit.js";

test.skipIf(shouldSkipBrowserTests("webkit"))(
  "a page opens in WebKit although its first navigation hangs",
  async () => {
    const directory = createTemporaryDirectory();
    const browser = await launchWebKit(directory);
    let requestCount = 0;
    const server = createServer((_, response) => {
      if (++requestCount > 1) response.setHeader("Content-Type", "text/html").end("<title>loaded</title>");
    });
    onTestFinished(async () => {
      await browser.close();
      server.close().closeAllConnections();
      rmSync(directory, { recursive: true, force: true, maxRetries: 5 });
    });
    const page = await openPage(browser, await listenOnLoopback(server));
    expect(await page.evaluate(() => document.title)).toBe("loaded");
  },
);
