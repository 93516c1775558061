// Real LiveStore stores. They are judged by the server's log and by store.events().

import { cpSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
// @ts-expect-error The types are those of Node.js 20, but this package runs its tests on Node.js 24.
import { DatabaseSync } from "node:sqlite";
import { setTimeout as sleep } from "node:timers/promises";
import type { SqliteDb } from "@livestore/common";
import { Effect, Stream } from "@livestore/utils/effect";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, mintToken, TestNode } from "../../client/test/support/server.js";
import type { Fetch } from "../src/request.js";
import { DevCluster } from "./support/cluster.js";
import {
  createEvent,
  createStoreId,
  createTexts,
  events,
  openDevice,
  openProvider,
  readServerNotes,
  waitForShutdown,
} from "./support/device.js";

type Device = Awaited<ReturnType<typeof openDevice>>;

let cluster: DevCluster;
beforeAll(async () => {
  cluster = await DevCluster.start();
});
afterAll(() => cluster?.destroy());

function createDirectory(): string {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  return directory;
}

async function startNode(...flags: string[]): Promise<TestNode> {
  const node = await TestNode.start(...flags);
  onTestFinished(() => node.destroy());
  return node;
}

/** Expects each of the lists once and in order in the log, and the same log on every device. */
async function expectConvergence(storeId: string, urls: string[], devices: Device[], lists: string[][]) {
  const eventCount = lists.flat().length;
  for (const device of devices) {
    await device.waitForHead(eventCount);
    await expect
      .poll(async () => (await device.getLeaderState()).pending.filter(({ name }) => name === "noteAdded"))
      .toEqual([]);
  }
  const log = await readServerNotes(storeId, urls);
  expect(log).toHaveLength(eventCount);
  for (const list of lists) expect(log.filter((text) => list.includes(text))).toEqual(list);
  for (const device of devices) expect(await device.readConfirmed(eventCount)).toEqual(log);
}

/** Opens one device for each list, with that list pending, and then connects them all at once. */
async function openWithBacklogs(storeId: string, urls: string[], lists: string[][], send: Fetch = fetch) {
  let connect = () => {};
  const connected = new Promise<void>((resolve) => {
    connect = resolve;
  });
  const devices: Device[] = [];
  for (const [index, list] of lists.entries()) {
    const gatedFetch: Fetch = (url, init) => connected.then(() => send(url, init));
    const device = await openDevice(storeId, `device-${index}`, { urls, fetch: gatedFetch });
    await device.addNotes(...list);
    devices.push(device);
  }
  connect();
  return devices;
}

test("two stores alternate, and a new one catches up", async () => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  const devices = [await openDevice(storeId, "a", { urls }), await openDevice(storeId, "b", { urls })];
  const texts = [...createTexts("note", 9), 'quote " newline \n emoji 🙂'];
  for (const [index, text] of texts.entries()) {
    await devices[index % 2]?.addNotes(text);
    for (const device of devices) await device.waitForHead(index + 1);
    for (const device of devices) await expect.poll(device.listNotes).toEqual(texts.slice(0, index + 1));
  }
  devices.push(await openDevice(storeId, "c", { urls }));
  await expectConvergence(storeId, urls, devices, [texts]);
  expect(devices.flatMap(({ errors }) => errors)).toEqual([]);
});

test("competing stores commit their backlogs in turns", async () => {
  const storeId = createStoreId();
  const lists = ["a", "b", "c"].map((prefix) => createTexts(prefix, 60));
  let turnCount = 0;
  const devices = await openWithBacklogs(storeId, cluster.urls, lists, (url, init) => {
    if (init.body && JSON.parse(init.body as string).turn) turnCount++;
    return fetch(url, init);
  });
  await expectConvergence(storeId, cluster.urls, devices, lists);
  expect(turnCount).toBeGreaterThan(0);
});

test("a backlog that needs a turn for every push takes fewer turns than batches", async () => {
  const [storeId, node, texts] = [createStoreId(), await startNode(), createTexts("a", 400)];
  const remoteTexts: string[] = [];
  let [isOnline, acceptedCount] = [false, 0];
  const device = await openDevice(storeId, "a", {
    urls: [node.url],
    fetch: async (url, init) => {
      while (!isOnline) await sleep(20);
      if (init.method !== "POST") return fetch(url, init);
      if (!JSON.parse(init.body as string).turn) {
        const text = `remote${remoteTexts.length}`;
        remoteTexts.push(text);
        await node.seed(storeId, 1, () => JSON.stringify({ text }), "noteAdded");
      }
      const response = await fetch(url, init);
      if (response.ok) acceptedCount++;
      return response;
    },
  });
  await device.addNotes(...texts.slice(0, 200));
  device.store.commit(events.draftChanged({}));
  await device.addNotes(...texts.slice(200));
  isOnline = true;
  await expect.poll(() => readServerNotes(storeId, [node.url]), { interval: 250 }).toContain(texts.at(-1));
  await expectConvergence(storeId, [node.url], [device], [texts, remoteTexts]);
  expect(acceptedCount).toBeLessThan(texts.length / 50);
});

test.each([
  ["the session's thread", false],
  ["a worker", true],
])("commits that overlap rebases apply once and in order, with the leader in %s", async (_, usesWorker) => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  const lists = ["a", "b", "c"].map((prefix) => createTexts(prefix, 120));
  const devices: Device[] = [];
  for (const index of lists.keys()) devices.push(await openDevice(storeId, `device-${index}`, { urls, usesWorker }));
  const commitList = async ({ store }: Device, list: string[]) => {
    for (const [index, text] of list.entries()) {
      if (index % 7 === 0) store.commit(events.draftChanged({}));
      store.commit(events.noteAdded({ text }));
      // Bursts exceed the 10 events that the leader applies at once, and single commits fall into a rebase.
      if (index % 40 >= 15) await sleep(index % 5);
    }
  };
  await Promise.all(devices.map((device, index) => commitList(device, lists[index] as string[])));
  await expectConvergence(storeId, urls, devices, lists);
  const log = await readServerNotes(storeId, urls);
  for (const device of devices) await expect.poll(device.listOrderedNotes).toEqual(log);
});

test("commits directly before a shutdown are stored", async () => {
  const [storeId, directory, { urls }, texts] = [createStoreId(), createDirectory(), cluster, createTexts("a", 5)];
  const first = await openDevice(storeId, "a", { urls, directory });
  for (const text of texts) first.store.commit(events.noteAdded({ text }));
  await first.close();
  expect((await openDevice(storeId, "a", { urls, directory })).listNotes()).toEqual(texts);
});

test.each([
  ["pending", 3, "invalid"],
  ["confirmed", 2, "storage"],
])("a local log that lacks a %s event gives no history_mismatch", async (_, missingSeq, code) => {
  const [storeId, directory, { urls }] = [createStoreId(), createDirectory(), cluster];
  const first = await openDevice(storeId, "a", { urls, directory });
  await first.addNotes("a1", "a2");
  await first.waitForHead(2);
  await first.close();
  const offline = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
  await offline.addNotes("a3", "a4");
  await offline.close();
  const fileName = readdirSync(join(directory, storeId)).find((name) => name.startsWith("eventlog")) as string;
  const database = new DatabaseSync(join(directory, storeId, fileName));
  database.exec(`DELETE FROM eventlog WHERE seqNumGlobal = ${missingSeq}`);
  database.close();

  const second = await openDevice(storeId, "a", { urls, directory });
  await expect.poll(() => second.errors).not.toEqual([]);
  expect(second.errors[0]).toMatchObject({ code });
});

test("events are applied once when requests and acknowledgements are lost", async () => {
  const storeId = createStoreId();
  const lists = ["a", "b", "c"].map((prefix) => createTexts(prefix, 60));
  let [pushCount, lostCount] = [0, 0];
  const devices = await openWithBacklogs(storeId, cluster.urls, lists, async (url, init) => {
    if (init.method !== "POST") return fetch(url, init);
    if (++pushCount % 5 === 0) throw new Error("the request is lost");
    const response = await fetch(url, init);
    if (!response.ok) return response;
    // Every acknowledgement is lost, alternately with an error and in silence.
    if (++lostCount % 2 === 1) throw new Error("the connection is reset");
    return sleep(2 ** 30, response, { signal: init.signal ?? undefined });
  });
  await expectConvergence(storeId, cluster.urls, devices, lists);
  await expect.poll(() => lostCount).toBeGreaterThanOrEqual(6);
});

test("a confirmed event is not pushed again while a client-only event is pending", async () => {
  const [storeId, { urls }, directory] = [createStoreId(), cluster, createDirectory()];
  // The first device stores [client-only, a0, a1], and the server gets only a0 before it stops.
  let pushCount = 0;
  const first = await openDevice(storeId, "a", {
    urls,
    directory,
    fetch: async (url, init) => {
      if (init.method === "POST" && ++pushCount > 1) throw new Error("the request is lost");
      return url.includes("/stream?")
        ? sleep(2 ** 30, new Response(), { signal: init.signal ?? undefined })
        : fetch(url, init);
    },
  });
  first.store.commit(events.draftChanged({}));
  await first.addNotes("a0");
  await expect.poll(() => readServerNotes(storeId, urls)).toEqual(["a0"]);
  await first.addNotes("a1");
  await first.close();
  const other = await openDevice(storeId, "b", { urls });
  await expect.poll(other.listNotes).toEqual(["a0"]);
  await other.addNotes("b0");
  await other.waitForHead(2);

  const reopened = await openDevice(storeId, "a", { urls, directory });
  await expectConvergence(storeId, urls, [reopened, other], [["a0", "b0", "a1"]]);
});

test("an event without args whose acknowledgement is lost applies once after a restart", async () => {
  const [storeId, { urls }, directory] = [createStoreId(), cluster, createDirectory()];
  let isCommitted = false;
  const first = await openDevice(storeId, "a", {
    urls,
    directory,
    fetch: async (url, init) => {
      if (init.method !== "POST" && !url.includes("/stream?")) return fetch(url, init);
      if (init.method === "POST") isCommitted = (await fetch(url, init)).ok;
      return sleep(2 ** 30, new Response(), { signal: init.signal ?? undefined });
    },
  });
  first.store.commit(events.pinged());
  await expect.poll(() => isCommitted).toBe(true);
  await first.close();

  const second = await openDevice(storeId, "a", { urls, directory });
  await second.waitForHead(1);
  await expect.poll(async () => (await second.getLeaderState()).pending).toEqual([]);
  expect((await second.getLeaderState()).upstreamHead.global).toBe(1);
});

test.each([false, true])("each new local log adds its equal commit, usesWorker=%s", async (usesWorker) => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  for (let runCount = 1; runCount <= 3; runCount++) {
    const device = await openDevice(storeId, "a", { urls, usesWorker });
    await device.addNotes("equal");
    await expect.poll(async () => (await device.getLeaderState()).pending).toEqual([]);
    expect(await readServerNotes(storeId, urls)).toHaveLength(runCount);
    await expect.poll(device.listOrderedNotes).toHaveLength(runCount);
    await device.close();
  }
});

test("a restored local log confirms its pushed event, and adds a later equal commit", async () => {
  const [storeId, { urls }, directory, copy] = [createStoreId(), cluster, createDirectory(), createDirectory()];
  const commitOffline = async (directory: string) => {
    const device = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
    device.store.commit(events.draftChanged({}));
    await device.addNotes("equal");
    await device.close();
  };
  await commitOffline(directory);
  cpSync(directory, copy, { recursive: true });
  const original = await openDevice(storeId, "a", { urls, directory });
  await original.addNotes("equal");
  await original.waitForHead(2);
  await original.close();
  await commitOffline(copy);

  const restored = await openDevice(storeId, "a", { urls, directory: copy });
  await expect.poll(async () => (await restored.getLeaderState()).pending).toEqual([]);
  expect(await readServerNotes(storeId, urls)).toHaveLength(3);
  await expect.poll(restored.listOrderedNotes).toHaveLength(3);
});

test.each([false, true])("a restored local log confirms its rebased events, usesWorker=%s", async (usesWorker) => {
  const [storeId, { urls }, directory, copy] = [createStoreId(), cluster, createDirectory(), createDirectory()];
  const commitOffline = async (directory: string, text: string) => {
    const device = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
    device.store.commit(events.draftChanged({}));
    await device.addNotes(text);
    await device.close();
  };
  // The second writer is another local log with the same clientId, and its event differs only in the nonce.
  for (const [index, [clientId, remoteText, text]] of (
    [
      ["b", "remote", "first"],
      ["a", "second", "second"],
    ] as const
  ).entries()) {
    await commitOffline(copy, text);
    const batch = [createEvent(2 * index + 1, clientId, { text: remoteText })];
    await Effect.runPromise((await openProvider(storeId, clientId, { urls })).push(batch));
    rmSync(directory, { recursive: true });
    cpSync(copy, directory, { recursive: true });
    const original = await openDevice(storeId, "a", { urls, directory });
    if (index === 1) await original.addNotes("original");
    await expect.poll(async () => (await original.getLeaderState()).pending).toEqual([]);
    await original.close();
  }
  await commitOffline(copy, "restored");

  const restored = await openDevice(storeId, "a", { urls, directory: copy, usesWorker });
  await expect.poll(async () => (await restored.getLeaderState()).pending).toEqual([]);
  const expected = ["remote", "first", "second", "second", "original", "restored"];
  expect(await readServerNotes(storeId, urls)).toEqual(expected);
  await expect.poll(restored.listOrderedNotes).toEqual(expected);
  expect(await restored.readConfirmed(expected.length)).toEqual(expected);
  expect(restored.errors).toEqual([]);
});

test.each([false, true])("a session takes no pulled event for its equal commit, delaysPull=%s", async (delaysPull) => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  const [canPush, canPull] = [Effect.unsafeMakeLatch(), Effect.unsafeMakeLatch(!delaysPull)];
  const device = await openDevice(storeId, "a", {
    urls,
    usesWorker: true,
    wrapAdapter: (adapter) => (options) =>
      Effect.tap(adapter(options), ({ leaderThread: { events } }) => {
        const { pull, push } = events;
        events.pull = (options) => Stream.unwrap(Effect.as(canPull.await, pull(options)));
        events.push = (batch) => canPush.whenOpen(push(batch));
      }),
  });
  device.store.commit(events.noteAdded({ text: "a1" }));
  await Effect.runPromise((await openProvider(storeId, "a", { urls })).push([createEvent(1, "a")]));
  await device.waitForHead(1);
  canPull.unsafeOpen();
  await expect.poll(() => device.store.syncStatus().upstreamHead).toBe("e1");
  canPush.unsafeOpen();
  expect(device.listOrderedNotes()).toEqual(["a1", "a1"]);
  await expect.poll(() => readServerNotes(storeId, urls)).toEqual(["a1", "a1"]);
});

test.each([false, true])("args with the keys of Object's methods apply once, usesWorker=%s", async (usesWorker) => {
  const [storeId, { urls }, keys] = [createStoreId(), cluster, ["constructor", "valueOf", "toString"]];
  const device = await openDevice(storeId, "a", { urls, usesWorker });
  for (const key of keys) device.store.commit(events.valueSet({ text: key, [key]: { name: "ACME" } }));
  await device.waitForHead(keys.length);
  expect((await device.getLeaderState()).pending).toEqual([]);
  expect(await readServerNotes(storeId, urls)).toEqual(keys);
});

test.each([0, 1])("a client-only event of a removed type stays local after %i remote events", async (remoteCount) => {
  const [storeId, { urls }, directory] = [createStoreId(), cluster, createDirectory()];
  const first = await openDevice(storeId, "a", { urls, directory });
  first.store.commit(events.draftAdded({ text: "private" }));
  await first.close();
  const remoteEvents = [createEvent(1, "b")].slice(0, remoteCount);
  await Effect.runPromise((await openProvider(storeId, "b", { urls })).push(remoteEvents));

  const second = await openDevice(storeId, "a", { urls, directory, omittedType: "draftAdded" });
  await second.addNotes("note");
  await expectConvergence(storeId, urls, [second], [[...remoteEvents.map(({ args }) => args.text), "note"]]);
  expect(second.errors).toEqual([]);
});

test("a store passes a malformed event once it is marked, also in a rebuild of its state", async () => {
  const [storeId, { urls }, directory] = [createStoreId(), cluster, createDirectory()];
  const offline = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
  await offline.addNotes("pending");
  await offline.close();
  const batch = [createEvent(1, "b"), createEvent(2, "b", { text: 5 }), createEvent(3, "b")];
  await Effect.runPromise((await openProvider(storeId, "b", { urls })).push(batch));
  for (const seq of [2, 3]) await cluster.markEvent(storeId, seq);

  for (let runCount = 0; runCount < 2; runCount++) {
    const device = await openDevice(storeId, "a", { urls, directory });
    await device.waitForHead(4);
    await expect.poll(device.listOrderedNotes).toEqual(["b1", "b3", "pending"]);
    expect(device.errors).toEqual([]);
    await device.close();
    const stateFileName = readdirSync(join(directory, storeId)).find((name) => name.startsWith("state")) as string;
    rmSync(join(directory, storeId, stateFileName));
  }
});

test("a store passes a marked event only if its materializer fails on the confirmed state", async () => {
  const [storeId, { urls }, directory] = [createStoreId(), cluster, createDirectory()];
  const batch = [1, 2, 3, 4].map((seq) => createEvent(seq, "b"));
  await Effect.runPromise((await openProvider(storeId, "b", { urls })).push(batch));
  // b3 would fail only after the pending note or b2.
  const statementsByText = {
    b2: "INSERT INTO positions VALUES (0, 'duplicate')",
    b3: "INSERT INTO positions SELECT * FROM positions WHERE position > 1",
  };
  const options = { urls, directory, statementsByText };
  const offline = await openDevice(storeId, "a", { ...options, fetch: () => Promise.reject(new Error("down")) });
  await offline.addNotes("pending");
  await offline.close();
  await waitForShutdown((await openDevice(storeId, "a", options)).store);
  for (const seq of [2, 3]) await cluster.markEvent(storeId, seq);

  const device = await openDevice(storeId, "a", options);
  await device.waitForHead(5);
  await expect.poll(device.listOrderedNotes).toEqual(["b1", "b3", "b4", "pending"]);
  expect(device.listNotes()).not.toContain("b2");
  expect(device.errors).toEqual([]);
});

test("a store passes a marked event whose materializer throws a DOMException", async () => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  const batch = [{ ...createEvent(1, "b", { base64: "%" }), name: "fileAdded" }, createEvent(2, "b")];
  await Effect.runPromise((await openProvider(storeId, "b", { urls })).push(batch));
  await cluster.markEvent(storeId, 1);
  const device = await openDevice(storeId, "a", { urls });
  await expect.poll(() => device.errors[0] ?? device.listNotes()[0]).toBeDefined();
  expect([device.errors, device.listNotes()]).toEqual([[], ["b2"]]);
});

test("a store does not pass a marked event that fails on a full disk", async () => {
  const [storeId, { urls }] = [createStoreId(), cluster];
  const batch = [createEvent(1, "b", { text: "x".repeat(50_000) })];
  await Effect.runPromise((await openProvider(storeId, "b", { urls })).push(batch));
  await cluster.markEvent(storeId, 1);
  // The provider needs two pages after the hook.
  const post = (database: SqliteDb) => {
    const [row] = database.select<{ page_count: number }>("PRAGMA page_count");
    database.select(`PRAGMA max_page_count = ${(row?.page_count ?? 0) + 2}`);
  };
  const device = await openDevice(storeId, "a", { urls, hooks: { post } });
  await waitForShutdown(device.store);
  expect(device.errors.map(String)).toEqual([expect.stringContaining("full")]);
});

test("stores continue after the leader is killed", async () => {
  const ownCluster = await DevCluster.start();
  onTestFinished(() => ownCluster.destroy());
  const storeId = createStoreId();
  const lists = ["a", "b", "c"].map((prefix) => createTexts(prefix, 60));
  let acknowledgedCount = 0;
  let killed: Promise<void> | undefined;
  const devices = await openWithBacklogs(storeId, ownCluster.urls, lists, async (url, init) => {
    // At least four pushes remain at the kill.
    if (init.method === "POST" && acknowledgedCount >= 2) {
      killed ??= ownCluster.killLeader(storeId);
      await killed;
    }
    const response = await fetch(url, init);
    if (init.method === "POST" && response.ok) acknowledgedCount++;
    return response;
  });
  await expectConvergence(storeId, ownCluster.urls, devices, lists);
  expect(killed).toBeDefined();
  expect(devices.flatMap(({ errors }) => errors)).not.toContainEqual(
    expect.objectContaining({ code: "history_mismatch" }),
  );
});

test("a store keeps its local events when the server's history is replaced", async () => {
  const [storeId, directory, node] = [createStoreId(), createDirectory(), await startNode()];
  const first = await openDevice(storeId, "a", { urls: cluster.urls, directory });
  await first.addNotes("old");
  await first.waitForHead(1);
  await first.close();
  // The other history has the same length, so only its hash differs.
  await node.seed(storeId, 1, () => '{"text":"new"}', "noteAdded");

  const second = await openDevice(storeId, "a", { urls: [node.url], directory });
  await second.addNotes("pending");
  await expect.poll(() => second.errors).toMatchObject([{ code: "history_mismatch" }]);
  await second.close();
  expect(await readServerNotes(storeId, [node.url])).toEqual(["new"]);

  const third = await openDevice(storeId, "a", { urls: cluster.urls, directory });
  await expectConvergence(storeId, cluster.urls, [third], [["old", "pending"]]);
});

test("a store whose last confirmed event was rebased notices another history", async () => {
  const [storeId, directory, { urls }] = [createStoreId(), createDirectory(), cluster];
  const other = await openDevice(storeId, "b", { urls });
  await other.addNotes("b0");
  await other.waitForHead(1);
  const offline = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
  await offline.addNotes("rebased");
  await offline.close();
  const first = await openDevice(storeId, "a", { urls, directory });
  await first.waitForHead(2);
  await first.close();

  // These histories are shorter, share the first event, and share none.
  for (const texts of [["b0"], ["b0", "new", "newer"], ["x", "y"]]) {
    const node = await startNode();
    const writer = await openDevice(storeId, "b", { urls: [node.url] });
    await writer.addNotes(...texts);
    await writer.waitForHead(texts.length);
    await writer.close();
    const second = await openDevice(storeId, "a", { urls: [node.url], directory });
    await expect.poll(() => second.errors, { timeout: 30_000 }).toMatchObject([{ code: "history_mismatch" }]);
    await second.close();
  }
  const third = await openDevice(storeId, "a", { urls, directory });
  await third.addNotes("last");
  await expectConvergence(storeId, urls, [third], [["b0", "rebased", "last"]]);
  expect(third.errors).toEqual([]);
});

test("reportsBackendIdMismatch does not let LiveStore erase pending events", async () => {
  const [storeId, directory, { urls }, node] = [createStoreId(), createDirectory(), cluster, await startNode()];
  const first = await openDevice(storeId, "a", { urls, directory });
  await first.addNotes("old");
  await first.waitForHead(1);
  await first.close();
  const offline = await openDevice(storeId, "a", { urls, directory, fetch: () => Promise.reject(new Error("down")) });
  await offline.addNotes("pending");
  await offline.close();

  const second = await openDevice(storeId, "a", { urls: [node.url], directory, reportsBackendIdMismatch: true });
  await expect.poll(() => second.errors).toMatchObject([{ code: "history_mismatch" }]);
  await second.close();
  const third = await openDevice(storeId, "a", { urls, directory });
  await expect.poll(() => readServerNotes(storeId, urls), { timeout: 30_000 }).toEqual(["old", "pending"]);
  expect(third.errors).toEqual([]);
});

test("a store refuses commits after the reset of reportsBackendIdMismatch", async () => {
  const [storeId, directory, node] = [createStoreId(), createDirectory(), await startNode()];
  const first = await openDevice(storeId, "a", { urls: cluster.urls, directory });
  await first.addNotes("old");
  await first.waitForHead(1);
  await first.close();

  const options = { urls: [node.url], directory, reportsBackendIdMismatch: true };
  const second = await openDevice(storeId, "a", options);
  await waitForShutdown(second.store);
  const third = await openDevice(storeId, "a", options);
  await third.addNotes("new");
  await expectConvergence(storeId, options.urls, [third], [["new"]]);
});

test("tokens come from the sync payload or getToken, and are renewed", async () => {
  const secret = "0123456789abcdef".repeat(2);
  const [storeId, urls] = [createStoreId(), [(await startNode(`--jwt-secret=${secret}`)).url]];
  const createToken = (right: string, lifetime: string) =>
    mintToken(secret, `--right=${right}`, `--store=${storeId}`, "--client-id=a", `--lifetime=${lifetime}`);
  let tokenCount = 0;
  const writer = await openDevice(storeId, "a", {
    urls,
    getToken: () => createToken("write", ++tokenCount === 1 ? "2s" : "1h"),
  });
  const reader = await openDevice(storeId, "b", { urls, authToken: createToken("read", "1h") });
  await writer.addNotes("before");
  await expect.poll(() => tokenCount).toBeGreaterThan(1);
  await writer.addNotes("after");
  await expect.poll(reader.listNotes).toEqual(["before", "after"]);

  await reader.addNotes("refused");
  await expect.poll(() => reader.errors[0]).toMatchObject({ code: "forbidden" });
  expect((await reader.getLeaderState()).pending).toHaveLength(1);
});
