// LiveStore's web adapter in Chromium, whose tabs share one leader.
import { rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { build, type InlineConfig, type PreviewServer, preview } from "vite";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { launchChromium, shouldSkipBrowserTests } from "../../client/test/support/browser.js";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import { createStoreId, createTexts, events, openDevice, readServerNotes } from "./support/device.js";

declare const tab: {
  openStore(storeId: string, url: string): Promise<void>;
  commitNotes(texts: string[]): Promise<void>;
  listNotes(): string[];
};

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

  test.each([
    { name: "an idle leader's tab closes", closedCount: 1, otherNoteCount: 0 },
    { name: "two leaders' tabs close while they and another device commit", closedCount: 2, otherNoteCount: 100 },
  ])("a tab's commits apply once and in order if $name", async ({ closedCount, otherNoteCount }) => {
    const [storeId, urls] = [createStoreId(), [node.url]];
    const browser = await launchChromium(join(directory, storeId));
    onTestFinished(() => browser.close());
    const openTab = async () => {
      const page = await browser.newPage();
      page.on("console", (message) => message.type() === "error" && console.error(message.text()));
      await page.goto(origin);
      await page.evaluate(({ storeId, url }) => tab.openStore(storeId, url), { storeId, url: node.url });
      return page;
    };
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
