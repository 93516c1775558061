// Opens the storages that the releases wrote, and expects what each release showed for them.
import { copyFileSync, readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import { sqliteFileStorage } from "../src/node.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { createTemporaryPath, openDevice, readServerLog, startOwnNode } from "./support/fixture.js";
import { commitAndSync, FIXTURE_STORE_ID, observeState } from "./support/observe.js";
import { watchOwnBackfill } from "./support/own-backfill.js";
import { readOwnLog } from "./support/own-log.js";

type State = Awaited<ReturnType<typeof observeState>>;

const RELEASES = ["4a471a4", "0ceb210", "02d9d12f", "2bc2600b"];

const getFixtureUrl = (name: string) => new URL(`../testdata/${name}`, import.meta.url);
const readFixture = (name: string) => readFileSync(getFixtureUrl(name), "utf8");

async function startNodeWithLog(events: State["retained"]): Promise<string> {
  const { url } = await startOwnNode("--allowed-origins=*");
  for (const { seq, clientId, id, type, data, conflictKeys } of events) {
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
  return url;
}

async function checkUpgrade(
  stateName: string,
  observeDevice: (tokens: string[]) => Promise<State>,
  syncDevice: (url: string) => Promise<void>,
): Promise<void> {
  const expected: State = JSON.parse(readFixture(stateName));
  expect(await observeDevice(expected.tokens)).toEqual(expected);
  expect(await observeDevice(expected.tokens), "after the migration").toEqual(expected);

  const url = await startNodeWithLog(expected.retained);
  await syncDevice(url);
  const log = await readServerLog(FIXTURE_STORE_ID, url);
  const storedEvents = [...expected.retained, ...expected.pending];
  expect(log.slice(0, -1)).toEqual(storedEvents.map((event, index) => ({ ...event, seq: index + 1 })));
  const view = { ...expected.view, count: log.length, ticket: 3 };
  expect(await observeDevice([])).toMatchObject({ view, pending: [], retained: log });
}

test.each(RELEASES)("a SQLite storage of %s opens and syncs", async (release) => {
  const path = createTemporaryPath();
  copyFileSync(getFixtureUrl(`${release}/sqlite.db`), path);
  await checkUpgrade(
    `${release}/sqlite-state.json`,
    (tokens) => observeState(sqliteFileStorage(path), tokens),
    (url) => commitAndSync(sqliteFileStorage(path), url),
  );
});

test("a storage of the first release reads its own events that precede the retained ones", async () => {
  const path = createTemporaryPath();
  copyFileSync(getFixtureUrl("4a471a4/sqlite.db"), path);
  const storage = sqliteFileStorage(path);
  // Later events of other clients would have displaced these.
  const database = await storage.open({});
  const { confirmed } = await database.runBatch({ append: {}, deleteThrough: {}, readAfter: { confirmed: 0 } });
  await database.runBatch({ append: {}, deleteThrough: { confirmed: confirmed?.at(-1)?.key ?? 0 }, readAfter: {} });
  await database.close();
  expect((await readOwnLog(storage)).events).toEqual([]);

  const url = await startNodeWithLog(JSON.parse(readFixture("4a471a4/sqlite-state.json")).retained);
  const isBackfilled = watchOwnBackfill();
  const store = await openDevice(FIXTURE_STORE_ID, url, { storage });
  await store.waitUntilSynced();
  await expect.poll(isBackfilled).toBe(true);
  await store.close();
  const expected = (await readServerLog(FIXTURE_STORE_ID, url)).filter(({ clientId }) => clientId === store.clientId);
  expect((await readOwnLog(storage)).events).toMatchObject(expected);
});

describeBrowsers(
  ({ loadPage }) => {
    test.each(RELEASES)("an IndexedDB storage of %s opens and syncs", async (release) => {
      const page = await loadPage();
      await page.evaluate((dump) => released.restoreDatabase(dump), readFixture(`${release}/indexeddb.json`));
      await checkUpgrade(
        `${release}/indexeddb-state.json`,
        async (tokens) => JSON.parse(await page.evaluate((list) => released.observeState(list), tokens)),
        (url) => page.evaluate((nodeUrl) => released.commitAndSync(nodeUrl), url),
      );
    });
  },
  fileURLToPath(new URL("support/released-page.ts", import.meta.url)),
);
