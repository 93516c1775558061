// Opens the storages that commit 4a471a4 wrote, and expects what that commit showed for them.
import { copyFileSync, readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import { sqliteFileStorage } from "../src/node.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { createTemporaryPath, readServerLog, startOwnNode } from "./support/fixture.js";
import { commitAndSync, FIXTURE_STORE_ID, observeState } from "./support/observe.js";

type State = Awaited<ReturnType<typeof observeState>>;

const getFixtureUrl = (name: string) => new URL(`../testdata/4a471a4/${name}`, import.meta.url);
const readFixture = (name: string) => readFileSync(getFixtureUrl(name), "utf8");

async function checkUpgrade(
  stateName: string,
  observeDevice: (tokens: string[]) => Promise<State>,
  syncDevice: (url: string) => Promise<void>,
): Promise<void> {
  const expected: State = JSON.parse(readFixture(stateName));
  expect(await observeDevice(expected.tokens)).toEqual(expected);
  expect(await observeDevice(expected.tokens), "after the migration").toEqual(expected);

  const { url } = await startOwnNode("--allowed-origins=*");
  for (const { seq, clientId, id, type, data, conflictKeys } of expected.retained) {
    const response = await fetch(`${url}/v1/stores/${FIXTURE_STORE_ID}/events`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({
        client_id: clientId,
        base_seq: seq - 1,
        events: [{ id, type, data, conflict_keys: conflictKeys }],
      }),
    });
    expect(response.status, await response.text()).toBe(200);
  }
  await syncDevice(url);
  const log = await readServerLog(FIXTURE_STORE_ID, url);
  const storedEvents = [...expected.retained, ...expected.pending];
  expect(log.slice(0, -1)).toEqual(storedEvents.map((event, index) => ({ ...event, seq: index + 1 })));
  const view = { ...expected.view, count: log.length, ticket: 3 };
  expect(await observeDevice([])).toMatchObject({ view, pending: [], retained: log });
}

test("a released SQLite storage opens and syncs", async () => {
  const path = createTemporaryPath();
  copyFileSync(getFixtureUrl("sqlite.db"), path);
  await checkUpgrade(
    "sqlite-state.json",
    (tokens) => observeState(sqliteFileStorage(path), tokens),
    (url) => commitAndSync(sqliteFileStorage(path), url),
  );
});

describeBrowsers(
  ({ loadPage }) => {
    test("a released IndexedDB storage opens and syncs", async () => {
      const page = await loadPage();
      await page.evaluate((dump) => released.restoreDatabase(dump), readFixture("indexeddb.json"));
      await checkUpgrade(
        "indexeddb-state.json",
        async (tokens) => JSON.parse(await page.evaluate((list) => released.observeState(list), tokens)),
        (url) => page.evaluate((nodeUrl) => released.commitAndSync(nodeUrl), url),
      );
    });
  },
  fileURLToPath(new URL("support/released-page.ts", import.meta.url)),
);
