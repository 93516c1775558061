import { copyFileSync } from "node:fs";
import Database from "better-sqlite3";
import { describe, expect, test } from "vitest";
import type { Server, Store, StoreOptions } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import {
  createTemporaryPath,
  failAfter,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
  startProxy,
} from "./support/fixture.js";
import { collect, type Events, listEvents, type Values } from "./support/jobs.js";
import { FIXTURE_STORE_ID } from "./support/observe.js";
import { createStoreId } from "./support/server.js";
import { createApp } from "./support/versioned-app.js";

type Options = Partial<StoreOptions<Events, Values>>;

const getNode = shareNode();
const CLAIM = { type: "claim", data: { job: "1", by: "me" } } as const;
/** With their padding, these events fill several blocks and exceed what a device retains. */
const LONG_LOG_EVENT_COUNT = 6000;

const scanView = (store: Store<Events, Values>) => store.query((view) => view.scan(""));
const getCount = (store: Store<Events, Values>) => store.query((view) => view.get("count"));

/** Returns a store with noteCount notes and then a ticket, and a storage for it. */
async function createFixture(noteCount: number, node = getNode()) {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  await node.seed(storeId, noteCount, (index) => `{"index":${index},"padding":"${"x".repeat(600)}"}`);
  await node.seed(storeId, 1, () => '{"number":1}', "ticket");
  const open = (version: number, options: Options = {}) =>
    openDevice(storeId, node.url, { storage: sqliteFileStorage(path), ...createApp(version), ...options });
  const openSynced = async (version: number, options?: Options) => {
    const store = await open(version, options);
    await store.waitUntilSynced();
    return store;
  };
  const replayLog = async (version: number) =>
    scanView(await openSynced(version, { storage: sqliteFileStorage(createTemporaryPath()) }));
  /** Leaves a stored, incomplete rebuild, and returns the number of events that it has. */
  const interruptRebuild = async (version: number) => {
    const store = await open(version);
    store.subscribe(() => store.getStatus().catchUpProgress > 0 && store.close());
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "closed" });
    await store.close();
    const { catchUpProgress, headSeq } = store.getStatus();
    expect(catchUpProgress).toBeLessThan(1);
    return Math.round(catchUpProgress * headSeq);
  };
  return { storeId, path, open, openSynced, replayLog, interruptRebuild };
}

describe("a new reducerVersion", () => {
  test("keeps the app usable offline, and decides pending events only on the rebuilt view", async () => {
    const { storeId, open, openSynced, replayLog } = await createFixture(LONG_LOG_EVENT_COUNT);
    const old = await openSynced(1);
    old.goOffline();
    const ids = [(await old.commit(CLAIM)).id];
    const { cursor, seq } = old.getStatus();
    await old.close();
    await getNode().seed(storeId, 1);

    const [seqs, outcomes] = [[] as number[], [] as string[]];
    const store = await open(2, {
      startOffline: true,
      onConfirmed: (events) => void seqs.push(...events.map((event) => event.seq)),
      onOutcome: ({ event, kind }) => void outcomes.push(`${event.id} ${kind}`),
    });
    for (const { id } of await store.commitAll([CLAIM, { type: "note", data: { index: 0 } }])) ids.push(id);
    expect(store.getStatus()).toMatchObject({ isViewOutdated: true, catchUpProgress: 0, seq, pendingCount: 3 });
    expect(getCount(store)).toBe(LONG_LOG_EVENT_COUNT + 3 * 2);

    const statuses = [store.getStatus()];
    store.subscribe(() => statuses.push(store.getStatus()));
    store.goOnline();
    await store.waitUntilSynced();
    expect(outcomes).toEqual([`${ids[0]} dropped`, `${ids[1]} dropped`, `${ids[2]} confirmed`]);
    expect(seqs).toEqual([seq + 1, seq + 2]);
    expect(listEvents(await collect(store.stream({ after: cursor }))).map((event) => event.seq)).toEqual(seqs);
    expect(statuses.filter((status) => status.seq < seq || (status.isViewOutdated && status.state === "live"))).toEqual(
      [],
    );
    const expected = await replayLog(2);
    expect(scanView(store)).toEqual(expected);
    await store.close();

    const reopened = await open(2, { startOffline: true });
    expect(reopened.getStatus()).toMatchObject({ isViewOutdated: false, hasSynced: true, catchUpProgress: 1 });
    expect(scanView(reopened)).toEqual(expected);
  });

  test("applies a pending event once if the log already has it", async () => {
    const { storeId, openSynced, replayLog } = await createFixture(LONG_LOG_EVENT_COUNT);
    const proxy = await startProxy(getNode().url);
    const old = await openSynced(1, { server: { urls: [proxy.url] } });
    proxy.discardsDownstream = true;
    const { id } = await old.commit(CLAIM);
    await expect.poll(async () => (await readServerLog(storeId, getNode().url)).at(-1)?.id).toBe(id);
    await old.close();
    const kinds: string[] = [];
    const store = await openSynced(2, { onOutcome: ({ kind }) => void kinds.push(kind) });
    expect(kinds).toEqual(["confirmed"]);
    expect(scanView(store)).toEqual(await replayLog(2));
  });

  test.each([
    ["resumes an interrupted rebuild", 3, (storedCount: number) => LONG_LOG_EVENT_COUNT + 1 - storedCount],
    ["discards the interrupted rebuild of an older version", 4, () => LONG_LOG_EVENT_COUNT + 1],
    ["may be a downgrade", 1, () => LONG_LOG_EVENT_COUNT + 1],
    ["can be rolled back during its rebuild at no cost", 2, () => 0],
  ])("%s", async (_, version, getExpectedCount) => {
    const { openSynced, replayLog, interruptRebuild } = await createFixture(LONG_LOG_EVENT_COUNT);
    await (await openSynced(2)).close();
    const storedCount = await interruptRebuild(3);
    let reducedCount = 0;
    const store = await openSynced(version, {
      reduce(transaction, event) {
        reducedCount++;
        createApp(version).reduce?.(transaction, event);
      },
    });
    expect(reducedCount).toBe(getExpectedCount(storedCount));
    expect(scanView(store)).toEqual(await replayLog(version));
  });

  test("has the whole old or the whole new view after a crash at any transaction", async () => {
    const { path, open, openSynced, replayLog, interruptRebuild } = await createFixture(LONG_LOG_EVENT_COUNT);
    await (await openSynced(1)).close();
    await interruptRebuild(2);
    const views = [await replayLog(1), await replayLog(2)];
    for (let allowedCount = 1, isOutdated = true; isOutdated; allowedCount++) {
      const store = await open(2, { storage: failAfter(sqliteFileStorage(path), allowedCount) });
      await store.waitUntilSynced().catch(() => {});
      await store.close().catch(() => {});
      const reopened = await open(2, { startOffline: true });
      isOutdated = reopened.getStatus().isViewOutdated;
      expect(isOutdated || allowedCount > 1).toBe(true);
      expect(scanView(reopened)).toEqual(views[isOutdated ? 0 : 1]);
      await reopened.close();
    }
  });

  test("needs no server if the device retains the whole log", async () => {
    const { open, openSynced, replayLog } = await createFixture(1100);
    await (await openSynced(1)).close();
    const store = await open(2, { startOffline: true });
    await expect.poll(() => store.getStatus()).toMatchObject({ state: "offline", isViewOutdated: false });
    expect(scanView(store)).toEqual(await replayLog(2));
  });

  test("retries a failed download and pushes nothing meanwhile", async () => {
    const { open, openSynced } = await createFixture(LONG_LOG_EVENT_COUNT);
    await (await openSynced(1)).close();
    let isForbidden = true;
    const server: Server = {
      urls: [getNode().url],
      fetch: async (url, init) =>
        isForbidden
          ? Response.json(
              { error: { code: "forbidden", message: "" } },
              { status: 403, headers: { "Lineal-Node": "1" } },
            )
          : fetch(url, init),
    };
    const store = await open(2, { server });
    const receipt = await store.commit(CLAIM);
    await expect.poll(() => store.getStatus()).toMatchObject({ state: "unauthenticated", isViewOutdated: true });
    isForbidden = false;
    expect(await receipt.wait()).toMatchObject({ kind: "dropped" });
  });

  test("stops at a reducer error, and continues with a fixed reducer", async () => {
    const { open, openSynced, replayLog } = await createFixture(LONG_LOG_EVENT_COUNT);
    await (await openSynced(1)).close();
    const store = await open(2, {
      reduce(transaction, event) {
        createApp(2).reduce?.(transaction, event);
        if (transaction.getSeq() === 5000) throw new Error("bug");
      },
    });
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "reducer", seq: 5000 });
    expect(getCount(store)).toBe(LONG_LOG_EVENT_COUNT);
    await store.close();
    expect(scanView(await openSynced(2))).toEqual(await replayLog(2));
  });

  test("reports another history and keeps the old view", async () => {
    const { open, openSynced } = await createFixture(LONG_LOG_EVENT_COUNT, await startOwnNode());
    await (await openSynced(1)).close();
    const store = await open(2, { server: { urls: [getNode().url] } });
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    expect(getCount(store)).toBe(LONG_LOG_EVENT_COUNT);
  });

  test.each([0, -1, 1.5, NaN, "2"])("cannot be %s", async (version) => {
    await expect(openDevice("store", undefined, createApp(version as number))).rejects.toMatchObject({
      code: "invalid",
      message: expect.stringContaining("reducerVersion"),
    });
  });
});

describe("a start view", () => {
  // The log has 4 events and the snapshot follows the first 3. A count of 1,000 shows where it was used.
  test.each([
    ["without a version is not used by a rebuild", true, undefined, 8],
    ["of the old version is not used by a rebuild", true, 1, 8],
    ["of the new version shortens a rebuild", true, 2, 1002],
    ["without a version is current for a new storage", false, undefined, 1002],
    ["of the old version is rebuilt by a new storage", false, 1, 8],
  ])("%s", async (_, hasStorage, reducerVersion, expectedCount) => {
    const { storeId, openSynced } = await createFixture(2);
    const other = await openSynced(1, { storage: sqliteFileStorage(createTemporaryPath()) });
    const start = { cursor: other.getStatus().cursor, view: [["count", 1000] as const] };
    await getNode().seed(storeId, 1);
    if (hasStorage) await (await openSynced(1, { start })).close();
    expect(getCount(await openSynced(2, { start: reducerVersion ? { ...start, reducerVersion } : start }))).toBe(
      expectedCount,
    );
  });

  test("before the first event survives a rebuild, unless the app passes another", async () => {
    const { openSynced } = await createFixture(2);
    await (await openSynced(1, { start: { view: [["count", 1000]] } })).close();
    const store = await openSynced(2);
    expect(getCount(store)).toBe(1006);
    await store.close();
    expect(getCount(await openSynced(3, { start: { view: [["count", 2000]] } }))).toBe(2009);
  });
});

test("a partial view says so after an offline restart", async () => {
  const { open, openSynced } = await createFixture(LONG_LOG_EVENT_COUNT);
  const readOfflineStatus = async () => {
    const store = await open(1, { startOffline: true });
    await store.close();
    return store.getStatus();
  };
  expect(await readOfflineStatus()).toMatchObject({ hasSynced: false, catchUpProgress: 0 });
  const store = await open(1, {
    reduce(transaction) {
      if (transaction.getSeq() > 1500) throw new Error("interrupted");
    },
  });
  await expect(store.waitUntilSynced()).rejects.toThrow("interrupted");
  await store.close();
  expect(await readOfflineStatus()).toMatchObject({ hasSynced: false, lag: 4501, catchUpProgress: 1500 / 6001 });
  await (await openSynced(1)).close();
  expect(await readOfflineStatus()).toMatchObject({ hasSynced: true, lag: 0, catchUpProgress: 1 });
});

test("a released storage has version 1", async () => {
  const path = createTemporaryPath();
  copyFileSync(new URL("../testdata/4a471a4/sqlite.db", import.meta.url), path);
  const open = (version: number) =>
    openDevice(FIXTURE_STORE_ID, undefined, { storage: sqliteFileStorage(path), ...createApp(version) });
  const old = await open(1);
  const status = old.getStatus();
  expect(status).toMatchObject({ isViewOutdated: false, hasSynced: true });
  await old.close();
  const store = await open(2);
  await expect.poll(() => store.getStatus()).toEqual(status);
  expect(store.queryConfirmed((view) => view.get("count"))).toBe(2 * status.seq);
});

test("a released storage without evidence of a complete sync does not report hasSynced", async () => {
  const path = createTemporaryPath();
  copyFileSync(new URL("../testdata/4a471a4/sqlite.db", import.meta.url), path);
  new Database(path).exec("DELETE FROM drops").close();
  const store = await openDevice(FIXTURE_STORE_ID, undefined, { storage: sqliteFileStorage(path) });
  expect(store.getStatus().seq).toBeGreaterThan(0);
  expect(store.getStatus()).toMatchObject({ hasSynced: false, catchUpProgress: 0 });
});
