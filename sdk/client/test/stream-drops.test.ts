import { once } from "node:events";
import { copyFileSync } from "node:fs";
import { expect, test } from "vitest";
import { MAX_DROP_COUNT } from "../src/eventstream/drops.js";
import type { NewEvent, StoreOptions } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, shareNode } from "./support/fixture.js";
import { collect, createNotes, type Events, type Values } from "./support/jobs.js";
import { expectFailure } from "./support/known-bug.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();
const createClaims = (count: number): NewEvent<Events>[] =>
  Array(count).fill({ type: "claim", data: { job: "1", by: "me" } });

/** Returns a device that drops every claim. Each step opens and closes its file. */
async function createFixture() {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  await getNode().seed(storeId, 1, () => '{"job":"1","by":"other"}', "claim");
  const readOffline = async (events: NewEvent<Events>[], after = "") => {
    const store = await openDevice(storeId, undefined, { storage: sqliteFileStorage(path) });
    await store.commitAll(events);
    const { cursor, messages } = await store.readPage({ after, includePending: true });
    await store.close();
    return {
      cursor,
      kinds: messages.map(({ kind }) => kind).filter((kind) => kind !== "pending" && kind !== "rollback"),
    };
  };
  const syncEvents = async (events: NewEvent<Events>[], options: { clientId?: string } = {}) => {
    const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path), ...options });
    await store.commitAll(events);
    await store.waitUntilSynced();
    await store.close();
  };
  const readOnline = async (after: string, options: Partial<StoreOptions<Events, Values>> = {}) => {
    const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path), ...options });
    await store.waitUntilSynced();
    const { messages } = await store.readPage({ after, includePending: true });
    expect((await collect(store.stream({ after, includePending: true }))).slice(0, -1)).toEqual(messages);
    return messages.map(({ kind }) => kind);
  };
  return { storeId, path, readOffline, readOnline, syncEvents };
}

test.each(["a restore", "a new clientId"])("a confirmed event is not reported as dropped after %s", async (trigger) => {
  const [{ path, readOffline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
  const isRestore = trigger === "a restore";
  await syncEvents(createClaims(MAX_DROP_COUNT));
  if (isRestore) copyFileSync(path, backupPath);
  const shown = await readOffline(createNotes(1));
  if (!isRestore) copyFileSync(path, backupPath);
  await syncEvents([]);
  copyFileSync(backupPath, path);
  const { cursor, kinds } = await readOffline([], shown.cursor);
  await syncEvents([], isRestore ? {} : { clientId: "tablet-7" });
  expect([...kinds, ...(await readOffline([], cursor)).kinds]).toEqual(["confirmed"]);
});

test("forgotten drops of an earlier open are reported", async () => {
  const { readOffline, syncEvents } = await createFixture();
  // The first claim hides the second, whose drop is the one that the storage keeps.
  const { cursor } = await readOffline(createClaims(2));
  for (const claimCount of [0, MAX_DROP_COUNT, MAX_DROP_COUNT]) await syncEvents(createClaims(claimCount));
  expect((await readOffline([], cursor)).kinds).toEqual(["confirmed", "dropped"]);
});

test("another client's event with the same app-chosen ID does not hide a drop", async () => {
  const storeId = createStoreId();
  const claim = { id: "legacy-event.1", type: "claim", data: { job: "1", by: "other" } } as const;
  const body = JSON.stringify({ client_id: "other", base_seq: 0, events: [claim] });
  await fetch(`${getNode().url}/v1/stores/${encodeURIComponent(storeId)}/events`, { method: "POST", body });
  const pending = [{ ...claim, seq: 0, clientId: "me", conflictKeys: null, dataJson: '{"job":"1","by":"me"}' }];
  const store = await openDevice(storeId, getNode().url, { clientId: "me", start: { pending }, startOffline: true });
  const { cursor } = await store.readPage({ includePending: true });
  store.goOnline();
  const readKinds = async () =>
    (await store.readPage({ after: cursor, includePending: true })).messages.map(({ kind }) => kind);
  await expect.poll(readKinds).toEqual(["rollback", "confirmed", "dropped"]);
});

test.each([{}, { clientId: "tablet-7" }])(
  "a restored device reports a drop of its later file with %o",
  async (options) => {
    const [{ path, readOffline, readOnline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
    await readOffline([]);
    copyFileSync(path, backupPath);
    const shown = await readOffline(createClaims(1));
    await syncEvents([], options);
    copyFileSync(backupPath, path);
    const { cursor, kinds } = await readOffline([], shown.cursor);
    expect([...kinds, ...(await readOnline(cursor))]).toEqual(["confirmed", "dropped"]);
  },
);

test("a live stream continues while the request for drops is unanswered", async () => {
  const [{ storeId, path, readOffline, syncEvents }, backupPath] = [await createFixture(), createTemporaryPath()];
  await readOffline([]);
  copyFileSync(path, backupPath);
  const { cursor } = await readOffline(createClaims(1));
  await syncEvents([]);
  const release = new AbortController();
  // Only the first attempt can succeed, so a stream that waits for its timeout gets no drop.
  let requestCount = 0;
  const delayRequest: typeof fetch = async (url, init) => {
    if (!String(url).includes("/drops")) return fetch(url, init);
    if (++requestCount > 1) throw new Error("the request for drops was repeated");
    await Promise.all([once(release.signal, "abort"), store.commitAll(createNotes(1))]);
    return fetch(url, init);
  };
  const server = { urls: [getNode().url], fetch: delayRequest };
  const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(backupPath), server });
  await store.waitUntilSynced();
  const options = { after: cursor, isLive: true, includePending: true, signal: AbortSignal.timeout(15_000) };
  for await (const message of store.stream(options)) {
    if (message.kind === "confirmed" && message.event.type === "note") release.abort();
    if (message.kind === "dropped") break;
  }
  expect([options.signal.aborted, requestCount]).toEqual([false, 1]);
});

/** Returns the messages for an event that only the overwritten file had, and the number of requests for its drop. */
async function readUnpushedEvent() {
  const [{ path, readOffline, readOnline }, backupPath] = [await createFixture(), createTemporaryPath()];
  await readOffline([]);
  copyFileSync(path, backupPath);
  const { cursor } = await readOffline(createNotes(1));
  copyFileSync(backupPath, path);
  let requestCount = 0;
  const countRequest: typeof fetch = (url, init) => {
    if (String(url).includes("/drops")) requestCount++;
    return fetch(url, init);
  };
  const kinds = await readOnline(cursor, { server: { urls: [getNode().url], fetch: countRequest } });
  return { kinds, requestCount };
}

test("an event that a copy may still push is not reported as dropped, and reads share one request", async () => {
  expect(await readUnpushedEvent()).toEqual({ kinds: ["rollback", "confirmed"], requestCount: 1 });
});

expectFailure("K253", "an unpushed event that a restore has removed gets a final message", async () => {
  expect((await readUnpushedEvent()).kinds).toEqual(["rollback", "confirmed", "dropped"]);
});
