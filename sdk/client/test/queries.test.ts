// Queries through the public API, on a real node.
import { createCollection, createLiveQueryCollection, eq } from "@tanstack/db";
import { expect, onTestFinished, test, vi } from "vitest";
import type { QueryView, ViewIndex } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { viewCollectionOptions } from "../src/tanstack.js";
import { createTemporaryPath, openDevice, shareNode } from "./support/fixture.js";
import { collect, createNotes, type Values } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";
import { publishSnapshot, seedNotes } from "./support/snapshots.js";
import { createApp } from "./support/versioned-app.js";

const getNode = shareNode();
const JOBS_BY_OWNER: ViewIndex<string> = { prefix: "job/", getKeys: (owner) => [[owner]] };
const NOTES_BY_INDEX: ViewIndex<{ index: number }> = { prefix: "note/", getKeys: ({ index }) => [[index]] };
const indexes = [JOBS_BY_OWNER, NOTES_BY_INDEX];

const createClaim = (job: string, by: string) => ({ type: "claim", data: { job, by } }) as const;
const listJobs = (owner: string) => (view: QueryView<Values>) =>
  view.scanIndex(JOBS_BY_OWNER, [owner]).map(([key]) => key);

test("an index and a feed follow a rebase, and the index is rebuilt after a restart", async () => {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  const alice = await openDevice(storeId, getNode().url);
  const bob = await openDevice(storeId, getNode().url, {
    storage: sqliteFileStorage(path),
    indexes,
    startOffline: true,
  });
  await bob.commitAll([createClaim("1", "Bob"), createClaim("2", "Bob")]);
  const feed = bob.watchKeys("job/");
  expect((await feed.next()).value).toEqual([
    { key: "job/1", value: "Bob" },
    { key: "job/2", value: "Bob" },
  ]);
  expect(bob.query(listJobs("Bob"))).toEqual(["job/1", "job/2"]);
  await (await alice.commit(createClaim("1", "Alice"))).wait();
  bob.goOnline();
  await bob.waitUntilSynced();
  expect((await feed.next()).value).toEqual([{ key: "job/1", value: "Alice", previous: "Bob" }]);
  await bob.close();
  expect(await collect(feed)).toEqual([]);
  const reopened = await openDevice(storeId, undefined, { storage: sqliteFileStorage(path), indexes });
  expect([reopened.query(listJobs("Alice")), reopened.query(listJobs("Bob"))]).toEqual([["job/1"], ["job/2"]]);
});

test("an index and a watch follow a snapshot", async () => {
  const [storeId, node, storage] = [createStoreId(), getNode(), sqliteFileStorage(createTemporaryPath())];
  await seedNotes(node, storeId, 900);
  const previous = await openDevice(storeId, node.url, { storage, reduce() {} });
  await previous.waitUntilSynced();
  await previous.close();
  // Unlike a catch-up, a rebuild reads no event while it looks for a snapshot.
  await publishSnapshot(node.url, storeId, { reducerVersion: 2 });
  const reduce = vi.fn(createApp(2).reduce);
  const options = { storage, reduce, reducerVersion: 2, indexes, minSnapshotBacklog: 100, startOffline: true };
  const store = await openDevice(storeId, node.url, options);
  const counts = store.watch((view) => view.countIndex(NOTES_BY_INDEX));
  expect((await counts.next()).value).toBe(0);
  store.goOnline();
  expect((await counts.next()).value).toBe(300);
  expect(reduce).not.toHaveBeenCalled();
  const notes = store.query((view) => view.scanIndex(NOTES_BY_INDEX, [], { after: [8], limit: 3 }));
  expect(notes.map(([key]) => key)).toEqual(["note/9", "note/10", "note/11"]);
});

test("a watch runs again only for what it has read, from the view or from the store", async () => {
  const store = await openDevice(createStoreId(), undefined);
  const query = vi.fn((view: QueryView<Values>) => view.scan("job/", { limit: 1 }));
  const results = collect(store.watch(query));
  const getPendingCount = store.memoizeQuery(() => store.getPendingEvents().length);
  const getSummary = store.memoizeQuery(() => `${getPendingCount()} ${store.getStatus().state}`);
  expect(getSummary()).toBe("0 offline");
  await store.commit(createClaim("1", "Alice"));
  await vi.waitFor(() => expect(query).toHaveBeenCalledTimes(2));
  await store.commitAll([...createNotes(5), createClaim("2", "Bob")]);
  expect(getSummary()).toBe("7 offline");
  await store.close();
  expect(getSummary()).toBe("7 stopped");
  expect(await results).toEqual([[], [["job/1", "Alice"]]]);
  expect(query).toHaveBeenCalledTimes(2);
});

test("a result changes with the order of an object's members", async () => {
  const store = await openDevice(createStoreId(), undefined, {
    indexes,
    reduce: (transaction, { type, data }) => type === "claim" && transaction.set(`job/${data.job}`, data.by),
    rebase: undefined,
  });
  await store.commitAll([createClaim("1", "Alice"), createClaim("2", "Bob")]);
  const getJobs = store.memoizeQuery((view) =>
    Object.fromEntries(view.scanIndex(JOBS_BY_OWNER).map(([key]) => [key, true])),
  );
  const first = getJobs();
  await store.commit(createClaim("1", "Ann"));
  expect(getJobs()).toBe(first);
  await store.commit(createClaim("1", "Carol"));
  expect(Object.keys(getJobs())).toEqual(["job/2", "job/1"]);
});

test("a result may have a cycle", async () => {
  const store = await openDevice(createStoreId(), undefined);
  const getBoard = store.memoizeQuery((view) => {
    const board = { columns: [] as object[], jobCount: view.count("job/") };
    board.columns.push({ board }, { board });
    return board;
  });
  expect(getBoard().jobCount).toBe(0);
  await store.commit(createClaim("1", "Alice"));
  expect(getBoard().jobCount).toBe(1);
});

test("a suspension during a query delays no subscription for long, but a query that stays slow does", async () => {
  const store = await openDevice(createStoreId(), undefined);
  vi.useFakeTimers({ toFake: ["performance", "setTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const [durationsMs, pausesMs] = [[30_000, 2000, 2000, 2000, 0], [] as number[]];
  let endTime = 0;
  const results = store.watch((view) => {
    pausesMs.push(performance.now() - endTime);
    vi.advanceTimersByTime(durationsMs.shift() ?? 0);
    endTime = performance.now();
    return view.get("count");
  });
  await results.next();
  while (durationsMs.length > 0) {
    await store.commitAll(createNotes(1));
    const next = results.next();
    for (const count = durationsMs.length; durationsMs.length === count;) await vi.advanceTimersByTimeAsync(100);
    await next;
  }
  expect(pausesMs).toEqual([0, 1000, 2000, 4000, 4000]);
});

test("a change counts although the app has made the previous result equal to the next", async () => {
  const store = await openDevice(createStoreId(), undefined);
  const getResult = store.memoizeQuery((view) => ({ counts: [view.get("count") ?? 0] }));
  const first = getResult();
  first.counts[0] = 1;
  await store.commitAll(createNotes(1));
  expect(getResult()).not.toBe(first);
});

test("a TanStack DB collection reports a subscriber's exception as its status", async () => {
  const store = await openDevice(createStoreId(), undefined);
  const jobs = createCollection(viewCollectionOptions(store, "job/"));
  await jobs.preload();
  jobs.subscribeChanges(() => {
    throw new Error("the subscriber failed");
  });
  const reported = new Promise((resolve) => process.setUncaughtExceptionCaptureCallback(resolve));
  onTestFinished(() => process.setUncaughtExceptionCaptureCallback(null));
  await store.commit(createClaim("1", "Bob"));
  expect(await reported).toMatchObject({ message: "the subscriber failed" });
  expect(jobs.status).toBe("error");
});

test("slow subscriptions pause for twice their time", async () => {
  const store = await openDevice(createStoreId(), undefined);
  vi.useFakeTimers({ toFake: ["performance", "setTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const startTimes: number[] = [];
  const results = store.watch((view) => {
    startTimes.push(performance.now());
    vi.advanceTimersByTime(100);
    return view.get("count");
  });
  await results.next();
  await store.commitAll(createNotes(1));
  const next = results.next();
  await vi.advanceTimersByTimeAsync(1000);
  expect((await next).value).toBe(1);
  expect(startTimes).toEqual([0, 300]);
});

test("a value that getKeys fails on is an error of its index until it changes", async () => {
  const index: ViewIndex<number> = { prefix: "count", getKeys: (count) => [[count === 1 ? NaN : count]] };
  const store = await openDevice(createStoreId(), undefined, { indexes: [index] });
  const getCount = store.memoizeQuery((view) => view.countIndex(index));
  expect(getCount()).toBe(0);
  await store.commitAll(createNotes(1));
  expect(getCount).toThrow('getKeys of view key "count": index key has an element NaN');
  expect(store.query((view) => view.count("note/"))).toBe(1);
  await store.commitAll(createNotes(1));
  expect(getCount()).toBe(1);
});

test("malformed arguments are named", async () => {
  const store = await openDevice(createStoreId(), undefined, { indexes });
  const view = store.query((current) => current);
  expect(() => view.scan("", { limit: -1 })).toThrow("limit is -1");
  expect(() => view.count("", { after: 1 as never })).toThrow("view key is a number");
  expect(() => view.scanIndex({ ...JOBS_BY_OWNER })).toThrow("option indexes");
  expect(() => view.scanIndex(JOBS_BY_OWNER, "Bob" as never)).toThrow("index key is a string");
  expect(() => view.scanIndex(JOBS_BY_OWNER, [], { after: "Bob" })).toThrow('bound "Bob"');
  await expect(openDevice("store", undefined, { indexes: [{}] as never })).rejects.toMatchObject({ code: "invalid" });
});

test("a TanStack DB join follows inserts, updates and the deletes of a rebase", async () => {
  const storeId = createStoreId();
  const alice = await openDevice(storeId, getNode().url);
  const bob = await openDevice(storeId, getNode().url, {
    startOffline: true,
    reduce(transaction, event) {
      if (event.type !== "claim") return;
      transaction.set(`job/${event.data.job}`, event.data.by);
      transaction.set(`job/by/${event.data.job}/${event.data.by}`, event.data.by);
    },
  });
  const [jobs, claims] = (["job/1", "job/by/"] as const).map((prefix) =>
    createCollection(viewCollectionOptions(bob, prefix)),
  );
  if (!jobs || !claims) throw new Error("a collection is missing");
  const joined = createLiveQueryCollection((query) =>
    query
      .from({ job: jobs })
      .innerJoin({ claim: claims }, ({ job, claim }) => eq(job.value, claim.value))
      .select(({ claim }) => ({ key: claim.key })),
  );
  await joined.preload();
  const listKeys = () => joined.toArray.map(({ key }) => key);
  await bob.commit(createClaim("1", "Bob"));
  await expect.poll(listKeys).toEqual(["job/by/1/Bob"]);
  await (await alice.commit(createClaim("1", "Alice"))).wait();
  bob.goOnline();
  await expect.poll(listKeys).toEqual(["job/by/1/Alice"]);
  await expect.poll(() => claims.size).toBe(1);
  for (const collection of [joined, jobs, claims]) await collection.cleanup();
});
