import { rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { yieldToEventLoop } from "@lineal/client/protocol";
import { makeAdapter } from "@livestore/adapter-node";
import type { Adapter } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { createStorePromise } from "@livestore/livestore";
import { Cause, Effect, FiberId, LogLevel, Stream } from "@livestore/utils/effect";
import { expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, TestNode } from "../../client/test/support/server.js";
import type { Update } from "../src/handshake.js";
import { guardAdapter } from "../src/index.js";
import { createStoreId, createTexts, openDevice, readServerNotes } from "./support/device.js";
import { events, schema } from "./support/schema.js";

function hasNote({ payload }: Update, text: string): boolean {
  return payload.newEvents.some(({ args }) => args.text === text);
}

test("a guarded session repeats the requests that a shared worker interrupts", async () => {
  const interruption = Cause.interrupt(FiberId.none);
  let [pullCount, pushCount] = [0, 0];
  // The first pull and the first push are interrupted, and the second push after the leader has applied it.
  const adapter: Adapter = (options) =>
    Effect.map(makeAdapter({ storage: { type: "in-memory" } })(options), (session) => {
      const { leaderThread } = session;
      const { pull, push } = leaderThread.events;
      const interrupted: typeof leaderThread.events = {
        ...leaderThread.events,
        pull: (options) => (++pullCount === 1 ? Stream.failCause(interruption) : pull(options)),
        push: (batch) => {
          if (++pushCount > 2) return push(batch);
          return Effect.zipRight(pushCount === 1 ? Effect.void : push(batch), Effect.failCause(interruption));
        },
      };
      return { ...session, leaderThread: { ...leaderThread, events: interrupted } };
    });
  const storeId = createStoreId();
  const store = await createStorePromise({ schema, adapter: guardAdapter(adapter), storeId, logLevel: LogLevel.None });
  onTestFinished(() => store.shutdownPromise());
  for (const text of ["first", "second"]) {
    store.commit(events.noteAdded({ text }));
    await expect.poll(() => store.syncStatus().pendingCount).toBe(0);
  }
  const { pending } = (await store._dev.syncStates()).leader;
  expect(pending.map(({ args }) => args.text)).toEqual(["first", "second"]);
});

test("a session whose rebase is slower than another writer stores its commits", async () => {
  const node = await TestNode.start();
  onTestFinished(() => node.destroy());
  const [storeId, urls] = [createStoreId(), [node.url]];
  let isWriting = true;
  const appendEvent = async () => {
    if (!isWriting) return;
    const event = { id: crypto.randomUUID(), type: "noteAdded", data: { text: "remote" }, conflict_keys: [] };
    const response = await fetch(`${node.url}/v1/stores/${storeId}/events`, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify({ client_id: "remote", base_seq: 0, events: [event] }),
    });
    expect(response.status).toBe(200);
    await sleep(100);
  };
  // The server gets another event before the session applies each update with a remote event.
  const wrapAdapter =
    (adapter: Adapter): Adapter =>
    (options) =>
      Effect.map(adapter(options), (session) => {
        const { leaderThread } = session;
        const pull: typeof leaderThread.events.pull = (options) =>
          Stream.tap(leaderThread.events.pull(options), ({ payload }) =>
            payload.newEvents.some(({ clientId }) => clientId === "remote") ? Effect.promise(appendEvent) : Effect.void,
          );
        return { ...session, leaderThread: { ...leaderThread, events: { ...leaderThread.events, pull } } };
      });
  const device = await openDevice(storeId, "a", { urls, usesWorker: true, wrapAdapter });
  await appendEvent();
  await device.waitForHead(2);
  const expected = createTexts("own", 120);
  for (const text of expected) device.store.commit(events.noteAdded({ text }));
  const readOwnNotes = async () => (await readServerNotes(storeId, urls)).filter((text) => text !== "remote");
  try {
    await expect.poll(readOwnNotes, { interval: 250 }).toEqual(expected);
  } finally {
    isWriting = false;
  }
});

test("a guarded session that missed the confirmation and the rebase of its commit applies it once", async () => {
  const node = await TestNode.start();
  onTestFinished(() => node.destroy());
  const [storeId, urls] = [createStoreId(), [node.url]];
  await node.seed(storeId, 1, () => '{"text":"remote"}', "noteAdded");
  await node.kill();
  let dropsUpdates = false;
  const pullEnd = Effect.unsafeMakeLatch();
  let pullCount = 0;
  const wrapAdapter =
    (adapter: Adapter): Adapter =>
    (options) =>
      Effect.map(adapter(options), (session) => {
        const { leaderThread } = session;
        const pull: typeof leaderThread.events.pull = (options) => {
          const updates = leaderThread.events.pull(options);
          if (++pullCount > 1) return updates;
          return updates.pipe(
            Stream.filter(() => !dropsUpdates),
            Stream.interruptWhen(pullEnd.await),
          );
        };
        return { ...session, leaderThread: { ...leaderThread, events: { ...leaderThread.events, pull } } };
      });
  const device = await openDevice(storeId, "a", { urls, usesWorker: true, wrapAdapter });
  // The notes are equal, so that only their count distinguishes them.
  await device.addNotes("own");
  dropsUpdates = true;
  device.store.commit(events.noteAdded({ text: "own" }));
  await expect.poll(async () => (await device.getLeaderState()).pending).toHaveLength(2);
  await node.restart();
  await device.waitForHead(3);
  device.store.commit(events.noteAdded({ text: "own" }), events.noteAdded({ text: "last" }));
  pullEnd.unsafeOpen();

  const expected = ["remote", "own", "own", "own", "last"];
  await expect.poll(() => readServerNotes(storeId, urls)).toEqual(expected);
  await expect.poll(device.listOrderedNotes).toEqual(expected);
});

test.each(["before", "after"])(
  "a guarded session that pushes %s the arrival of a rebase and misses the confirmation stores its batch once",
  async (order) => {
    const node = await TestNode.start();
    onTestFinished(() => node.destroy());
    const [storeId, urls] = [createStoreId(), [node.url]];
    const hasPushed = Effect.unsafeMakeLatch();
    // The session pushes e2 and e2.1, and after its rebase e3 and e3.1. The outdated e2.1 follows its head, e2.
    const commitBatch = (): void => device.store.commit(events.noteAdded({ text: "own" }), events.draftChanged({}));
    const commitAtUpdate =
      order === "before"
        ? Effect.zipRight(Effect.sync(commitBatch), hasPushed.await)
        : Effect.sync(() => void yieldToEventLoop().then(commitBatch));
    let pullCount = 0;
    // The first pull ends before the confirmation, as it does when its leader shuts down.
    const wrapAdapter =
      (adapter: Adapter): Adapter =>
      (options) =>
        Effect.map(adapter(options), (session) => {
          const { leaderThread } = session;
          const pull: typeof leaderThread.events.pull = (options) => {
            const updates = leaderThread.events.pull(options);
            if (++pullCount > 1) return updates;
            return updates.pipe(
              Stream.tap((update) => (hasNote(update, "remote") ? commitAtUpdate : Effect.void)),
              Stream.takeWhile((update) => !hasNote(update, "own")),
            );
          };
          const push: typeof leaderThread.events.push = (batch) => {
            if (batch.some(({ args }) => args.text === "own")) hasPushed.unsafeOpen();
            return leaderThread.events.push(batch);
          };
          return { ...session, leaderThread: { ...leaderThread, events: { ...leaderThread.events, pull, push } } };
        });
    const device = await openDevice(storeId, "a", { urls, usesWorker: true, wrapAdapter });
    await device.addNotes("first");
    await device.waitForHead(1);
    const other = await openDevice(storeId, "b", { urls });
    await other.addNotes("remote");
    await expect.poll(() => pullCount).toBe(2);
    await expect.poll(() => device.store.syncStatus().pendingCount).toBe(0);
    await device.addNotes("last");

    const expected = ["first", "remote", "own", "last"];
    await expect.poll(() => readServerNotes(storeId, urls)).toContain("last");
    expect(await readServerNotes(storeId, urls)).toEqual(expected);
    expect(device.listOrderedNotes()).toEqual(expected);
  },
);

test("a guarded session whose snapshot is newer than its initial head applies each event once", async () => {
  const node = await TestNode.start();
  onTestFinished(() => node.destroy());
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  const [storeId, urls] = [createStoreId(), [node.url]];
  const first = await openDevice(storeId, "a", { urls, directory, usesWorker: true });
  await first.addNotes("first", "second");
  await first.close();
  // The Node adapter requests the head and then the snapshot, and the leader can apply a page between the two.
  const leaderHead = EventSequenceNumber.Client.fromString("e1");
  const wrapAdapter =
    (adapter: Adapter): Adapter =>
    (options) =>
      Effect.map(adapter(options), (session) => {
        const initialState = { ...session.leaderThread.initialState, leaderHead };
        return { ...session, leaderThread: { ...session.leaderThread, initialState } };
      });
  const device = await openDevice(storeId, "a", { urls, directory, usesWorker: true, wrapAdapter });
  await device.addNotes("third");
  expect(device.listNotes()).toEqual(["first", "second", "third"]);
});
