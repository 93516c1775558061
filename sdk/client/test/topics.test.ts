import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { describe, expect, onTestFinished, test } from "vitest";
import { yieldToEventLoop } from "../src/async.js";
import { getHash } from "../src/eventlog/cursor.js";
import { getFirstCursor, Subscription } from "../src/eventlog/subscription.js";
import { Encoding, ServerEnvelope } from "../src/generated/lineal/v1/sync_pb.js";
import {
  createReader,
  HEAD,
  type Message,
  type StorageBackend,
  type Store,
  type StoreOptions,
  type Topics,
} from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { QuotaError } from "../src/storage/database.js";
import { createSocket } from "../src/transport/socket-node.js";
import { describeBrowsers } from "./support/browser-fixture.js";
import { createTemporaryPath, openDevice, readServerLog, shareNode, startOwnNode } from "./support/fixture.js";
import { collect, type Events, jobsApp, listEvents, readThrough, type Values } from "./support/jobs.js";
import { expectFailure } from "./support/known-bug.js";
import { createStoreId, LINEAL_PATH, mintToken, REPOSITORY_DIRECTORY, TestNode } from "./support/server.js";
import { syncStore, waitForOutcomes } from "./support/tab-state.js";

type JobStore = Store<Events, Values>;

const SECRET = "s".repeat(32);
const getNode = shareNode("--allowed-origins=*");
const createStorage = () => sqliteFileStorage(createTemporaryPath());
const createNote = (index: number, ...topics: string[]) =>
  ({ type: "note", data: { index }, conflictKeys: [], topics }) as const;
const createClaim = (job: string, by: string) =>
  ({ type: "claim", data: { job, by }, conflictKeys: [`job/${job}`] }) as const;
const listNotes = (store: JobStore) => store.query((view) => view.scan("note/").map(([, { index }]) => index));
const describeMessages = (messages: Message<Events>[]) =>
  messages.map((message) => ("event" in message ? message.event.seq : message.kind));

/** Appends notes 1 to 6, each at that seq, and returns their author, which follows the whole store. */
async function openDispatcher(storeId: string, url: string, options: Partial<StoreOptions<Events, Values>> = {}) {
  const store = await openDevice(storeId, url, options);
  const notes = [createNote(1, "job/1"), createNote(2, "job/2"), createNote(3, "job/2", "crew/7/van"), createNote(4)];
  await store.commitAll([...notes, { type: "note", data: { index: 5 } }, createNote(6, "job/1")]);
  await store.waitUntilSynced();
  return store;
}

async function switchTopics(store: JobStore, topics: Topics | null): Promise<void> {
  await store.setTopics(topics);
  await store.waitForTopics();
}

test("the digest agrees with the specification's vectors", () => {
  const { store_id, subscription, expected } = JSON.parse(
    readFileSync(join(REPOSITORY_DIRECTORY, "spec/topics-vectors.json"), "utf8"),
  );
  expect(getHash(getFirstCursor(store_id, new Subscription(subscription))).toString(16)).toBe(
    expected.masked_start_hash,
  );
});

test("a device gets its part, changes it, and keeps it over a restart", async () => {
  const [storeId, { url }, storage] = [createStoreId(), getNode(), createStorage()];
  const dispatcher = await openDispatcher(storeId, url);
  const confirmedSeqs: number[] = [];
  const onConfirmed = (events: { seq: number }[]) => confirmedSeqs.push(...events.map(({ seq }) => seq));
  let store = await openDevice(storeId, url, { storage, topics: ["job/1"], onConfirmed });
  expect(store.getStatus()).toMatchObject({ topics: ["job/1"], isChangingTopics: false });
  await store.waitUntilSynced();
  expect(listNotes(store)).toEqual([1, 5, 6]);

  await switchTopics(store, ["job/1", { prefix: "crew/7/" }]);
  expect(listNotes(store)).toEqual([1, 3, 5, 6]);
  await dispatcher.commitAll([createNote(7, "crew/7/van"), createNote(8, "job/2")]);
  await dispatcher.waitUntilSynced();
  await store.waitUntilSynced();
  expect(confirmedSeqs).toEqual([1, 5, 6, 7]);
  await store.close();

  store = await openDevice(storeId, undefined, { storage, reducerVersion: 2 });
  await expect.poll(() => store.getStatus().isViewOutdated).toBe(false);
  expect(store.getStatus()).toMatchObject({ seq: 8, topics: ["job/1", { prefix: "crew/7/" }] });
  await switchTopics(store, ["crew/7/van"]);
  expect(store.getRetainedEvents().map(({ seq, topics }) => [seq, topics])).toEqual([
    [3, ["job/2", "crew/7/van"]],
    [5, undefined],
    [7, ["crew/7/van"]],
  ]);
  await store.close();

  store = await openDevice(storeId, url, { storage, topics: null });
  await store.waitUntilSynced();
  expect(listNotes(store)).toEqual(listNotes(dispatcher));
  await switchTopics(store, ["job/2"]);
  expect(listNotes(store)).toEqual([2, 3, 5, 8]);
});

test("a busy device decodes the stream of its connection", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const store = await openDevice(storeId, url, { topics: ["job/1"] });
  const indexes = Array.from({ length: 300 }, (_, index) => index + 100);
  for (let start = 0; start < indexes.length; start += 100) {
    await store.waitUntilSynced();
    await store.commitAll(indexes.slice(start, start + 100).map((index) => createNote(index, "job/1", "crew/7")));
  }
  await store.waitUntilSynced();
  expect(listNotes(store)).toEqual(indexes);
  expect(store.getStatus().lastError).toBeFalsy();
});

test("devices with topics settle a conflict through a cluster that loses a node", async () => {
  const nodes = await TestNode.startCluster(3);
  onTestFinished(async () => void (await Promise.all(nodes.map((node) => node.destroy()))));
  const [storeId, server] = [createStoreId(), { urls: nodes.map(({ url }) => url) }];
  const ticket = { type: "ticket", data: { number: 0 }, conflictKeys: ["ticket"], topics: ["audit"] } as const;
  const subscriptions = [["ticket", "job/1"], ["ticket", { prefix: "job/" }], null];
  const stores = await Promise.all(subscriptions.map((topics) => openDevice(storeId, undefined, { server, topics })));
  const auditor = await openDevice(storeId, undefined, { server, topics: ["audit"] });
  const work = stores.map(async (store) => {
    await store.commit(createClaim("1", store.clientId));
    for (let index = 0; index < 20; index++) await (await store.commit(ticket)).wait();
  });
  await expect.poll(() => auditor.getStatus().seq).toBeGreaterThan(5);
  await nodes.find(({ url }) => url === stores[0]?.getStatus().url)?.kill();
  await Promise.all(work);
  await Promise.all([...stores, auditor].map((store) => store.waitUntilSynced()));
  expect(auditor.getRetainedEvents().map(({ data }) => data)).toEqual(
    Array.from({ length: 60 }, (_, index) => ({ number: index + 1 })),
  );
  for (const store of stores)
    expect(store.query((view) => view.scan(""))).toEqual(stores[2]?.query((view) => view.scan("")));
  expect(auditor.getStatus().seq).toBe(61);
});

test("blind writes and malformed topics are refused", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const reduce: typeof jobsApp.reduce = (transaction, event) =>
    transaction.set("ticket", event.type === "ticket" ? event.seq : 0);
  const store = await openDevice(storeId, url, { topics: ["job/1"], reduce });
  for (const [event, code] of [
    [createClaim("2", "ann"), "not_subscribed"],
    [{ type: "note", data: { index: 0 } }, "not_subscribed"],
    [{ ...createNote(0, "job/1"), conflictKeys: null }, "invalid"],
    [createNote(0, "a", "a"), "invalid"],
    [createNote(0, ...Array.from({ length: 17 }, (_, index) => `${index}`)), "too_large"],
  ] as const)
    await expect(store.commitAtomic([createNote(0), event])).rejects.toMatchObject({ code });
  const receipt = await store.commit({ type: "ticket", data: { number: 0 }, conflictKeys: ["job/1"] });
  expect(await receipt.wait()).toMatchObject({ kind: "refused", reason: expect.stringContaining("seq") });
  expect(await readServerLog(storeId, url)).toEqual([]);
  for (const topics of ["job/1", [""], [{ prefix: "" }], [null], undefined])
    await expect(store.setTopics(topics as Topics)).rejects.toMatchObject({ code: "invalid" });
  await expect(store.setTopics(Array.from({ length: 1025 }, (_, index) => `${index}`))).rejects.toMatchObject({
    code: "too_large",
  });
  await expect(openDevice(storeId, url, { topics: [], isViewShared: true })).rejects.toMatchObject({ code: "invalid" });
});

test("streams and pages start again after a switch, and resume from the cursor of a query", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const dispatcher = await openDispatcher(storeId, url);
  const store = await openDevice(storeId, url, { topics: ["job/1"] });
  const stream = store.stream({ isLive: true });
  expect(describeMessages(await readThrough(stream, "caught_up"))).toEqual([1, 5, 6, "caught_up"]);
  await (await dispatcher.commit(createNote(7, "job/2"))).wait();
  await store.waitUntilSynced();
  const after = store.queryConfirmed((_, cursor) => cursor);
  await (await store.commit(createNote(8))).wait();
  expect(describeMessages(await collect(store.stream({ after })))).toEqual([8, "caught_up"]);
  const backward = await store.readPage({ before: HEAD, limit: 3 });
  expect(describeMessages(backward.messages)).toEqual([8, 6, 5]);
  expect(await store.readPage({ before: backward.cursor })).toMatchObject({
    messages: [{ event: { seq: 1 } }],
    isEnd: true,
  });

  for (const [topics, seqs] of [
    [["job/2"], [2, 3, 5, 7, 8]],
    [null, [1, 2, 3, 4, 5, 6, 7, 8]],
    [["job/2"], [2, 3, 5, 7, 8]],
  ] as const) {
    await switchTopics(store, topics);
    await store.waitUntilSynced();
    await readThrough(stream, "reset");
    expect(listEvents(await readThrough(stream, "caught_up")).map(({ seq }) => seq)).toEqual(seqs);
  }
  expect(describeMessages((await store.readPage({ after })).messages)).toEqual(["reset"]);
  await switchTopics(store, null);
  expect(describeMessages((await store.readPage({ after })).messages)).toEqual(["reset"]);
  expect(describeMessages(await collect(store.stream({ after }))).slice(0, -1)).toEqual([
    "reset",
    1,
    2,
    3,
    4,
    5,
    6,
    7,
    8,
  ]);
});

test("an app that alternates between two subscriptions starts few backfills", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  await openDispatcher(storeId, url);
  const store = await openDevice(storeId, url, { topics: [] });
  await store.waitUntilSynced();
  const startTime = performance.now();
  for (let index = 0; index < 10; index++) await switchTopics(store, [`job/${index % 2}`]);
  expect(performance.now() - startTime).toBeGreaterThan(1900);
});

test("a busy subscription is decoded from its connection's stream", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const [writer, encodings] = [await openDevice(storeId, url), new Set<Encoding>()];
  const createObservedSocket = (socketUrl: string, subprotocol: string) => {
    const socket = createSocket(socketUrl, subprotocol);
    socket.addEventListener("message", (event) => {
      for (const { body } of ServerEnvelope.decode(new Uint8Array((event as MessageEvent).data)).messages)
        if (body?.$case === "excerpt") encodings.add(body.value.encoding);
    });
    return socket;
  };
  const server = { urls: [url], createSocket: createObservedSocket };
  const store = await openDevice(storeId, url, { server, topics: ["job/1"] });
  const codes = new Set<string | undefined>();
  store.subscribe(() => codes.add(store.getStatus().lastError?.code));
  for (let index = 0; !encodings.has(Encoding.ZSTD_STREAM_NEXT) || index < 2000; index += 20) {
    await writer.commitAll(Array.from({ length: 20 }, (_, offset) => createNote(index + offset, "job/1")));
    await writer.waitUntilSynced();
  }
  await store.waitUntilSynced();
  expect(listNotes(store)).toEqual(listNotes(writer));
  expect(codes).not.toContain("corrupt");
});

test("a store opens with other topics at a full quota, and follows them once they fit", async () => {
  const [storeId, { url }, file] = [createStoreId(), getNode(), createStorage()];
  await openDispatcher(storeId, url);
  await (await openDevice(storeId, url, { storage: file, topics: ["job/1"] })).close();
  let isFull = true;
  const storage: StorageBackend = {
    async open(initialRows) {
      const database = await file.open(initialRows);
      return {
        runBatch: (batch) =>
          isFull && batch.append.device ? Promise.reject(new QuotaError("store")) : database.runBatch(batch),
        close: () => database.close(),
      };
    },
  };
  const store = await openDevice(storeId, url, { storage, topics: ["job/2"] });
  expect(store.getStatus()).toMatchObject({ topics: ["job/1"], isChangingTopics: true });
  expect((await (await store.commit(createNote(7))).wait()).kind).toBe("confirmed");
  isFull = false;
  await store.waitForTopics();
  expect(listNotes(store)).toEqual([2, 3, 5, 7]);
});

test("a switch keeps the key of a commit that is being stored", async () => {
  const file = createStorage();
  let [hasRequest, onRequestLoading] = [false, () => {}];
  const storage: StorageBackend = {
    async open(initialRows) {
      const database = await file.open(initialRows);
      return {
        async runBatch(batch) {
          if (hasRequest) onRequestLoading();
          hasRequest = !!batch.append.device;
          // A switch that does not wait for the commit needs no task.
          if (batch.append.pending?.length) await yieldToEventLoop();
          return database.runBatch(batch);
        },
        close: () => database.close(),
      };
    },
  };
  const store = await openDevice(createStoreId(), getNode().url, { storage, topics: ["job/1"] });
  await (await store.commit(createNote(1))).wait();
  store.goOffline();
  const committed = new Promise((resolve) => {
    onRequestLoading = () => resolve(store.commit({ ...createNote(2), conflictKeys: ["job/1"] }));
  });
  await store.setTopics([]);
  await committed;
  expect([listNotes(store), store.getStatus().topics]).toEqual([[1, 2], ["job/1"]]);
});

test("a storage that has never had topics resets a cursor of topics", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const dispatcher = await openDispatcher(storeId, url);
  const store = await openDevice(storeId, url, { topics: ["job/2"] });
  await store.waitUntilSynced();
  const after = store.getStatus().cursor;
  expect(describeMessages((await dispatcher.readPage({ after })).messages)).toEqual(["reset"]);
  expect(describeMessages(await collect(dispatcher.stream({ after }))).slice(0, 3)).toEqual(["reset", 1, 2]);
});

test("the confirmation of unchanged topics causes no rollback", async () => {
  const store = await openDevice(createStoreId(), getNode().url, { startOffline: true });
  await store.commit(createNote(1, "job/1"));
  const stream = store.stream({ isLive: true, includePending: true });
  await readThrough(stream, "pending");
  store.goOnline();
  expect(describeMessages(await readThrough(stream, "confirmed"))).not.toContain("rollback");
});

test("a device notices that the same events were imported with other topics", async () => {
  const [storeId, storage] = [createStoreId(), createStorage()];
  const openAfterImport = async (...topics: string[]) => {
    const [{ url }, path] = [await startOwnNode(), createTemporaryPath("events.jsonl")];
    const event = { client_id: "dispatcher", type: "note", conflict_keys: [] };
    const lines = topics.map((topic, index) => ({ ...event, id: `e${index}`, data: { index }, topics: [topic] }));
    writeFileSync(path, lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
    await promisify(execFile)(LINEAL_PATH, ["import", storeId, path, `--url=${url}`]);
    return openDevice(storeId, url, { storage, topics: ["ann"] });
  };
  let store = await openAfterImport("ann", "bob");
  await store.waitUntilSynced();
  await store.close();
  store = await openAfterImport("ann", "ann");
  await expect.poll(() => store.getStatus().lastError?.code).toBe("history_mismatch");
  await store.recover();
  await store.waitUntilSynced();
  expect(listNotes(store)).toEqual([0, 1]);
  expect(store.getStatus().state).toBe("live");
});

test("a reader takes topics", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  await openDispatcher(storeId, url);
  const [reader, topics] = [createReader<Events>(storeId, { urls: [url] }), ["job/1", { prefix: "crew/" }]];
  const page = await reader.readPage({ topics, limit: 2 });
  expect(listEvents(page.messages).map((event) => event.topics)).toEqual([["job/1"], ["job/2", "crew/7/van"]]);
  expect(listEvents(await collect(reader.stream({ topics, after: page.cursor }))).map(({ seq }) => seq)).toEqual([
    5, 6,
  ]);
  expect(describeMessages((await reader.readPage({ topics, before: HEAD })).messages)).toEqual([6, 5, 3, 1]);
  await expect(reader.readPage({ after: page.cursor })).rejects.toMatchObject({ code: "history_mismatch" });
  await expect(reader.readPage({ topics: [] })).rejects.toMatchObject({ code: "invalid" });
});

test("removing a topic overcomes the reducer's failure on one of its events", async () => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  await openDispatcher(storeId, url);
  const reduce: typeof jobsApp.reduce = (transaction, event) => {
    if (event.seq === 2) throw new Error("unknown job");
    jobsApp.reduce?.(transaction, event);
  };
  const store = await openDevice(storeId, url, { topics: ["job/1"], reduce });
  await store.waitUntilSynced();
  await expect(switchTopics(store, ["job/2"])).rejects.toMatchObject({ code: "reducer", seq: 2 });
  expect(listNotes(store)).toEqual([1, 5, 6]);
  await switchTopics(store, ["crew/7/van"]);
  expect(listNotes(store)).toEqual([3, 5]);
});

test.each([[["job/1"]], [null]])("a recovery with the topics %j pushes lost events with theirs", async (topics) => {
  const [storeId, storage, restored, directory] = [
    createStoreId(),
    createStorage(),
    await startOwnNode(),
    createTemporaryPath("backup"),
  ];
  const { url } = await startOwnNode();
  await openDispatcher(storeId, url);
  await promisify(execFile)(LINEAL_PATH, ["backup", directory, `--url=${url}`]);
  await promisify(execFile)(LINEAL_PATH, ["restore", directory, `--url=${restored.url}`]);
  let store = await openDevice(storeId, url, { storage, topics });
  await (await store.commit(createNote(7, "crew/7/van"))).wait();
  store.goOffline();
  await store.commit(createNote(8, "crew/7/van"));
  await store.close();
  store = await openDevice(storeId, restored.url, { storage });
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  await store.recover();
  await store.waitUntilSynced();
  const observer = await openDevice(storeId, restored.url, { topics: ["crew/7/van"] });
  await observer.waitUntilSynced();
  expect(listNotes(observer)).toEqual([3, 5, 7, 8]);
});

describe("with a token that is limited to topics", () => {
  const getSecureNode = shareNode(`--jwt-secret=${SECRET}`);

  async function openTechnician(topics: Topics | null, ...permitted: string[]) {
    const [storeId, { url }] = [createStoreId(), getSecureNode()];
    const flags = ["--right=write", `--store=${storeId}`];
    const fullToken = mintToken(SECRET, ...flags, "--all-clients");
    await openDispatcher(storeId, url, { server: { urls: [url], getToken: () => fullToken } });
    let token = fullToken;
    const permitTopics = (...names: string[]) =>
      (token = mintToken(SECRET, ...flags, "--client-id=phone", ...names.map((name) => `--topic=${name}`)));
    if (permitted.length > 0) permitTopics(...permitted);
    const options = { clientId: "phone", storage: createStorage(), server: { urls: [url], getToken: () => token } };
    const store = await openDevice(storeId, url, { ...options, topics });
    await store.waitUntilSynced();
    return { store, permitTopics, reopenStore: () => store.close().then(() => openDevice(storeId, url, options)) };
  }

  test("a new topic gets a new token, and a forbidden one is reported", async () => {
    const { store, permitTopics } = await openTechnician(["job/1"], "job/1");
    permitTopics("job/1", "job/2");
    const codes = new Set<string | undefined>();
    store.subscribe(() => codes.add(store.getStatus().lastError?.code));
    await switchTopics(store, ["job/1", "job/2"]);
    await store.waitUntilSynced();
    permitTopics("job/1", "job/2", "audit");
    expect((await (await store.commit(createNote(7, "audit"))).wait()).kind).toBe("confirmed");
    expect(codes).not.toContain("topic_forbidden");
    await store.setTopics(["job/3"]);
    await expect
      .poll(() => store.getStatus())
      .toMatchObject({ state: "unauthenticated", lastError: { code: "topic_forbidden" } });
    expect(listNotes(store)).toEqual([1, 2, 3, 5, 6, 7]);
  });

  test("the pending events of a revoked topic are kept, and those of a removed one commit", async () => {
    const { store, permitTopics, reopenStore } = await openTechnician([{ prefix: "job/" }]);
    store.goOffline();
    const receipts = await store.commitAll([createClaim("1", "ann"), createClaim("2", "ann"), createNote(7, "job/2")]);
    permitTopics("job/1", "job/3");
    await store.setTopics(["job/3"]);
    const reopened = await reopenStore();
    await expect.poll(() => reopened.getStatus()).toMatchObject({ state: "live", topics: ["job/3"], pendingCount: 0 });
    expect(reopened.query((view) => view.scan("job/"))).toEqual([["job/1", "ann"]]);
    expect(reopened.getUnresolvedEvents().map(({ event }) => event.id)).toEqual(receipts.slice(1).map(({ id }) => id));
    await reopened.close();
    expect((await reopenStore()).getUnresolvedEvents()[1]?.event.topics).toEqual(["job/2"]);
  });

  test("a stream ends an event that a node has refused", async () => {
    const { store } = await openTechnician(["job/1"], "job/1");
    store.goOffline();
    const { id } = await store.commit(createNote(7, "job/2"));
    const stream = store.stream({ isLive: true, includePending: true });
    await readThrough(stream, "pending");
    store.goOnline();
    expect((await readThrough(stream, "refused")).at(-1)).toMatchObject({ eventIds: [id] });
    expect(store.getStatus().unresolvedCount).toBe(1);
  });

  test("a whole-store event does not keep the device from its topics", async () => {
    const { store, permitTopics, reopenStore } = await openTechnician(null);
    store.goOffline();
    await store.commit({ type: "note", data: { index: 7 } });
    permitTopics("job/1");
    await store.setTopics(["job/1"]);
    const reopened = await reopenStore();
    await expect.poll(() => reopened.getStatus()).toMatchObject({ state: "live", pendingCount: 0, unresolvedCount: 1 });
    expect(listNotes(reopened)).toEqual([1, 5, 6]);
  });
});

describeBrowsers(({ loadPage }) => {
  test("tabs share one subscription", async () => {
    const [storeId, { url }, owner, follower] = [createStoreId(), getNode(), await loadPage(), await loadPage()];
    await openDispatcher(storeId, url);
    await owner.evaluate(([id, nodeUrl]) => tab.open(id, nodeUrl, false, { topics: ["job/1"] }), [
      storeId,
      url,
    ] as const);
    await follower.evaluate((parameters) => tab.open(...parameters), [storeId, url] as const);
    await follower.evaluate(() => tab.store.waitUntilSynced());
    await follower.evaluate(() => tab.store.setTopics(["job/2"]).then(() => tab.store.waitForTopics()));
    await follower.evaluate((events) => tab.commitEach(events), [createClaim("2", "ann")]);
    await owner.evaluate(() => tab.store.waitUntilSynced().then(() => tab.store.close()));
    await follower.evaluate(() => tab.store.waitUntilSynced());
    await owner.evaluate((parameters) => tab.open(...parameters), [storeId, url] as const);
    for (const page of [owner, follower])
      await expect
        .poll(() => page.evaluate(() => tab.store.getRetainedEvents().map(({ seq }) => seq)))
        .toEqual([2, 3, 5, 7]);
  });

  /** Returns a tab that has checked a commit before the owner has switched to no topics, and stored it afterwards. */
  async function commitDuringSwitch(conflictKeys: string[] | null) {
    const [storeId, { url }, owner, follower] = [createStoreId(), getNode(), await loadPage(), await loadPage()];
    await openDispatcher(storeId, url);
    for (const page of [owner, follower]) {
      await page.evaluate((parameters) => tab.open(...parameters), [storeId, url] as const);
      await syncStore(page);
    }
    await follower.evaluate((keys) => {
      // This delays the tab's next transactions, as a long task would.
      const { prototype } = IDBTransaction;
      const property = Object.getOwnPropertyDescriptor(prototype, "oncomplete") as PropertyDescriptor;
      const resumed = new Promise((resolve) => addEventListener("resume-storage", resolve));
      Object.defineProperty(prototype, "oncomplete", {
        set(listener) {
          property.set?.call(this, () => resumed.then(listener));
        },
      });
      void tab.commitEach([{ type: "note", data: { index: 7 }, conflictKeys: keys }]);
    }, conflictKeys);
    await owner.evaluate(() => tab.store.setTopics([]).then(() => tab.store.waitForTopics()));
    await owner.evaluate(() => tab.store.goOffline());
    await follower.evaluate(() => dispatchEvent(new Event("resume-storage")));
    await expect
      .poll(() => follower.evaluate(() => [tab.receipts.length, tab.store.getStatus().topics]))
      .toEqual([1, []]);
    return follower;
  }

  test("a commit with a key that another tab's switch has just removed is confirmed", async () => {
    const page = await commitDuringSwitch(["job/1"]);
    await syncStore(page);
    expect(await waitForOutcomes(page)).toEqual(["confirmed 7"]);
  });

  test("a whole-store commit that another tab's switch has passed is refused and kept", async () => {
    const page = await commitDuringSwitch(null);
    await syncStore(page);
    expect(await waitForOutcomes(page)).toEqual([expect.stringMatching(/^refused .* whole store/)]);
    await expect.poll(() => page.evaluate(() => tab.store.getUnresolvedEvents().length)).toBe(1);
  });

  expectFailure(
    "K672",
    "a commit that another tab's switch has passed is in the view",
    /the commit is missing/,
    async () => {
      const page = await commitDuringSwitch(["job/1"]);
      expect(
        await page.evaluate(() => tab.store.query((view) => view.get("note/7"))),
        "the commit is missing",
      ).toBeDefined();
    },
  );
});
