// The built page in Chromium, on three node processes. `make test-typescript` builds both.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import type { Locator, Page } from "playwright-core";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { launchChromium, shouldSkipBrowserTests } from "../../../sdk/client/test/support/browser.js";
import {
  createTemporaryDirectory,
  findUnusedUrl,
  LINEAL_PATH,
  TestNode,
} from "../../../sdk/client/test/support/server.js";
import type { BoardConfig } from "../src/config.js";

const SERVER_PATH = fileURLToPath(new URL("../dist/server.js", import.meta.url));
const [BOILER, METER, LIFT] = ["Repair the boiler", "Replace a meter", "Inspect the lift"];

async function startBoard(nodeCount: number, ...boardFlags: string[]) {
  const url = await findUnusedUrl();
  const nodes = await TestNode.startCluster(nodeCount, `--allowed-origins=${url}`);
  for (const node of nodes) onTestFinished(() => node.destroy());
  const flags = [`--port=${new URL(url).port}`, ...nodes.map((node) => `--node-url=${node.url}`)];
  const server = spawn(process.execPath, [SERVER_PATH, ...flags, ...boardFlags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  onTestFinished(() => void server.kill());
  const [output] = await Promise.race([once(server.stdout, "data"), once(server, "exit")]);
  expect(String(output)).toContain(url);

  const directory = createTemporaryDirectory();
  const browser = await launchChromium(directory);
  const pageErrors: Error[] = [];
  browser.setDefaultTimeout(60_000);
  browser.on("weberror", (event) => pageErrors.push(event.error()));
  onTestFinished(async () => {
    await browser.close();
    rmSync(directory, { recursive: true, force: true });
    expect(pageErrors).toEqual([]);
  });
  async function openPage(query = ""): Promise<Page> {
    const page = await browser.newPage();
    await page.goto(`${url}/${query}`);
    return page;
  }
  /** Appends jobCount jobs of another user. */
  async function createJobs(jobCount: number): Promise<void> {
    const { storeId }: BoardConfig = await (await fetch(`${url}/config.json`)).json();
    const formatJob = (index: number) =>
      JSON.stringify({ jobId: `extra-${index}`, by: "Dispatch", title: `Job ${index}`, createdAt: 10 + index });
    await nodes[0]?.seed(storeId, jobCount, formatJob, "job_created");
  }
  return { url, nodes, server, openPage, createJobs };
}

/** Drives one device's panel as a user does. */
class Panel {
  readonly root: Locator;

  constructor(page: Page, technician: string) {
    this.root = page.getByRole("region", { name: technician, exact: true });
  }

  findJob = (title: string) => this.root.getByRole("article").filter({ hasText: title });
  clickJobButton = (title: string, name: string) => this.findJob(title).getByRole("button", { name }).click();
  clickUndo = () => this.root.getByRole("button", { name: "Undo" }).first().click();
  toggleOffline = () => this.root.getByRole("switch").click();
  readBadges = (title: string) => this.findJob(title).locator(".badge").allTextContents();
  readNotices = () => this.root.getByRole("alert").locator("strong").allTextContents();
  readJobs = () => this.root.locator(".columns :is(h3, h4, .badge)").allTextContents();
  readNodeAddress = () => this.root.locator(".node-address").textContent();
  readStatus = () => this.root.getByRole("status").locator("> :not(.node-address)").allTextContents();

  /** Returns the rows, newest first, without their buttons. */
  readTimeline = () =>
    this.root.getByRole("listitem").evaluateAll((rows) =>
      rows.map((row) =>
        Array.from(row.querySelectorAll("span"), (span) => span.textContent)
          .join(" ")
          .trim(),
      ),
    );

  async waitUntilLive(seq: number): Promise<void> {
    await expect.poll(this.readStatus).toEqual(["Live", `${seq} confirmed`]);
  }

  async expectLatestRows(...expectedRows: string[]): Promise<void> {
    await expect.poll(async () => (await this.readTimeline()).slice(0, expectedRows.length)).toEqual(expectedRows);
  }
}

describe.skipIf(shouldSkipBrowserTests())("the dispatch board", () => {
  test("after the server has lost its data, a device recovers and lists the claim of a lost job", async () => {
    const { nodes, openPage } = await startBoard(1);
    const page = await openPage();
    const alice = new Panel(page, "Alice");
    await alice.waitUntilLive(4);
    await alice.clickJobButton(BOILER, "Claim");
    await alice.waitUntilLive(5);
    const node = nodes[0] as TestNode;
    await node.destroy();
    await Promise.all([node.restart(), promisify(execFile)(LINEAL_PATH, ["init", `--url=${node.url}`])]);

    await alice.root.getByRole("button", { name: "Recover" }).click();
    await expect.poll(alice.readNotices).toEqual([expect.stringContaining("Not restored yet")]);
    await page.reload();
    await alice.root.getByRole("button", { name: "Discard" }).click();
    await expect.poll(alice.readNotices).toEqual([]);
    await alice.waitUntilLive(0);
  });

  test("one of two claims wins, the loser is told, and both devices agree after a reload and a node kill", async () => {
    const { nodes, openPage } = await startBoard(3);
    const page = await openPage();
    const [alice, bob] = [new Panel(page, "Alice"), new Panel(page, "Bob")];
    async function expectEqualBoards(seq: number, expectedJobs: string[]): Promise<void> {
      for (const panel of [alice, bob]) {
        await panel.waitUntilLive(seq);
        await expect.poll(panel.readJobs).toEqual(expectedJobs);
      }
    }
    await alice.waitUntilLive(4);
    await bob.waitUntilLive(4);

    await bob.toggleOffline();
    await bob.clickJobButton(BOILER, "Claim");
    await bob.clickJobButton(BOILER, "Arrive");
    await bob.clickJobButton(METER, "Claim");
    await alice.clickJobButton(BOILER, "Claim");
    await alice.waitUntilLive(5);
    await expect.poll(bob.readStatus).toEqual(["Offline", "4 confirmed", "3 pending"]);

    // The switch and the pending events survive a reload.
    await page.reload();
    await bob.expectLatestRows(
      `Bob claimed “${METER}” Pending`,
      `Bob set “${BOILER}” to On site Pending`,
      `Bob claimed “${BOILER}” Pending`,
    );
    expect(await bob.readBadges(BOILER)).toEqual(["On site · Bob", "Pending"]);
    expect((await bob.readStatus())[0]).toBe("Offline");

    await bob.toggleOffline();
    const expectedNotices = ["Not applied: already claimed by Alice.", "Not applied: not claimed by Bob."];
    await expect.poll(bob.readNotices).toEqual(expectedNotices);
    await bob.expectLatestRows(
      `6 Bob claimed “${METER}”`,
      `5 Alice claimed “${BOILER}”`,
      `Bob claimed “${METER}” Rolled back`,
      `Bob set “${BOILER}” to On site Dropped: not claimed by Bob`,
      `Bob claimed “${BOILER}” Dropped: already claimed by Alice`,
    );
    const listExpectedJobs = (boilerBadge: string, meterBadge: string) => [
      ...["Open 2", LIFT, "Splice a fibre cable"],
      ...["In progress 2", BOILER, boilerBadge, METER, meterBadge, "Done 0"],
    ];
    await expectEqualBoards(6, listExpectedJobs("Claimed · Alice", "Claimed · Bob"));

    await page.reload();
    await expectEqualBoards(6, listExpectedJobs("Claimed · Alice", "Claimed · Bob"));
    expect(await bob.readNotices()).toEqual(expectedNotices);
    expect(await alice.readNotices()).toEqual([]);

    const killedAddress = await bob.readNodeAddress();
    await (nodes.find((node) => new URL(node.url).host === killedAddress) as TestNode).kill();
    await alice.clickJobButton(BOILER, "Arrive");
    await bob.clickJobButton(METER, "Arrive");
    await expectEqualBoards(8, listExpectedJobs("On site · Alice", "On site · Bob"));
    expect(await bob.readNodeAddress()).not.toBe(killedAddress);

    await page.reload();
    await expectEqualBoards(8, listExpectedJobs("On site · Alice", "On site · Bob"));
    // If the reload preceded a device's checkpoint, its last event was pending again. If that event is
    // the eighth, the seventh then rolls it back, once.
    const readTimelineWithout = async (panel: Panel, lastChange: string) => {
      const [rows, change] = [await panel.readTimeline(), `${lastChange} to On site`];
      return rows.filter(
        (row, index) => !(index === 2 && rows[0] === `8 ${change}` && row === `${change} Rolled back`),
      );
    };
    const readAliceTimeline = () => readTimelineWithout(alice, `Alice set “${BOILER}”`);
    await expect.poll(readAliceTimeline).toHaveLength(8);
    await expect.poll(() => readTimelineWithout(bob, `Bob set “${METER}”`)).toEqual(await readAliceTimeline());
  });

  test("undo appends a compensating event, and a second tab is told when it loses a conflict", async () => {
    const { openPage } = await startBoard(1);
    const page = await openPage();
    const [alice, bob] = [new Panel(page, "Alice"), new Panel(page, "Bob")];
    await alice.clickJobButton(LIFT, "Claim");
    await alice.clickJobButton(LIFT, "Arrive");
    await alice.expectLatestRows(`6 Alice set “${LIFT}” to On site`);
    await alice.clickUndo();
    await alice.expectLatestRows(`7 Alice set “${LIFT}” to Claimed (reverts an earlier change)`);
    await alice.clickJobButton(LIFT, "Release");
    await bob.expectLatestRows(
      `8 Alice released “${LIFT}”`,
      `7 Alice set “${LIFT}” to Claimed (reverts an earlier change)`,
    );
    expect(await bob.root.getByRole("button", { name: "Undo" }).count()).toBe(0);

    await alice.waitUntilLive(8);
    await alice.toggleOffline();
    await bob.clickJobButton(LIFT, "Claim");
    await bob.waitUntilLive(9);
    const secondTab = new Panel(await openPage("?device=Alice"), "Alice");
    await secondTab.clickUndo();
    await expect.poll(() => alice.readBadges(LIFT)).toEqual(["Claimed · Alice", "Pending"]);
    await secondTab.toggleOffline();
    await expect.poll(secondTab.readNotices).toEqual(["Not applied: the job has changed since."]);
    await expect.poll(() => secondTab.readBadges(LIFT)).toEqual(["Claimed · Bob"]);
    await secondTab.root.getByRole("button", { name: "Dismiss" }).click();
    await expect.poll(alice.readNotices).toEqual([]);
  });

  test("markup in titles and names stays text, and malformed events are ignored", async () => {
    const { url, nodes, openPage } = await startBoard(1);
    const [name, title] = ["<b>Zoë</b>", "<i>A &amp; B</i> \"'"];
    const page = await openPage(`?device=${encodeURIComponent(name)}&device=Bob`);
    const [author, bob] = [new Panel(page, name), new Panel(page, "Bob")];

    const { storeId }: BoardConfig = await (await fetch(`${url}/config.json`)).json();
    const payloads = ["null", '{"jobId":"9","by":"Bob","title":{},"createdAt":0}', '{"jobId":"1","by":[]}'];
    await nodes[0]?.seed(storeId, payloads.length, (index) => payloads[index] as string, "job_created");
    await author.waitUntilLive(7);

    await author.root.getByLabel("New job").fill(title);
    await author.root.getByRole("button", { name: "Add job" }).click();
    await author.clickJobButton(title, "Claim");
    await bob.expectLatestRows(
      `9 ${name} claimed “${title}”`,
      `8 ${name} added “${title}”`,
      "4 Dispatch added “Splice a fibre cable”",
    );
    await expect.poll(() => bob.readBadges(title)).toEqual([`Claimed · ${name}`]);
    expect(await page.locator("b, i").count()).toBe(0);
    expect(await author.root.getByLabel("New job").inputValue()).toBe("");
  });

  test.each([390, 1280])("the notice of a lost claim is on the screen of a long board, %d px wide", async (width) => {
    const { openPage, createJobs } = await startBoard(1);
    await createJobs(12);
    const page = await openPage();
    await page.setViewportSize({ width, height: 700 });
    const [alice, bob] = [new Panel(page, "Alice"), new Panel(page, "Bob")];
    await bob.waitUntilLive(16);
    await bob.toggleOffline();
    await bob.clickJobButton(BOILER, "Claim");
    await alice.clickJobButton(BOILER, "Claim");
    await alice.waitUntilLive(17);
    await bob.toggleOffline();
    const box = await bob.root.getByRole("alert").evaluate((notice) => notice.getBoundingClientRect().toJSON());
    expect(Math.min(box.top, box.left, 700 - box.bottom, width - box.right)).toBeGreaterThanOrEqual(0);
  });

  test("the board reloads while its server hangs or is gone, and syncs afterwards", async () => {
    const { server, openPage } = await startBoard(1);
    const page = await openPage();
    const alice = new Panel(page, "Alice");
    await alice.waitUntilLive(4);
    await expect
      .poll(() => page.evaluate(async () => (await navigator.serviceWorker.getRegistration())?.active?.state))
      .toBe("activated");
    await alice.toggleOffline();
    await alice.clickJobButton(BOILER, "Claim");
    await expect.poll(() => alice.readBadges(BOILER)).toEqual(["Claimed · Alice", "Pending"]);

    server.kill("SIGSTOP");
    try {
      await page.reload();
      await expect.poll(() => alice.readBadges(BOILER)).toEqual(["Claimed · Alice", "Pending"]);
    } finally {
      server.kill("SIGKILL");
    }
    await page.context().setOffline(true);
    await page.goto(`${page.url()}?device=Alice`);
    await expect.poll(() => alice.readBadges(BOILER)).toEqual(["Claimed · Alice", "Pending"]);
    await page.context().setOffline(false);
    await alice.toggleOffline();
    await alice.waitUntilLive(5);
  });

  test("a long title is refused whole, and text typed during a save stays", async () => {
    const { openPage } = await startBoard(1);
    const page = await openPage("?device=Alice");
    const alice = new Panel(page, "Alice");
    const input = alice.root.getByLabel("New job");
    await alice.waitUntilLive(4);
    await input.focus();
    await page.keyboard.insertText("🔧".repeat(81));
    await input.press("Enter");
    expect(await alice.root.getByRole("alert").textContent()).toBe("The title has 81 characters; the maximum is 80.");
    expect(await input.inputValue()).toBe("🔧".repeat(81));

    // An open transaction delays the save.
    const blocker = await page.evaluateHandle(async () => {
      const request = indexedDB.open((await indexedDB.databases())[0]?.name as string);
      await new Promise((resolve) => request.addEventListener("success", resolve));
      const names = Array.from(request.result.objectStoreNames);
      const objectStore = request.result.transaction(names, "readwrite").objectStore(names[0] as string);
      const state = { isBlocking: true };
      const extendTransaction = () =>
        state.isBlocking && objectStore.count().addEventListener("success", extendTransaction);
      extendTransaction();
      return state;
    });
    await input.press("Backspace");
    await input.press("Enter");
    await page.keyboard.type("Next job");
    await blocker.evaluate((state) => Object.assign(state, { isBlocking: false }));
    await alice.expectLatestRows(`5 Alice added “${"🔧".repeat(80)}”`);
    expect(await input.inputValue()).toBe("Next job");
  });

  test("a depot's columns count all jobs and show 50 at a time", async () => {
    const { openPage } = await startBoard(1, "--depot", "--job-count=400", "--event-rate=0");
    const dispatcher = new Panel(await openPage(), "Dispatcher");
    const column = dispatcher.root.getByRole("region", { name: "Open" });
    const readColumn = async () => [
      await column.locator("h3").textContent(),
      await column.getByRole("article").count(),
    ];
    await expect.poll(readColumn).toEqual(["Open 390", 50]);
    await column.getByRole("button", { name: "Show more" }).click();
    await column.getByRole("button", { name: "Claim" }).first().click();
    await expect.poll(readColumn).toEqual(["Open 389", 100]);
  });

  test("right-to-left titles do not reorder the text around them", async () => {
    const { openPage } = await startBoard(1);
    const alice = new Panel(await openPage("?device=Alice"), "Alice");
    for (const title of ["תיקון דוד 12!", "\u202egate"]) {
      await alice.root.getByLabel("New job").fill(title);
      await alice.root.getByRole("button", { name: "Add job" }).click();
      await alice.clickJobButton(title, "Claim");
      await alice.clickJobButton(title, "Arrive");
      const description = alice.root.locator(".description", { hasText: `${title}” to On site` });
      const measureOffsets = () =>
        description.evaluate((element) => {
          // The confirmation replaces the pending row, and a detached row has no layout.
          if (!element.isConnected) throw new Error("the row was replaced");
          const [walker, range] = [document.createTreeWalker(element, NodeFilter.SHOW_TEXT), new Range()];
          const offsets: number[] = [];
          while (walker.nextNode()) {
            for (let index = 0; index < (walker.currentNode as Text).length; index++) {
              range.setStart(walker.currentNode, index);
              range.setEnd(walker.currentNode, index + 1);
              offsets.push(range.getBoundingClientRect().left);
            }
          }
          return offsets;
        });
      const offsets = await vi.waitFor(measureOffsets, { timeout: 60_000 });
      const titleOffsets = offsets.splice("Alice set “".length, title.length);
      expect(titleOffsets.at(-1)).toBeLessThan(titleOffsets[1] as number);
      expect(offsets).toEqual(offsets.toSorted((left, right) => left - right));
    }
  });

  test("Undo and the row of a lost claim outlast 120 other events", async () => {
    const { openPage, createJobs } = await startBoard(1);
    const page = await openPage();
    const [alice, bob] = [new Panel(page, "Alice"), new Panel(page, "Bob")];
    await bob.waitUntilLive(4);
    await bob.toggleOffline();
    await bob.clickJobButton(BOILER, "Claim");
    await alice.clickJobButton(BOILER, "Claim");
    await alice.waitUntilLive(5);
    await createJobs(120);
    await bob.toggleOffline();
    await bob.expectLatestRows("125 Dispatch added “Job 119”");
    await expect.poll(bob.readTimeline).toContain(`Bob claimed “${BOILER}” Dropped: already claimed by Alice`);
    await alice.expectLatestRows("125 Dispatch added “Job 119”");
    expect(await alice.root.getByRole("button", { name: "Undo" }).count()).toBe(1);

    await page.reload();
    await alice.waitUntilLive(125);
    await alice.clickUndo();
    await bob.expectLatestRows(`126 Alice released “${BOILER}” (reverts an earlier change)`);
    expect(await bob.root.getByText("Undo").count()).toBe(0);
  });
});
