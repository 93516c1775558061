import { describe, expect, expectTypeOf, test, vi } from "vitest";
import {
  createReader,
  type LogEvent,
  memoryStorage,
  type NewEvent,
  type Outcome,
  ReducerError,
  type StorageBackend,
} from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import {
  createTemporaryPath,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
  startProxy,
} from "./support/fixture.js";
import { collect, createNotes, type Events, jobsApp, listEvents, readThrough } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

describe("commits", () => {
  test("an offline claim is visible at once and dropped after another device's", async () => {
    const storeId = createStoreId();
    const alice = await openDevice(storeId, getNode().url);
    const bob = await openDevice(storeId, getNode().url, { startOffline: true });
    const receipt = await bob.commit({ type: "claim", data: { job: "42", by: "bob" }, conflictKeys: ["job/42"] });
    expect(bob.query((view) => view.get("job/42"))).toBe("bob");
    expect(bob.queryConfirmed((view) => view.get("job/42"))).toBeUndefined();
    expect(bob.getStatus()).toMatchObject({ state: "offline", pendingCount: 1 });

    const won = await alice.commit({ type: "claim", data: { job: "42", by: "alice" }, conflictKeys: ["job/42"] });
    expect(await won.wait()).toMatchObject({ kind: "confirmed", isReplaced: false, event: { seq: 1, id: won.id } });
    bob.goOnline();
    expect(await receipt.wait()).toMatchObject({ kind: "dropped", reason: "claimed by alice" });
    expect(bob.query((view) => view.scan("job/"))).toEqual([["job/42", "alice"]]);
  });

  test.each(["goOffline", "a lost connection"])(
    "a commit after %s is durable with the view that it was made on",
    async (cause) => {
      const storeId = createStoreId();
      const proxy = await startProxy(getNode().url);
      await getNode().seed(storeId, 3);
      let database: ReturnType<StorageBackend["open"]> | undefined;
      const storage: StorageBackend = { open: (initialRows) => (database ??= memoryStorage().open(initialRows)) };
      const device = await openDevice(storeId, proxy.url, { storage });
      await device.waitUntilSynced();
      if (cause === "goOffline") device.goOffline();
      else proxy.close();
      for await (const { state } of device.changes()) if (state !== "live") break;
      await device.commit({ type: "claim", data: { job: "42", by: "bob" } });

      // The first store is not closed, as in a page reload.
      const reopened = await openDevice(storeId, undefined, { storage });
      expect(reopened.getStatus()).toMatchObject({ seq: 3, pendingCount: 1 });
    },
  );

  test("contending devices each replay on all earlier events", async () => {
    const storeId = createStoreId();
    const devices = await Promise.all(Array.from({ length: 8 }, () => openDevice(storeId, getNode().url)));
    await Promise.all(
      devices.map(async (device) => {
        for (let index = 0; index < 15; index++) {
          await device.commitAll(Array(10).fill({ type: "ticket", data: { number: 0 } }));
          await device.waitUntilSynced();
        }
      }),
    );
    const log = await readServerLog(storeId, getNode().url);
    expect(log.map((event) => event.data)).toEqual(Array.from({ length: 1200 }, (_, index) => ({ number: index + 1 })));
    for (const device of devices) await expect.poll(() => device.query((view) => view.get("ticket"))).toBe(1200);
  });

  // Every replay replaces every event behind it.
  test("devices that commit last + 1 without waiting all make progress", async () => {
    const storeId = createStoreId();
    const devices = await Promise.all(Array.from({ length: 8 }, () => openDevice(storeId, getNode().url)));
    await Promise.all(
      devices.map(async (device) => {
        for (let index = 0; index < 150; index++) {
          await device.commit({ type: "ticket", data: { number: 0 } });
          // Each event then has a push of its own.
          await new Promise((resolve) => setTimeout(resolve));
        }
        await device.waitUntilSynced();
      }),
    );
    const log = await readServerLog(storeId, getNode().url);
    expect(log.map((event) => event.data)).toEqual(Array.from({ length: 1200 }, (_, index) => ({ number: index + 1 })));
    for (const device of devices) await expect.poll(() => device.query((view) => view.get("ticket"))).toBe(1200);
  });

  test("a backlog above the limits of one push is confirmed in order", async () => {
    const storeId = createStoreId();
    const outcomes: Outcome<Events>[] = [];
    const store = await openDevice(storeId, getNode().url, { onOutcome: (outcome) => outcomes.push(outcome) });
    const large = { type: "note", dataJson: `{"index":0,"text":"${"x".repeat(1_000_000)}"}` } as const;
    const receipts = await store.commitAll([...createNotes(3000), ...Array(6).fill(large)]);
    await store.waitUntilSynced();
    expect(outcomes.map(({ event }) => [event.id, event.seq])).toEqual(
      receipts.map(({ id }, index) => [id, index + 1]),
    );
  });

  test("payloads and IDs arrive byte for byte on every path", async () => {
    const storeId = createStoreId();
    const payloads = [
      '{ "index" : 12345678901234567890, "a":1.0,"a":"\\u00e9 é 😀 \\ud800"}',
      '{"index":1,\r\n\n"b":[1e999,"]}\\"",{}]}',
    ];
    const writer = await openDevice(storeId, getNode().url, { clientId: "\ufeffé" });
    await writer.commitAll(payloads.map((dataJson) => ({ type: "note", dataJson, conflictKeys: ["ü"] })));
    await writer.waitUntilSynced();
    const reader = createReader<Events>(storeId, { urls: [getNode().url] });
    const device = await openDevice(storeId, getNode().url);
    await device.waitUntilSynced();
    const reads = [
      collect(device.stream()),
      collect(reader.stream()),
      collect(reader.stream({ filter: { conflictKeys: ["ü"] } })),
      reader.readPage().then((page) => page.messages),
    ];
    for (const messages of await Promise.all(reads)) {
      expect(listEvents(messages).map(({ clientId, dataJson }) => [clientId, dataJson])).toEqual(
        payloads.map((text) => ["\ufeffé", text]),
      );
    }
  });

  test.each<[string, unknown, string]>([
    ["an empty type", { type: "", data: 1 }, "invalid"],
    ["a control character", { type: "a\u0085", data: 1 }, "invalid"],
    ["a lone surrogate", { type: "note", dataJson: '"\ud800"' }, "invalid"],
    ["a type of 258 bytes", { type: "é".repeat(129), data: 1 }, "too_large"],
    ["no payload", { type: "note" }, "invalid"],
    ["a bigint", { type: "note", data: 1n }, "invalid"],
    ["malformed JSON", { type: "note", dataJson: "{" }, "invalid"],
    ["surrounding whitespace", { type: "note", dataJson: "1 " }, "invalid"],
    ["two different payloads", { type: "note", data: 1, dataJson: "2" }, "invalid"],
    ["a payload above 1 MiB", { type: "note", data: "é".repeat(1 << 19) }, "too_large"],
    ["65 levels", { type: "note", dataJson: "[".repeat(65) + "]".repeat(65) }, "too_large"],
    ["65 keys", { type: "note", data: 1, conflictKeys: Array(65).fill("k") }, "too_large"],
    ["a string as keys", { type: "note", data: 1, conflictKeys: "k" }, "invalid"],
  ])("commitAll refuses %s and stores nothing", async (_, event, code) => {
    const store = await openDevice("limits", undefined);
    await expect(store.commitAll([...createNotes(1), event as NewEvent<Events>])).rejects.toMatchObject({ code });
    expect(store.getPendingEvents()).toEqual([]);
  });

  test("the server accepts an event at every limit", async () => {
    const store = await openDevice(createStoreId(), getNode().url, { reduce: undefined });
    const dataJson = `${"[".repeat(64)}"${"x".repeat((1 << 20) - 130)}"${"]".repeat(64)}`;
    const conflictKeys = Array.from({ length: 64 }, (_, index) => String(index).padEnd(256, "k"));
    const receipt = await store.commit({ type: "note", dataJson, conflictKeys });
    expect((await receipt.wait()).kind).toBe("confirmed");
  });

  test("maxPendingSize counts concurrent commits", async () => {
    const store = await openDevice("limits", undefined, { maxPendingSize: 100 });
    const results = await Promise.allSettled(createNotes(3).map((note) => store.commit(note)));
    expect(results).toMatchObject([
      { status: "fulfilled" },
      { status: "fulfilled" },
      { reason: { code: "too_many_pending" } },
    ]);
  });

  test("waits end with their signal or the store, and the event stays pending", async () => {
    const store = await openDevice("waits", undefined);
    const receipt = await store.commit({ type: "note", data: { index: 1 } });
    await expect(receipt.wait({ signal: AbortSignal.timeout(1) })).rejects.toMatchObject({ name: "TimeoutError" });
    const waits = Promise.allSettled([
      receipt.wait(),
      store.waitUntilSynced(),
      collect(store.stream({ isLive: true })),
    ]);
    await store.close();
    expect(await waits).toMatchObject(Array(3).fill({ reason: { code: "closed" } }));
    await expect(store.commitAll(createNotes(1))).rejects.toMatchObject({ code: "closed" });
    expect(store.getStatus()).toMatchObject({ state: "stopped", pendingCount: 1 });
  });

  test("declared types reach events, keys and scans", async () => {
    const store = await openDevice("types", undefined);
    expectTypeOf(store.query((view) => view.scan("job/"))).toEqualTypeOf<[`job/${string}`, string][]>();
    expectTypeOf(store.query((view) => view.get("count"))).toEqualTypeOf<number | undefined>();
    expectTypeOf<Extract<LogEvent<Events>, { type: "ticket" }>["data"]>().toEqualTypeOf<{ number: number }>();
    expectTypeOf({ type: "claim", data: { job: 42 } } as const).not.toExtend<NewEvent<Events>>();
    expectTypeOf({ type: "unknown", data: { index: 1 } } as const).not.toExtend<NewEvent<Events>>();
  });
});

describe("app functions", () => {
  test.each<[string, NonNullable<typeof jobsApp.reduce>, RegExp]>([
    ["modifies its event", (_, event) => void Object.assign(event.data, { index: 2 }), /read only/],
    ["stores a Date", (transaction) => transaction.set("count", new Date() as never), /Date is not a JSON value/],
    ["stores NaN", (transaction) => transaction.set("count", Number.NaN), /NaN is not a JSON value/],
    ["is asynchronous", async (transaction) => transaction.set("count", 1), /must be synchronous/],
  ])("a commit is refused if the reducer %s", async (_, reduce, reason) => {
    const store = await openDevice(createStoreId(), getNode().url, { reduce });
    const receipt = await store.commit({ type: "note", data: { index: 1 } });
    expect(await receipt.wait()).toMatchObject({ kind: "refused", reason: expect.stringMatching(reason) });
    expect(store.query((view) => view.scan(""))).toEqual([]);
  });

  test("a reducer error stops before its event, and a fixed reducer continues", async () => {
    const [storeId, storage] = [createStoreId(), sqliteFileStorage(createTemporaryPath())];
    await getNode().seed(storeId, 10);
    const broken = await openDevice(storeId, getNode().url, {
      storage,
      reduce(transaction, event) {
        jobsApp.reduce?.(transaction, event);
        if (transaction.getSeq() === 7) throw new Error("unknown format");
      },
    });
    await expect(broken.waitUntilSynced()).rejects.toBeInstanceOf(ReducerError);
    expect(broken.getStatus()).toMatchObject({ state: "stopped", seq: 6, lastError: { seq: 7 } });
    await broken.commitAll(createNotes(1));
    await broken.close();
    const fixed = await openDevice(storeId, getNode().url, { storage });
    expect(fixed.getStatus().seq).toBe(6);
    await fixed.waitUntilSynced();
    expect(fixed.query((view) => view.get("count"))).toBe(11);
  });

  test("watch yields only different results", async () => {
    const store = await openDevice("watch", undefined);
    const results = collect(store.watch((view) => view.scan("job/")));
    await store.commitAll(createNotes(1));
    await store.commit({ type: "claim", data: { job: "1", by: "me" } });
    await store.commitAll(createNotes(1));
    await store.close();
    expect(await results).toEqual([[], [["job/1", "me"]]]);
  });
});

describe("sync", () => {
  test("catch-up reports rising progress and delivers each event once", async () => {
    const storeId = createStoreId();
    await getNode().seed(storeId, 30_000);
    const [seqs, progress]: [number[], number[]] = [[], []];
    const store = await openDevice(storeId, getNode().url, {
      onConfirmed: (events) => seqs.push(...events.map((event) => event.seq)),
    });
    store.subscribe(
      () => store.getStatus().state === "catching_up" && progress.push(store.getStatus().catchUpProgress),
    );
    await store.waitUntilSynced();
    expect(seqs).toEqual(Array.from({ length: 30_000 }, (_, index) => index + 1));
    expect(progress).toEqual(progress.toSorted((first, second) => first - second));
    expect(progress.some((share) => share > 0 && share < 1)).toBe(true);
  });

  test("a lost acknowledgement commits each event once", async () => {
    const [storeId, proxy] = [createStoreId(), await startProxy(getNode().url)];
    const store = await openDevice(storeId, proxy.url);
    await store.waitUntilSynced();
    proxy.discardsDownstream = true;
    const receipts = await store.commitAll(createNotes(5));
    await expect.poll(async () => (await readServerLog(storeId, getNode().url)).length).toBe(5);
    proxy.heal();
    await store.waitUntilSynced();
    expect((await readServerLog(storeId, getNode().url)).map((event) => event.id)).toEqual(
      receipts.map(({ id }) => id),
    );
  });

  test("a store can start from another device's confirmed view", async () => {
    const storeId = createStoreId();
    await getNode().seed(storeId, 20);
    const source = await openDevice(storeId, getNode().url);
    await source.waitUntilSynced();
    await getNode().seed(storeId, 1);
    const start = source.queryConfirmed((view, cursor) => ({ cursor, view: view.scan("") }));
    const store = await openDevice(storeId, getNode().url, { start });
    expect(store.getStatus().seq).toBeGreaterThanOrEqual(20);
    await store.waitUntilSynced();
    expect(store.query((view) => view.get("count"))).toBe(21);
  });

  test("a history mismatch stops sync, and a recovery restores the device's events", async () => {
    const [storeId, node] = [createStoreId(), await startOwnNode()];
    const store = await openDevice(storeId, node.url);
    const receipts = await store.commitAll(createNotes(3));
    await store.waitUntilSynced();
    await node.destroy();
    receipts.push(...(await store.commitAll(createNotes(1, 3))));
    await node.restart();
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    expect(store.query((view) => view.get("count"))).toBe(4);
    expect(listEvents(await readThrough(store.stream(), "stale"))).toHaveLength(3);

    await store.recover();
    await store.waitUntilSynced();
    expect((await readServerLog(storeId, node.url)).map((event) => event.id)).toEqual(receipts.map(({ id }) => id));
  });
});

test("concurrent waits for receipts share one listener on each signal", async () => {
  const store = await openDevice(createStoreId(), getNode().url, { startOffline: true });
  const [receipts, controller] = [await store.commitAll(createNotes(1000)), new AbortController()];
  // Its cost grows with the number of listeners.
  const addListener = vi.spyOn(EventTarget.prototype, "addEventListener");
  const waits = receipts.map((receipt) => receipt.wait({ signal: controller.signal }));
  const listenerCount = addListener.mock.calls.length;
  addListener.mockRestore();
  controller.abort("cancelled");
  expect(await Promise.allSettled(waits)).toEqual(Array(1000).fill({ status: "rejected", reason: "cancelled" }));
  expect(listenerCount).toBeLessThanOrEqual(2);
});
