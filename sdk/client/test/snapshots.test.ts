import { createHash, randomBytes } from "node:crypto";
import { gzipSync } from "node:zlib";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import { ClientEnvelope as ClientEnvelopeEncoder } from "../src/generated/lineal/v1/sync_encode_pb.js";
import { ClientEnvelope, type ServerMessage } from "../src/generated/lineal/v1/sync_pb.js";
import {
  type FetchOptions,
  memoryStorage,
  type Outcome,
  type StorageBackend,
  type Store,
  type StoreOptions,
} from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { compressPart } from "../src/snapshot/compression.js";
import { type Manifest, sumPartSizes } from "../src/snapshot/remote.js";
import { QuotaError } from "../src/storage/database.js";
import { Machine } from "../src/syncstate/machine.js";
import { StoredView } from "../src/syncstate/stored-view.js";
import { createSocket } from "../src/transport/socket-node.js";
import {
  createTemporaryPath,
  failAfter,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
  startProxy,
} from "./support/fixture.js";
import { createNotes, type Events, jobsApp, listEvents, readThrough, type Values } from "./support/jobs.js";
import { watchOwnBackfill } from "./support/own-backfill.js";
import { readOwnLog } from "./support/own-log.js";
import { createStoreId } from "./support/server.js";
import { publishSnapshot, seedNotes } from "./support/snapshots.js";
import { createApp } from "./support/versioned-app.js";

type Options = Partial<StoreOptions<Events, Values>>;
type Interceptor = (resource: string, init: FetchOptions) => Response | undefined | Promise<Response | undefined>;

const getNode = shareNode();
const EVENT_COUNT = 900;
const scanView = (store: Store<Events, Values>) => store.query((view) => view.scan(""));
const listSeqs = (count: number) => Array.from({ length: count }, (_, index) => index + 1);
const createNotFound = () =>
  Response.json(
    { error: { code: "not_found", message: "no such part" } },
    { status: 404, headers: { "Lineal-Node": "1" } },
  );
const waitForever = () => new Promise<never>(() => {});

/** Returns a store whose log is three times as large as its view. Until allowBlocks, a connection gets only its first blocks. */
async function createFixture(node = getNode()) {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  const storeUrl = `${node.url}/v1/stores/${encodeURIComponent(storeId)}`;
  const proxy = await startProxy(node.url);
  const link = { resources: [] as string[], intercept: undefined as Interceptor | undefined };
  let allowBlocks = () => {};
  const gate = new Promise<void>((resolve) => (allowBlocks = resolve));
  const server = {
    urls: [proxy.url],
    async fetch(url: string, init: FetchOptions) {
      const resource = new URL(url).pathname.split("/")[4] as string;
      link.resources.push(resource);
      return (await link.intercept?.(resource, init)) ?? fetch(url.replace(proxy.url, node.url), init);
    },
    createSocket: createGatedSocket(gate),
  };
  const open = (options: Options = {}) =>
    openDevice(storeId, undefined, {
      storage: sqliteFileStorage(path),
      server,
      minSnapshotBacklog: 100,
      ...createApp(options.reducerVersion ?? 1),
      ...options,
    });
  const expectReplayedView = async (store: Store<Events, Values>, version = 1) => {
    const reference = await openDevice(storeId, node.url, { ...createApp(version), minSnapshotBacklog: Infinity });
    await store.waitUntilSynced();
    await expect.poll(() => reference.getStatus().cursor).toBe(store.getStatus().cursor);
    expect(scanView(store)).toEqual(scanView(reference));
  };
  await seedNotes(node, storeId, EVENT_COUNT);
  return {
    storeId,
    storage: sqliteFileStorage(path),
    storeUrl,
    proxy,
    link,
    open,
    expectReplayedView,
    allowBlocks: () => allowBlocks(),
    /** Leaves a storage with pending notes that are in the log, as after a lost acknowledgement. */
    async commitWithoutOutcome(noteCount: number, method: "commitAll" | "commitAtomic") {
      const store = await open({ startOffline: true });
      await store[method](createNotes(noteCount).map((note) => ({ ...note, conflictKeys: [] })));
      const events = store.getPendingEvents().map(({ id, type, data }) => ({ id, type, data, conflict_keys: [] }));
      await store.close();
      while (events.length > 0) {
        const body = JSON.stringify({
          client_id: store.clientId,
          base_seq: 0,
          events: events.splice(0, 1000),
        });
        expect((await fetch(`${storeUrl}/events`, { method: "POST", body })).status).toBe(200);
      }
    },
    seed: (eventCount: number, keyCount?: number) => seedNotes(node, storeId, eventCount, keyCount),
    publish: (reducerVersion = 1) => publishSnapshot(node.url, storeId, { reducerVersion }),
    readManifest: async (): Promise<Manifest> => (await (await fetch(`${storeUrl}/snapshots/1`)).json()).snapshot,
    countParts: () => link.resources.filter((resource) => resource === "snapshot-parts").length,
  };
}

/** Returns a server whose connections get only their first blocks. onChunk gets the sizes of the blocks over HTTP. */
function createMeteredServer(onChunk: (size: number) => void) {
  return {
    urls: [getNode().url],
    createSocket: createGatedSocket(waitForever()),
    async fetch(url: string, init: FetchOptions) {
      const response = await fetch(url, init);
      if (!url.includes("/blocks?")) return response;
      const meter = new TransformStream<Uint8Array, Uint8Array>({
        transform(chunk, controller) {
          onChunk(chunk.length);
          controller.enqueue(chunk);
        },
      });
      return new Response(response.body?.pipeThrough(meter), response);
    },
  };
}

/** Delays each Progress message until the gate opens. On loopback, the log would otherwise race the snapshot. */
function createGatedSocket(gate: Promise<void>) {
  return (url: string, subprotocol: string) => {
    const socket = createSocket(url, subprotocol);
    const send = socket.send.bind(socket);
    socket.send = (data) => {
      for (const message of ClientEnvelope.decode(data).messages) {
        const envelope = ClientEnvelopeEncoder.encode({ messages: [message] }).finish();
        if (message.body?.$case === "progress") gate.then(() => send(envelope));
        else send(envelope);
      }
    };
    return socket;
  };
}

test.each([false, true])("a catch-up asks for blocks and times out, unless it is paused: %s", (isPaused) => {
  const state = { cursor: getStartCursor("store"), view: new StoredView(), pending: [] };
  const machine = new Machine({ storeId: "store", clientId: "client" }, state);
  const receive = ($case: string, value: object) => machine.receive(0, { body: { $case, value } } as ServerMessage);
  receive("welcome", { headSeq: 9n });
  if (isPaused) machine.pauseCatchUp();
  receive("block", { endSeq: 0n, encoding: 0, plainSize: 0, structuredSize: 0, data: new Uint8Array() });
  expect(machine.flush(0).messages.map(({ $case }) => $case)).toEqual(isPaused ? [] : ["progress"]);
  expect(machine.flush(3_600_000).error === undefined).toBe(isPaused);
});

describe("a device", () => {
  test.each([[[]], [["job"]]])(
    "pushes an event without conflicts during catch-up after a restart: %j",
    async (conflictKeys) => {
      const { storeId, open } = await createFixture();
      await seedNotes(getNode(), storeId, 20_000);
      const offline = await open({ startOffline: true });
      const { id } = await offline.commit({ type: "note", data: { index: 0 }, conflictKeys });
      await offline.close();
      const store = await open({ minSnapshotBacklog: Infinity });
      await expect.poll(async () => (await readServerLog(storeId, getNode().url)).at(-1)?.id).toBe(id);
      expect(store.getStatus().hasSynced).toBe(false);
    },
  );

  test("joins from a snapshot, and reduces only the events after it", async () => {
    const { open, publish, seed, expectReplayedView } = await createFixture();
    await publish();
    await seed(2);
    const reducedSeqs: number[] = [];
    const store = await open({
      reduce(transaction, event) {
        reducedSeqs.push(transaction.getSeq());
        createApp(1).reduce?.(transaction, event);
      },
    });
    const shares: number[] = [];
    store.subscribe(() => store.getStatus().isLoadingSnapshot && shares.push(store.getStatus().catchUpProgress));
    await expectReplayedView(store);
    expect(reducedSeqs.filter((seq) => seq > EVENT_COUNT / 2)).toEqual([EVENT_COUNT + 1, EVENT_COUNT + 2]);
    expect([shares[0], shares.at(-1)]).toEqual([0, 1]);
    await store.close();
    expect(scanView(await open({ startOffline: true }))).toEqual(scanView(store));
  });

  test("makes no request unless the app states that its view is shared", async () => {
    const { storeId, open, publish, link, allowBlocks } = await createFixture();
    allowBlocks();
    await getNode().seed(storeId, 10_000);
    await publish();
    const store = await open({ minSnapshotBacklog: undefined, reduce() {} });
    await store.waitUntilSynced();
    expect([link.resources, store.query((view) => view.scan(""))]).toEqual([[], []]);
  });

  test("makes no request for a short backlog, and downloads only the changed parts for a long one", async () => {
    const { open, publish, seed, link, countParts, readManifest, expectReplayedView } = await createFixture();
    await publish();
    const store = await open();
    const reconnectAfter = async (changeStore: () => Promise<void>) => {
      await store.waitUntilSynced();
      store.goOffline();
      link.resources = [];
      await changeStore();
      store.goOnline();
      await expectReplayedView(store);
    };
    await reconnectAfter(() => seed(2));
    expect(link.resources).toEqual([]);
    const previousIds = (await readManifest()).parts.map(({ id }) => id);
    await reconnectAfter(() => seed(250, 1).then(() => publish()));
    expect(previousIds.length).toBeGreaterThan(5);
    expect(countParts()).toBe(1);
  });

  test("keeps the outcomes of events whose acknowledgements were lost in the skipped range", async () => {
    const { storeId, storage, proxy, open, publish, seed, expectReplayedView } = await createFixture();
    await publish(2);
    const outcomes: Outcome<Events>[] = [];
    const store = await open({
      reducerVersion: 2,
      rebase: jobsApp.rebase,
      onOutcome: (outcome) => outcomes.push(outcome),
    });
    await store.waitUntilSynced();
    proxy.discardsDownstream = true;
    await store.commitAll([
      { type: "claim", data: { job: "1", by: "me" } },
      { type: "ticket", data: { number: 9 } },
    ]);
    await expect.poll(async () => (await readServerLog(storeId, getNode().url)).length).toBe(EVENT_COUNT + 2);
    store.goOffline();
    proxy.heal();
    await store.commitAll([
      { type: "claim", data: { job: "2", by: "me" } },
      { type: "ticket", data: { number: 2 } },
    ]);
    await seed(EVENT_COUNT);
    await publish(3);
    await store.close();
    // A rebuild reads no block before the snapshot.
    const upgraded = await open({ reducerVersion: 3, onOutcome: (outcome) => outcomes.push(outcome) });
    await expectReplayedView(upgraded, 3);
    expect(outcomes.map(({ kind, isReplaced, event }) => [kind, isReplaced, event.seq, event.data])).toEqual([
      ["confirmed", false, EVENT_COUNT + 1, { job: "1", by: "me" }],
      ["confirmed", true, EVENT_COUNT + 2, { number: 1 }],
      ["dropped", false, 0, { job: "2", by: "me" }],
      ["confirmed", false, 2 * EVENT_COUNT + 3, { number: 2 }],
    ]);
    await upgraded.close();
    expect((await readOwnLog(storage)).events).toHaveLength(3);
  });

  test("never shows a pending event twice, also with more than one request for outcomes", async () => {
    const { link, open, publish, commitWithoutOutcome } = await createFixture();
    await commitWithoutOutcome(1500, "commitAll");
    await publish();
    const seqs: number[] = [];
    const store = await open({ onOutcome: ({ event }) => seqs.push(event.seq - EVENT_COUNT) });
    const counts: number[] = [];
    store.subscribe(() => counts.push(store.query((view) => view.get("count") ?? 0)));
    await store.waitUntilSynced();
    expect(link.resources.filter((resource) => resource === "outcomes")).toHaveLength(2);
    expect([Math.max(...counts), seqs]).toEqual([EVENT_COUNT + 1500, listSeqs(1500)]);
  });

  test("keeps its view if the snapshot belongs to another history", async () => {
    const { storeId, open, allowBlocks } = await createFixture();
    allowBlocks();
    const old = await open();
    await old.waitUntilSynced();
    await old.close();
    const other = await startOwnNode();
    await seedNotes(other, storeId, EVENT_COUNT + 1);
    await publishSnapshot(other.url, storeId, { reducerVersion: 2 });
    const store = await open({ reducerVersion: 2, server: { urls: [other.url] } });
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    expect(scanView(store)).toEqual(scanView(old));
  });

  test("is live before onConfirmed and streams get the skipped events, also across a restart", async () => {
    const { link, open, publish, seed } = await createFixture();
    await publish();
    const seqs: number[] = [];
    const onConfirmed: Options["onConfirmed"] = async (events) => seqs.push(...events.map(({ seq }) => seq));
    link.intercept = (resource) =>
      resource === "blocks" && store.getStatus().seq >= EVENT_COUNT ? waitForever() : undefined;
    const store = await open({ onConfirmed });
    await (await store.commit({ type: "note", data: { index: 0 } })).wait();
    await store.close();
    expect(seqs.length).toBeLessThan(EVENT_COUNT);
    expect(store.getStatus().callbackLag).toBe(EVENT_COUNT + 1 - seqs.length);
    link.intercept = undefined;
    const reopened = await open({ onConfirmed });
    const messages = await readThrough(reopened.stream({ isLive: true }), "caught_up");
    expect(listEvents(messages).map(({ seq }) => seq)).toEqual(listSeqs(EVENT_COUNT + 1));
    for (let eventCount = 0; eventCount < 20; eventCount++) await seed(1);
    await expect.poll(() => seqs).toEqual(listSeqs(EVENT_COUNT + 21));
    expect(reopened.getStatus().callbackLag).toBe(0);
  });

  test.each([
    [1 << 20, 128],
    [1 << 30, EVENT_COUNT],
  ])("reads the last %i bytes offline although a snapshot includes them", async (retainedSize, limit) => {
    const { storeId, storage, open, publish, allowBlocks, countParts } = await createFixture();
    const usesSnapshot = limit < EVENT_COUNT;
    await publish();
    if (!usesSnapshot) allowBlocks();
    const store = await open({ retainedSize, clientId: "seed" });
    await store.waitUntilSynced();
    await store.close();
    expect(countParts() > 0).toBe(usesSnapshot);
    const offline = await open({ retainedSize, startOffline: true });
    const { messages } = await offline.readPage({ before: offline.getStatus().cursor, limit });
    expect(listEvents(messages).reverse()).toEqual((await readServerLog(storeId, getNode().url)).slice(-limit));
    await offline.close();
    // Without Progress, the connection delivers two commits.
    const laterEvents = (await readOwnLog(storage)).events.filter(({ seq }) => seq > 200);
    expect(laterEvents.length).toBe(usesSnapshot ? 0 : EVENT_COUNT - 200);
  });

  test("downloads about retainedSize bytes of events although the last ones are the smallest", async () => {
    const { storeId, open, publish, seed } = await createFixture();
    const createData = () => JSON.stringify({ index: 0, text: randomBytes(50).toString("hex") });
    // The first events make the snapshot cheaper than the log.
    for (let index = 0; index < 40; index++) await getNode().seed(storeId, 1000, createData);
    await seed(1000);
    for (let index = 0; index < 3; index++) await getNode().seed(storeId, 1000, createData);
    await publish();
    let downloadedSize = 0;
    const store = await open({ server: createMeteredServer((size) => (downloadedSize += size)) });
    await store.waitUntilSynced();
    expect(downloadedSize).toBeLessThan(2 << 20);
  });

  test("uses a snapshot if only the compressed backlog fits into retainedSize", async () => {
    const { storeId, open, publish, countParts } = await createFixture();
    const store = await open({ server: { urls: [getNode().url] } });
    await store.waitUntilSynced();
    await store.close();
    const createData = () => JSON.stringify({ index: 0, text: randomBytes(500).toString("hex") });
    for (let index = 0; index < 30; index++) await getNode().seed(storeId, 200, createData);
    await publish();
    await open({ retainedSize: 6 << 20 });
    await expect.poll(countParts).toBeGreaterThan(0);
  });

  test("resumes the download of the retained events after each block", async () => {
    const { open, publish, seed } = await createFixture();
    // A block consists of whole pushes.
    for (let index = 0; index < 20; index++) await seed(10);
    await publish();
    let [connectionSize, interruptionCount] = [0, 0];
    const server = createMeteredServer((size) => {
      connectionSize += size;
      if (connectionSize < 400_000) return;
      [connectionSize, interruptionCount] = [0, interruptionCount + 1];
      store.goOffline();
      store.goOnline();
    });
    const store = await open({ server });
    await expect.poll(() => store.getStatus().state).toBe("live");
    expect(interruptionCount).toBeGreaterThan(0);
  });

  test("resumes the download of the retained events after a restart", async () => {
    const { open, publish, seed } = await createFixture();
    for (let index = 0; index < 20; index++) await seed(10);
    await publish();
    let openCount = 0;
    for (let isLive = false; !isLive; openCount++) {
      expect(openCount).toBeLessThan(10);
      let loadedSize = 0;
      const server = createMeteredServer((size) => {
        loadedSize += size;
        if (loadedSize >= 400_000) store.goOffline();
      });
      const store = await open({ server });
      await expect.poll(() => store.getStatus().state).toMatch(/live|offline/);
      isLive = store.getStatus().state === "live";
      await store.close();
    }
    expect(openCount).toBeGreaterThan(1);
    const events = (await open({ startOffline: true })).getRetainedEvents();
    expect(events.reduce((size, { dataJson }) => size + dataJson.length, 0)).toBeGreaterThan(1_000_000);
  });

  test("rebuilds from a snapshot that precedes its cursor", async () => {
    const { open, publish, seed, allowBlocks, countParts, expectReplayedView } = await createFixture();
    await publish(2);
    await seed(5);
    allowBlocks();
    const old = await open();
    await old.waitUntilSynced();
    await old.close();
    const onConfirmed = vi.fn();
    await expectReplayedView(await open({ reducerVersion: 2, onConfirmed }), 2);
    expect(countParts()).toBeGreaterThan(0);
    expect(onConfirmed).not.toHaveBeenCalled();
  });

  test.each([
    [undefined, 30],
    [250_000, 2],
  ])("with recoverySize %s recovers or counts the skipped events of its client", async (recoverySize, keptCount) => {
    const { storeId, link, open, publish, seed, countParts } = await createFixture();
    const earlier = await openDevice(storeId, getNode().url, { ...createApp(1), clientId: "phone" });
    await earlier.waitUntilSynced();
    await earlier.commitAll(Array(30).fill({ type: "note", data: { index: 0, text: "x".repeat(100_000) } }));
    await earlier.waitUntilSynced();
    await seed(5).then(() => publish());
    const options = { clientId: "phone", ...(recoverySize && { recoverySize }) };
    const isBackfilled = watchOwnBackfill();
    const reinstalled = await open(options);
    await expect.poll(isBackfilled).toBe(true);
    await reinstalled.close();
    expect(countParts()).toBeGreaterThan(0);

    const restored = await startOwnNode();
    const store = await open({ ...options, server: { urls: [restored.url] } });
    await expect.poll(() => store.getStatus().lastError?.code).toBe("history_mismatch");
    await store.recover();
    await store.waitUntilSynced();
    const log = await readServerLog(storeId, restored.url);
    expect([log.length, store.getStatus().unrecoverableCount]).toEqual([keptCount, 30 - keptCount]);
    expect(link.resources.filter((resource) => resource === "events").length).toBe(recoverySize ? 1 : 3);
  });

  /** Returns a store in which a snapshot includes 1,500 events of a client whose device holds heldCount earlier ones. */
  async function createSkippingFixture(heldCount = 0) {
    const fixture = await createFixture();
    const { storeId, link, open } = fixture;
    const earlier = await openDevice(storeId, getNode().url, { ...createApp(1), clientId: "phone" });
    await earlier.waitUntilSynced();
    if (heldCount > 0) {
      const device = await open({ clientId: "phone", server: { urls: [getNode().url] } });
      await device.waitUntilSynced();
      await device.commitAll(createNotes(heldCount));
      await device.waitUntilSynced().then(() => device.close());
      // The next connection delivers its first blocks.
      await fixture.seed(300).then(() => earlier.waitUntilSynced());
    }
    // A page has 1,000 events, so the first ends inside a commit.
    for (let index = 0; index < 10; index++)
      await earlier.commitAtomic(Array(150).fill({ type: "note", data: { index: 0, text: "x" } }));
    await earlier.waitUntilSynced();
    await fixture.seed(EVENT_COUNT).then(() => fixture.publish());
    return {
      ...fixture,
      /** The requests for pages get the result of fail after the first pageCount. */
      async syncWithFailingPages(pageCount: number, fail: () => Response | Promise<Response>) {
        let requestCount = 0;
        link.intercept = (resource) => (resource === "events" && ++requestCount > pageCount ? fail() : undefined);
        const store = await open({ clientId: "phone" });
        await store.waitUntilSynced();
        await expect.poll(() => requestCount).toBeGreaterThan(pageCount);
        await store.close();
        [link.resources, link.intercept] = [[], undefined];
      },
      /** Returns the lengths of the log and unrecoverableCount after a recovery on a node with restoredCount events. */
      async recoverDevice(restoredCount = 0) {
        const restored = await startOwnNode();
        const events = (await readServerLog(storeId, getNode().url)).slice(0, restoredCount);
        for (let index = 0; index < restoredCount; index += 50) {
          const batch = events.slice(index, index + 50).map(({ id, type, data }) => ({ id, type, data }));
          const body = JSON.stringify({ client_id: events[index]?.clientId, base_seq: index, events: batch });
          const url = `${restored.url}/v1/stores/${encodeURIComponent(storeId)}/events`;
          expect((await fetch(url, { method: "POST", body })).status).toBe(200);
        }
        const store = await open({ clientId: "phone", server: { urls: [restored.url] } });
        await expect.poll(() => store.getStatus().lastError?.code).toBe("history_mismatch");
        await store.recover();
        await store.waitUntilSynced();
        return [(await readServerLog(storeId, restored.url)).length, store.getStatus().unrecoverableCount];
      },
    };
  }
  const createUnavailable = () => new Response(null, { status: 503 });

  test.each([
    [0, 0],
    [1, 900],
  ])("counts the skipped events of its client that it cannot read after %s pages", async (pageCount, keptCount) => {
    const { syncWithFailingPages, recoverDevice } = await createSkippingFixture();
    await syncWithFailingPages(pageCount, createUnavailable);
    expect(await recoverDevice()).toEqual([keptCount, 1500 - keptCount]);
  });

  test.each([
    ["an outage", createUnavailable],
    ["a slow link", waitForever],
  ])("reads the skipped events of its client after the snapshot, and resumes after %s", async (_, fail) => {
    const { link, open, syncWithFailingPages, recoverDevice } = await createSkippingFixture();
    await syncWithFailingPages(1, fail);
    const isBackfilled = watchOwnBackfill();
    const store = await open({ clientId: "phone" });
    await expect.poll(isBackfilled).toBe(true);
    await store.close();
    expect(link.resources.filter((resource) => resource === "events")).toHaveLength(1);
    expect(await recoverDevice()).toEqual([1500, 0]);
  });

  test.each([
    [0, [50, 1500]],
    [EVENT_COUNT + 650, [EVENT_COUNT + 650, 1200]],
  ])("keeps its events before unread ones, and counts those that follow seq %s", async (restoredCount, expected) => {
    const { syncWithFailingPages, recoverDevice } = await createSkippingFixture(50);
    await syncWithFailingPages(0, createUnavailable);
    expect(await recoverDevice(restoredCount)).toEqual(expected);
  });

  test("keeps its events and accepts commits if the insertion of skipped ones exceeds the quota", async () => {
    const { storage: file, link, open, recoverDevice } = await createSkippingFixture(50);
    let refusalCount = 0;
    const storage: StorageBackend = {
      async open(initialRows) {
        const database = await file.open(initialRows);
        return {
          async runBatch(batch) {
            // Only an insertion writes this many bytes of own events.
            if ((batch.append.own ?? []).every((row) => row.length < 20_000)) return database.runBatch(batch);
            refusalCount++;
            throw new QuotaError("store");
          },
          checkSpace: async () => {},
          close: () => database.close(),
        };
      },
    };
    const store = await open({ clientId: "phone", storage });
    await expect.poll(() => refusalCount).toBeGreaterThan(0);
    await store.commitAll(createNotes(1));
    await store.waitUntilSynced();
    await store.close();
    expect(link.resources.filter((resource) => resource === "events").length).toBeLessThanOrEqual(2);
    expect(await recoverDevice()).toEqual([51, 1500]);
  });

  test("resumes a download after its own restart and that of the node", async () => {
    const node = await startOwnNode();
    const { link, open, publish, countParts, readManifest, expectReplayedView } = await createFixture(node);
    await publish();
    link.intercept = (resource) => (resource === "snapshot-parts" && countParts() > 2 ? waitForever() : undefined);
    const store = await open();
    const { parts } = await readManifest();
    await expect
      .poll(() => store.getStatus().catchUpProgress)
      .toBe(sumPartSizes(parts.slice(0, 2)) / sumPartSizes(parts));
    await store.close();
    await node.kill();
    await node.restart();
    [link.resources, link.intercept] = [[], undefined];
    await expectReplayedView(await open());
    expect(countParts()).toBe(parts.length - 2);
  });

  test("accepts commits during a download, and takes a newer snapshot once a part is gone", async () => {
    const { link, open, publish, seed, countParts, readManifest, expectReplayedView } = await createFixture();
    await publish();
    link.intercept = (resource) => (resource === "snapshot-parts" && countParts() === 1 ? waitForever() : undefined);
    const store = await open();
    const { parts } = await readManifest();
    await expect.poll(() => store.getStatus().catchUpProgress).toBe(sumPartSizes(parts.slice(1)) / sumPartSizes(parts));
    const receipt = await store.commit({ type: "claim", data: { job: "1", by: "me" } });
    store.goOffline();
    await seed(250, 1).then(() => publish());
    link.resources = [];
    link.intercept = () => (link.resources.length === 1 ? createNotFound() : undefined);
    store.goOnline();
    await expectReplayedView(store);
    expect([countParts(), (await receipt.wait()).kind]).toEqual([2, "confirmed"]);
  });

  test("pushes during a download, and repeats hanging requests on a new connection", async () => {
    const { storeUrl, proxy, link, open, publish, expectReplayedView } = await createFixture();
    await publish();
    link.intercept = (resource) => (resource === "snapshot-parts" ? waitForever() : undefined);
    const store = await open();
    await expect.poll(() => store.getStatus().isLoadingSnapshot).toBe(true);
    const receipt = await store.commit({ type: "note", data: { index: 0 }, conflictKeys: [] });
    await expect.poll(async () => (await (await fetch(`${storeUrl}/head`)).json()).head_seq).toBe(EVENT_COUNT + 1);
    expect(store.getStatus().isLoadingSnapshot).toBe(true);
    [link.resources, link.intercept] = [[], undefined];
    proxy.heal();
    await expectReplayedView(store);
    expect((await receipt.wait()).event.seq).toBe(EVENT_COUNT + 1);
    expect(link.resources).toContain("snapshot-parts");
  });

  test("has a view that matches its cursor, and loses no callback, after a crash at any transaction", async () => {
    const { open, publish } = await createFixture();
    await publish();
    for (let [allowedCount, storedSeq] = [1, 0]; storedSeq < EVENT_COUNT; allowedCount++) {
      const [path, seqs] = [createTemporaryPath(), new Set<number>()];
      const onConfirmed: Options["onConfirmed"] = (events) => events.map(({ seq }) => seqs.add(seq));
      const crashing = await open({ storage: failAfter(sqliteFileStorage(path), allowedCount), onConfirmed });
      await crashing.waitUntilSynced().catch(() => {});
      await crashing.close().catch(() => {});
      const store = await open({ storage: sqliteFileStorage(path), onConfirmed });
      storedSeq = store.getStatus().seq;
      expect(store.query((view) => view.get("count") ?? 0)).toBe(storedSeq);
      await expect.poll(() => seqs.size).toBe(EVENT_COUNT);
      await store.close();
    }
  });
});

describe("a device reads the log", () => {
  test.each<[string, string, () => Response]>([
    ["if a part has vanished", "snapshot-parts", createNotFound],
    ["if a part is damaged", "snapshot-parts", () => new Response(gzipSync("\x01k\x011"))],
    ["if a proxy answers for a part", "snapshot-parts", () => new Response("<html>")],
    ["if a proxy blocks the parts", "snapshot-parts", () => new Response("", { status: 502 })],
  ])("%s", async (_, failingResource, createResponse) => {
    const { link, open, publish, allowBlocks, expectReplayedView } = await createFixture();
    await publish();
    link.intercept = (resource) => (resource === failingResource ? createResponse() : undefined);
    const store = await open();
    await expect.poll(() => link.resources).toContain(failingResource);
    allowBlocks();
    await expectReplayedView(store);
  });

  test("if a value is not JSON", async () => {
    const { storeUrl, open, allowBlocks, countParts, expectReplayedView } = await createFixture();
    const part = "\x01k\x01v";
    const id = createHash("sha256").update(part).digest("hex");
    const { cursor } = await (await fetch(`${storeUrl}/head`)).json();
    await fetch(`${storeUrl}/snapshot-parts/${id}`, {
      method: "PUT",
      body: Buffer.from(await compressPart(Buffer.from(part))),
    });
    const body = JSON.stringify({ format: 1, reducer_version: 1, cursor, event_size: 4000, parts: [{ id, size: 24 }] });
    await fetch(`${storeUrl}/snapshots/1`, { method: "POST", body });
    const store = await open();
    await expect.poll(countParts).toBe(1);
    allowBlocks();
    await expectReplayedView(store);
    expect(countParts()).toBe(1);
  });

  test("if the snapshot has only a part of its atomic commit", async () => {
    const { storeUrl, link, open, publish, readManifest, commitWithoutOutcome, allowBlocks, expectReplayedView } =
      await createFixture();
    await commitWithoutOutcome(2, "commitAtomic");
    await publish();
    const { cursor } = await (await fetch(`${storeUrl}/events?after_seq=${EVENT_COUNT}&limit=1`)).json();
    const snapshot = { ...(await readManifest()), cursor };
    link.intercept = (resource) => (resource === "snapshots" ? Response.json({ snapshot }) : undefined);
    const store = await open();
    await expect.poll(() => link.resources).toContain("outcomes");
    allowBlocks();
    await expectReplayedView(store);
  });

  test("if that is cheaper", async () => {
    const { link, open, publish, readManifest, allowBlocks, countParts, expectReplayedView } = await createFixture();
    await publish();
    allowBlocks();
    const old = await open({ reducerVersion: 2 });
    await old.waitUntilSynced();
    await old.close();
    const snapshot = { ...(await readManifest()), event_size: 100 };
    link.intercept = (resource) => (resource === "snapshots" ? Response.json({ snapshot }) : undefined);
    link.resources = [];
    await expectReplayedView(await open());
    expect([link.resources[0], countParts()]).toEqual(["snapshots", 0]);
  });

  test.each([
    ["DecompressionStream", undefined],
    ["crypto", { getRandomValues: crypto.getRandomValues.bind(crypto) }],
  ])("in a runtime without %s", async (name, replacement) => {
    const { link, open, publish, allowBlocks, expectReplayedView } = await createFixture();
    await publish();
    vi.stubGlobal(name, replacement);
    onTestFinished(() => void vi.unstubAllGlobals());
    allowBlocks();
    await expectReplayedView(await open({ storage: memoryStorage() }));
    expect(link.resources).toEqual([]);
  });
});
