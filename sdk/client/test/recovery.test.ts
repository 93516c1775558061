import { execFile } from "node:child_process";
import { copyFileSync, renameSync } from "node:fs";
import { promisify } from "node:util";
import { describe, expect, test } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import {
  memoryStorage,
  type Snapshot,
  type StorageBackend,
  type Store,
  type StoreOptions,
  sqliteStorage,
} from "../src/index.js";
import { openSqliteFile, sqliteFileStorage } from "../src/node.js";
import type { Batch } from "../src/storage/database.js";
import { OwnRows } from "../src/storage/own-rows.js";
import { encodeInitialRows } from "../src/storage/saved-state.js";
import { OwnLog } from "../src/store/own-log.js";
import {
  createTemporaryPath,
  discardCheckpoints,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
  startProxy,
} from "./support/fixture.js";
import { createNotes, type Events, jobsApp, type Values } from "./support/jobs.js";
import { expectFailure } from "./support/known-bug.js";
import { FIXTURE_STORE_ID } from "./support/observe.js";
import { createStoreId, LINEAL_PATH, mintToken } from "./support/server.js";

type Options = Partial<StoreOptions<Events, Values>>;

const runLineal = (...words: string[]) => promisify(execFile)(LINEAL_PATH, words);
const createStorage = () => sqliteFileStorage(createTemporaryPath());
const createOrder = (index: number) => ({ type: "note", data: { index }, conflictKeys: [] }) as const;
const createClaim = (job: string) => ({ type: "claim", data: { job, by: "Alice" }, conflictKeys: [] }) as const;

/** Fails on a claim without the note of its job. */
const reduce: Options["reduce"] = (transaction, event) => {
  if (event.type === "claim" && !transaction.get(`note/${Number(event.data.job)}`)) throw new Error("unknown order");
  jobsApp.reduce?.(transaction, event);
};

async function restoreBackup(url: string) {
  const [directory, restored] = [createTemporaryPath("backup"), await startOwnNode()];
  await runLineal("backup", directory, `--url=${url}`);
  await runLineal("restore", directory, `--url=${restored.url}`);
  return restored.url;
}

async function confirmEvents(store: Store<Events, Values>, ...events: Parameters<typeof store.commitAll>[0]) {
  await store.commitAll(events);
  await store.waitUntilSynced();
}

/** Follows the documented steps, and returns the options of the new storage. */
async function prepareRecovery(storeId: string, url: string, options: Options): Promise<Options> {
  const store = await openDevice(storeId, url, options);
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  const start = JSON.parse(JSON.stringify(store.getRecoverySnapshot()));
  return { reduce, clientId: store.clientId, start, storage: createStorage() };
}

test("an event is not decided on the view from before a lost checkpoint", async () => {
  const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
  await node.seed(storeId, 30_000);
  const crashed = await openDevice(storeId, node.url, { reduce, storage: discardCheckpoints(storage) });
  await crashed.waitUntilSynced();
  crashed.goOffline();
  await crashed.commit(createClaim("29999"));
  await crashed.close();
  const store = await openDevice(storeId, node.url, { reduce, storage });
  expect(store.getStatus()).toMatchObject({ seq: 0, pendingCount: 1 });
  await store.waitUntilSynced();
  expect(store.query((view) => view.get("job/29999"))).toBe("Alice");
});

describe("after a restore", () => {
  test.each(["first", "later", "never"])(
    "an event waits for the author of its dependency, which recovers: %s",
    async (when) => {
      const [storeId, node] = [createStoreId(), await startOwnNode()];
      const [officeOptions, phoneOptions] = [createStorage(), createStorage()].map((storage) => ({ reduce, storage }));
      const office = await openDevice(storeId, node.url, officeOptions);
      const phone = await openDevice(storeId, node.url, phoneOptions);
      await confirmEvents(office, createOrder(1));
      const url = await restoreBackup(node.url);
      await confirmEvents(office, createOrder(2));
      await expect.poll(() => phone.getStatus().seq).toBe(2);
      await phone.commit(createClaim("1"));
      await phone.commitAtomic([createOrder(3), createClaim("2")]);
      await phone.waitUntilSynced();
      for (let index = 0; index < 4; index++) await node.seed(storeId, 1, () => `"${"x".repeat(600_000)}"`, "photo");
      await expect.poll(() => [office.getStatus().seq, phone.getStatus().seq]).toEqual([9, 9]);
      expect(phone.getRetainedEvents().map(({ clientId }) => clientId)).not.toContain(phone.clientId);
      await Promise.all([office.close(), phone.close()]);

      const recoverOffice = async () =>
        (await openDevice(storeId, url, await prepareRecovery(storeId, url, { ...officeOptions }))).waitUntilSynced();
      const kinds: string[] = [];
      const options: Options = {
        ...(await prepareRecovery(storeId, url, { ...phoneOptions })),
        onOutcome: ({ kind }) => kinds.push(kind),
      };
      if (when === "first") await recoverOffice();
      let recovered = await openDevice(storeId, url, options);
      await recovered.commit(createOrder(4));
      if (when !== "first") {
        await expect
          .poll(() => recovered.getStatus())
          .toMatchObject({ state: "recovering", pendingCount: 3, lastError: { code: "awaiting_recovery" } });
        await recovered.close();
        recovered = await openDevice(storeId, url, {
          ...options,
          recoveryTimeoutMs: when === "never" ? 1000 : undefined,
        });
      }
      if (when === "later") await recoverOffice();
      await recovered.waitUntilSynced();
      const groupKind = when === "never" ? "refused" : "confirmed";
      expect(kinds).toEqual(["confirmed", groupKind, groupKind, "confirmed"]);
      expect(await readServerLog(storeId, url)).toHaveLength(when === "never" ? 3 : 6);
      expect(recovered.getStatus().unrecoverableCount).toBe(0);
    },
  );

  test.each([false, true])(
    "a drop with an unfinished onOutcome stays a drop, with a restart: %s",
    async (hasRestart) => {
      const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
      await node.seed(storeId, 1);
      const url = await restoreBackup(node.url);
      await confirmEvents(await openDevice(storeId, node.url), createClaim("0"));
      const onOutcome: Options["onOutcome"] = ({ event }) => event.type === "claim" && new Promise(() => {});
      const store = await openDevice(storeId, node.url, { storage, onOutcome });
      await store.waitUntilSynced();
      const receipts = [
        await store.commit(createOrder(1)),
        ...(await store.commitAtomic([createOrder(2), createClaim("0")])),
        await store.commit(createOrder(3)),
      ];
      await store.waitUntilSynced();
      await store.close();
      if (hasRestart) {
        const stopped = await openDevice(storeId, url, { storage, onOutcome });
        await expect(stopped.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
        stopped.getRecoverySnapshot();
        await stopped.close();
      }

      const outcomes: string[] = [];
      const recovered = await openDevice(storeId, url, {
        ...(await prepareRecovery(storeId, url, { storage, onOutcome })),
        onOutcome: ({ kind, event }) => outcomes.push(`${kind} ${event.id}`),
      });
      await recovered.waitUntilSynced();
      const [firstId, , claimId, lastId] = receipts.map(({ id }) => id);
      expect((await readServerLog(storeId, url)).slice(1).map(({ id }) => id)).toEqual([firstId, lastId]);
      expect(outcomes).toEqual([`confirmed ${firstId}`, `dropped ${claimId}`, `confirmed ${lastId}`]);
    },
  );

  test("a device counts the lost events that exceeded recoverySize", async () => {
    const [storeId, node] = [createStoreId(), await startOwnNode()];
    const oldOptions = { storage: createStorage(), recoverySize: 500 };
    const store = await openDevice(storeId, node.url, oldOptions);
    await confirmEvents(store, ...createNotes(30));
    const url = await restoreBackup(node.url);
    await confirmEvents(store, ...createNotes(30, 30));
    await store.close();
    const options = await prepareRecovery(storeId, url, oldOptions);
    const recovered = await openDevice(storeId, url, options);
    await recovered.waitUntilSynced();
    await recovered.close();
    const lostCount = 60 - (await readServerLog(storeId, url)).length;
    expect(lostCount).toBe(20);
    expect((await openDevice(storeId, undefined, options)).getStatus().unrecoverableCount).toBe(lostCount);
  });

  /** Returns the URL of a restored node that lacks the last event of the closed device. */
  async function loseEvent(storeId: string, options: Options, event: Parameters<typeof confirmEvents>[1]) {
    const node = await startOwnNode();
    const store = await openDevice(storeId, node.url, options);
    await confirmEvents(store, createOrder(1));
    const url = await restoreBackup(node.url);
    await confirmEvents(store, event);
    await store.close();
    return { url, originalUrl: node.url };
  }

  test.each(["file", "driver"])("the snapshot of a closed store does not create its moved %s again", async (kind) => {
    const [storeId, path] = [createStoreId(), createTemporaryPath()];
    const storage = kind === "file" ? sqliteFileStorage(path) : sqliteStorage(() => openSqliteFile(path));
    const { url } = await loseEvent(storeId, { storage }, createOrder(2));
    const old = await openDevice(storeId, url, { storage });
    await expect(old.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    await old.close();
    const start = old.getRecoverySnapshot();
    renameSync(path, `${path}.old`);
    await (await openDevice(storeId, url, { storage, clientId: old.clientId, start })).waitUntilSynced();
    expect(await readServerLog(storeId, url)).toHaveLength(2);
  });

  test.each([0, 1])("after %d own events, a late commit waits for the events that its view had", async (ownCount) => {
    const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
    const [office, old] = [await openDevice(storeId, node.url), await openDevice(storeId, node.url, { reduce })];
    await confirmEvents(old, ...createNotes(ownCount));
    await confirmEvents(office, createOrder(2));
    await expect.poll(() => old.getStatus().seq).toBe(ownCount + 1);
    old.goOffline();
    const [{ url }, kinds] = [await startOwnNode(), [] as string[]];
    const options: Options = { reduce, storage, clientId: old.clientId, onOutcome: ({ kind }) => kinds.push(kind) };
    let recovered = await openDevice(storeId, url, { ...options, start: old.getRecoverySnapshot() });
    await confirmEvents(recovered, createOrder(3));
    await recovered.close();

    await old.commit(createClaim("2"));
    recovered = await openDevice(storeId, url, { ...options, start: old.getRecoverySnapshot() });
    await expect.poll(() => recovered.getStatus().state).toBe("recovering");
    await openDevice(storeId, url, { clientId: office.clientId, start: office.getRecoverySnapshot() });
    await recovered.waitUntilSynced();
    expect(kinds).toEqual(Array(ownCount + 2).fill("confirmed"));
  });

  test.each(["open", "closed"])("the %s old storage stays stopped after its history is reproduced", async (state) => {
    const [storeId, options] = [createStoreId(), { storage: createStorage() }];
    const { url, originalUrl } = await loseEvent(storeId, options, createOrder(2));
    // Neither a mismatch nor a snapshot alone is stored.
    let old = await openDevice(storeId, url, options);
    await expect(old.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    await old.close();
    old = await openDevice(storeId, originalUrl, options);
    await old.waitUntilSynced();
    expect(old.getRecoverySnapshot().pending).toHaveLength(2);
    await old.close();

    old = await openDevice(storeId, url, options);
    await expect(old.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    if (state === "closed") await old.close();
    const recovered = await openDevice(storeId, url, { clientId: old.clientId, start: old.getRecoverySnapshot() });
    await recovered.waitUntilSynced();
    expect(recovered.getStatus().cursor).toBe(old.getStatus().cursor);
    for (const startOffline of [false, true]) {
      await old.close();
      old = await openDevice(storeId, url, { ...options, startOffline });
      expect(old.getStatus()).toMatchObject({ state: "stopped", lastError: { code: "history_mismatch" } });
      await expect((await old.commit(createOrder(3))).wait()).rejects.toMatchObject({ code: "history_mismatch" });
    }
  });

  test("a recovery stops an old storage that a subscriber has closed at the mismatch", async () => {
    const [storeId, options] = [createStoreId(), { storage: createStorage() }];
    const { url } = await loseEvent(storeId, options, createOrder(2));
    const old = await openDevice(storeId, url, { ...options, startOffline: true });
    await new Promise<void>((resolve) => {
      old.subscribe(() => {
        if (old.getStatus().lastError?.code === "history_mismatch") resolve(old.close());
      });
      old.goOnline();
    });
    await openDevice(storeId, url, { clientId: old.clientId, start: old.getRecoverySnapshot() });
    const reopened = await openDevice(storeId, url, { ...options, startOffline: true });
    expect(reopened.getStatus()).toMatchObject({ state: "stopped", lastError: { code: "history_mismatch" } });
  });

  test("a recovery keeps the start view", async () => {
    const [storeId, options] = [createStoreId(), { reduce, storage: createStorage() }];
    const view = [["note/7", { index: 7 }]] as const;
    const { url } = await loseEvent(storeId, { ...options, start: { view } }, createClaim("7"));
    const recoveryOptions = { ...(await prepareRecovery(storeId, url, options)), recoveryTimeoutMs: -1 };
    const recovered = await openDevice(storeId, url, recoveryOptions);
    await recovered.waitUntilSynced();
    expect(recovered.query((current) => current.get("job/7"))).toBe("Alice");
    expect(recovered.getRecoverySnapshot().view).toEqual(view);
  });

  test("a device that is stopped on a removed event resumes", async () => {
    const [storeId, node] = [createStoreId(), await startOwnNode()];
    const writer = await openDevice(storeId, node.url);
    await confirmEvents(writer, createOrder(1));
    const url = await restoreBackup(node.url);
    await confirmEvents(writer, createClaim("9"));
    await confirmEvents(await openDevice(storeId, url), createOrder(2));
    const proxy = await startProxy(node.url);
    const store = await openDevice(storeId, proxy.url, { reduce });
    await expect.poll(() => store.getStatus()).toMatchObject({ state: "stopped", lastError: { code: "reducer" } });
    await store.commit(createOrder(3));
    proxy.targetUrl = url;
    store.goOffline();
    store.goOnline();
    await expect.poll(() => store.getStatus()).toMatchObject({ state: "live", seq: 3, pendingCount: 0 });
  });
});

test("a released storage keeps its own retained events", async () => {
  const path = createTemporaryPath();
  copyFileSync(new URL("../testdata/4a471a4/sqlite.db", import.meta.url), path);
  const store = await openDevice(FIXTURE_STORE_ID, undefined, { storage: sqliteFileStorage(path) });
  const expected = store.getRetainedEvents().filter(({ clientId }) => clientId === store.clientId);
  expect(expected).not.toEqual([]);
  expect(store.getRecoverySnapshot().pending?.slice(0, expected.length)).toEqual(expected);
});

test.each([0, 3000, Infinity])("the own log of %d bytes is stored whole, in few rows", async (maxSize) => {
  const database = await memoryStorage().open({});
  const createTab = () => ({ rows: new OwnRows(), log: new OwnLog(maxSize) });
  const readRows = async (afterKey: number) =>
    (await database.runBatch({ append: {}, deleteThrough: {}, readAfter: { own: afterKey } })).own ?? [];
  let [owner, follower] = [createTab(), createTab()];
  for (let seq = 2; seq <= 6000; seq += 2) {
    owner.log.add([seq - 1, seq].map((member) => ({ seq: member, bytes: new Uint8Array(7), groupId: `g${seq}` })));
    const batch: Batch = { append: {}, deleteThrough: {}, readAfter: {} };
    owner.rows.addUpdate(batch, owner.log);
    await database.runBatch(batch);
    if (seq % 600 > 0) continue;
    for (const tab of [follower, createTab()]) {
      tab.log.applyRows(tab.rows.decodeRows(await readRows(tab.rows.lastKey)));
      expect(tab.log).toEqual(owner.log);
    }
    expect([owner.log.events.length % 2, owner.log.events.length + owner.log.discarded.eventCount]).toEqual([0, seq]);
    expect((await readRows(0)).length).toBeLessThan(Math.min(1030, maxSize / 14 + 2));
    [owner, follower] = [follower, owner];
  }
});

describe("with tokens that bind the client ID", () => {
  const secret = "a secret of at least thirty-two bytes";
  const getNode = shareNode(`--jwt-secret=${secret}`);
  const createServer = (getClientId: () => string) => ({
    urls: [getNode().url],
    getToken: () => mintToken(secret, "--right=write", "--all-stores", `--client-id=${getClientId()}`),
  });

  test("a random ID is reported as forbidden, and the right one takes over its pending events", async () => {
    const [storeId, options] = [createStoreId(), { storage: createStorage(), server: createServer(() => "phone") }];
    const store = await openDevice(storeId, undefined, options);
    const { id } = await store.commit(createOrder(1));
    await expect.poll(() => store.getStatus()).toMatchObject({ state: "forbidden", lastError: { code: "forbidden" } });
    await store.close();
    const corrected = await openDevice(storeId, undefined, { ...options, clientId: "phone" });
    await corrected.waitUntilSynced();
    expect(corrected.getRetainedEvents()).toMatchObject([{ clientId: "phone", id }]);
    await corrected.close();
    await expect(openDevice(storeId, undefined, { ...options, clientId: "other" })).rejects.toThrow('client "phone"');
  });

  test("an event that the log has under the former ID is not applied again", async () => {
    let boundId = "phone";
    const [storeId, options] = [createStoreId(), { storage: createStorage(), server: createServer(() => boundId) }];
    // The failure keeps the confirmed event pending in the storage, as a crash would.
    const store = await openDevice(storeId, undefined, { ...options, onOutcome: () => Promise.reject(new Error()) });
    const receipt = await store.commit(createOrder(1));
    await expect.poll(() => store.getStatus().state).toBe("forbidden");
    boundId = store.clientId;
    await receipt.wait();
    await store.close();
    boundId = "phone";
    const corrected = await openDevice(storeId, undefined, { ...options, clientId: "phone" });
    expect(corrected.getStatus().pendingCount).toBe(1);
    await confirmEvents(corrected, createOrder(2));
    expect(corrected.getRetainedEvents().map(({ clientId }) => clientId)).toEqual([store.clientId, "phone"]);
  });
});

test("a deleted store refuses commits, also offline, until a node has the store again", async () => {
  const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
  let store = await openDevice(storeId, node.url, { storage });
  await confirmEvents(store, createOrder(1));
  const restoredUrl = await restoreBackup(node.url);
  await runLineal("admin", "delete-store", storeId, "--yes", `--url=${node.url}`);
  await expect.poll(() => store.getStatus().state).toBe("stopped");
  for (const url of [undefined, restoredUrl]) {
    await expect(store.commit(createOrder(2))).rejects.toMatchObject({ code: "store_deleted" });
    await store.close();
    store = await openDevice(storeId, url, { storage });
  }
  await store.waitUntilSynced();
  await confirmEvents(store, createOrder(2));
  expect(store.getStatus().seq).toBe(2);
});

test("a later snapshot adds its new events to the recovered storage", async () => {
  const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
  const old = await openDevice(storeId, node.url, { startOffline: true });
  // The claim of job 9 is refused, and must not become pending again.
  for (const events of [[createOrder(1)], [createOrder(2), createClaim("2"), createClaim("9")], []]) {
    await old.commitAll(events);
    const options = { reduce, storage, clientId: old.clientId };
    const start = old.getRecoverySnapshot();
    const offline = await openDevice(storeId, node.url, { ...options, start, startOffline: true });
    expect(offline.getStatus().pendingCount).toBe(events.length);
    await offline.close();
    const recovered = await openDevice(storeId, node.url, options);
    await recovered.waitUntilSynced();
    await recovered.close();
  }
  expect((await openDevice(storeId, node.url, { reduce, storage })).getStatus().seq).toBe(3);
});

/** Creates the storage without a field of its identity, as an earlier release would have. */
function omitIdentityField(storage: StorageBackend, field: string): StorageBackend {
  const omitField = (row: unknown) => JSON.stringify({ ...JSON.parse(row as string), [field]: undefined });
  return { ...storage, open: (rows) => storage.open({ ...rows, device: (rows?.device ?? []).map(omitField) }) };
}

test("a storage that began without a recovery refuses a snapshot, unless an earlier release created it", async () => {
  const [storeId, storage, releasedStorage] = [createStoreId(), createStorage(), createStorage()];
  const open = (options: object) =>
    openDevice(storeId, "http://127.0.0.1:1", { clientId: "tablet", startOffline: true, ...options });
  const old = await open({});
  await old.commitAll([createOrder(1)]);
  const start = old.getRecoverySnapshot();
  await (await open({ storage })).close();
  await expect(open({ storage, start })).rejects.toMatchObject({ code: "invalid" });
  await open({ storage });
  await (await open({ storage: omitIdentityField(releasedStorage, "recoveredIds") })).close();
  await open({ storage: releasedStorage, start });
});

test("a storage that an earlier release created without a recovery takes a snapshot's events and count", async () => {
  const [storeId, oldNode, node, storage] = [
    createStoreId(),
    await startOwnNode(),
    await startOwnNode(),
    createStorage(),
  ];
  const old = await openDevice(storeId, oldNode.url, { clientId: "tablet", recoverySize: 150 });
  await confirmEvents(old, ...createNotes(10));
  old.goOffline();
  const { pending = [] } = old.getRecoverySnapshot();
  await old.commit(createOrder(10));

  // This is a recovery of release 0.1.0 that no longer retains its events.
  const options = {
    clientId: "tablet",
    storage: omitIdentityField(storage, "recoveredIds"),
    recoverySize: 0,
    retainedSize: 0,
  };
  const released = await openDevice(storeId, node.url, { ...options, start: { pending: pending.slice(0, 1) } });
  await released.waitUntilSynced();
  await released.close();

  for (const pendingCount of [pending.length + 1, 0]) {
    const store = await openDevice(storeId, node.url, { ...options, start: old.getRecoverySnapshot() });
    expect(store.getStatus()).toMatchObject({ pendingCount });
    await store.waitUntilSynced();
    expect(await readServerLog(storeId, node.url)).toHaveLength(pending.length + 1);
    expect(store.query((view) => view.get("count"))).toBe(pending.length + 1);
    expect(store.getStatus().unrecoverableCount).toBe(10 - pending.length);
    await store.close();
  }
});

test("a recovered event waits in a storage of an earlier release that has read events", async () => {
  const [storeId, oldNode, node] = [createStoreId(), await startOwnNode(), await startOwnNode()];
  await confirmEvents(await openDevice(storeId, oldNode.url), createOrder(2));
  const old = await openDevice(storeId, oldNode.url, { clientId: "tablet", reduce });
  await old.waitUntilSynced();
  await confirmEvents(old, createClaim("2"));

  const office = await openDevice(storeId, node.url);
  await confirmEvents(office, createOrder(1));
  const options = { clientId: "tablet", reduce, storage: omitIdentityField(createStorage(), "recoveredIds") };
  const released = await openDevice(storeId, node.url, options);
  await released.waitUntilSynced();
  await released.close();

  const store = await openDevice(storeId, node.url, { ...options, start: old.getRecoverySnapshot() });
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "recovering", pendingCount: 1 });
  await confirmEvents(office, createOrder(2));
  await store.waitUntilSynced();
  expect(store.queryConfirmed((view) => view.get("job/2"))).toBe("Alice");
});

test.each(["none", "recoveredIds"])("a late commit is added once after discards, with %s missing", async (field) => {
  const [storeId, node, storage] = [createStoreId(), await startOwnNode(), createStorage()];
  const old = await openDevice(storeId, node.url);
  const [expectedIds, outcomeIds] = [[(await old.commit(createOrder(0))).id], [] as string[]];
  await old.waitUntilSynced();
  old.goOffline();
  const snapshots: Snapshot<Events>[] = [old.getRecoverySnapshot()];
  for (const index of [1, 2, 3]) {
    expectedIds.push((await old.commit(createOrder(index))).id);
    snapshots.push(old.getRecoverySnapshot());
  }
  for (const index of [0, 2, 2, 0, 1, 3, 2, 3]) {
    const recovered = await openDevice(storeId, node.url, {
      storage: omitIdentityField(storage, field),
      clientId: old.clientId,
      start: snapshots[index] as Snapshot<Events>,
      recoverySize: 0,
      onOutcome: ({ event }) => void outcomeIds.push(event.id),
    });
    await recovered.waitUntilSynced();
    await recovered.close();
  }
  expect(outcomeIds).toEqual(expectedIds);
});

describe("snapshots of several storages", () => {
  /** Returns the closed store after it has synced. outcomes receives "kind ID". */
  async function syncRecovered(old: Store<Events, Values>, url: string, options: Options, outcomes: string[] = []) {
    const store = await openDevice(old.storeId, url, {
      reduce,
      clientId: old.clientId,
      start: JSON.parse(JSON.stringify(old.getRecoverySnapshot())),
      onOutcome: ({ kind, event }) => outcomes.push(`${kind} ${event.id}`),
      ...options,
    });
    await store.waitUntilSynced();
    await store.close();
    return store;
  }

  test.each([0, 1])("a refusal before %d commits stays final for a tab that skips recoveries", async (noteCount) => {
    const [old, storage] = [await openDevice(createStoreId(), undefined), createStorage()];
    await old.commit(createClaim("9"));
    const receipts = await old.commitAll(createNotes(noteCount));
    const first = await syncRecovered(old, (await startOwnNode()).url, {});
    const second = await syncRecovered(first, (await startOwnNode()).url, {});
    // On this history the claim would apply.
    const [node, outcomes] = [await startOwnNode(), [] as string[]];
    await node.seed(old.storeId, 10);
    await syncRecovered(second, node.url, { storage }, outcomes);
    receipts.push(await old.commit(createOrder(1)));
    await syncRecovered(old, node.url, { storage }, outcomes);
    expect(outcomes).toEqual(receipts.map(({ id }) => `confirmed ${id}`));
  });

  expectFailure("K431", "a refusal stays final if a tab that skips a recovery creates the next storage", async () => {
    const [old, node, storage] = [await openDevice(createStoreId(), undefined), await startOwnNode(), createStorage()];
    await old.commit(createClaim("0"));
    const first = await syncRecovered(old, (await startOwnNode()).url, {});
    await node.seed(old.storeId, 1);
    for (const store of [old, first]) await syncRecovered(store, node.url, { storage });
    expect((await readServerLog(old.storeId, node.url)).map(({ type }) => type)).toEqual(["note"]);
  });

  test("an earlier snapshot adds no event that its storage has since refused or discarded", async () => {
    const [oldNode, { url }, storage] = [await startOwnNode(), await startOwnNode(), createStorage()];
    const old = await openDevice(createStoreId(), oldNode.url, { reduce, recoverySize: 500 });
    await confirmEvents(old, ...createNotes(30));
    old.goOffline();
    await old.commitAll([createClaim("99"), ...createNotes(3)]);
    const [start, outcomes] = [old.getRecoverySnapshot(), [] as string[]];
    old.goOnline();
    await old.waitUntilSynced();
    await old.close();
    await syncRecovered(old, url, { storage });
    await syncRecovered(old, url, { storage, start }, outcomes);
    expect(outcomes).toEqual([]);
  });

  test("a later snapshot adds a confirmed event that precedes a known one", async () => {
    const [oldNode, { url }, storage] = [await startOwnNode(), await startOwnNode(), createStorage()];
    const old = await openDevice(createStoreId(), undefined);
    const options = { clientId: old.clientId, storage: createStorage() };
    const first = await openDevice(old.storeId, oldNode.url, { ...options, start: old.getRecoverySnapshot() });
    const [own, late] = [await first.commit(createOrder(1)), await old.commit(createOrder(2))];
    await first.close();
    const reopened = await syncRecovered(old, oldNode.url, options);
    for (const store of [old, reopened]) await syncRecovered(store, url, { storage });
    expect((await readServerLog(old.storeId, url)).map(({ id }) => id)).toEqual([late.id, own.id]);
  });
});

test("a recovery keeps a random client ID replaceable, and no other", async () => {
  const storeId = createStoreId();
  const recover = (old: Store<Events, Values>, storage: StorageBackend) =>
    openDevice(storeId, undefined, { storage, clientId: old.clientId, start: old.getRecoverySnapshot() });
  const [old, storage, chosenStorage] = [await openDevice(storeId, undefined), createStorage(), createStorage()];
  await (await recover(old, storage)).close();
  await expect(recover(await openDevice(storeId, undefined), storage)).rejects.toMatchObject({ code: "invalid" });
  await (await openDevice(storeId, undefined, { storage, clientId: "tablet" })).close();
  await old.commit(createOrder(1));
  expect((await recover(old, storage)).getPendingEvents()).toMatchObject([{ clientId: "tablet" }]);

  await (await recover(await openDevice(storeId, undefined, { clientId: "AliceTablet1" }), chosenStorage)).close();
  const replaced = openDevice(storeId, undefined, { storage: chosenStorage, clientId: "tablet" });
  await expect(replaced).rejects.toMatchObject({ code: "invalid" });
});

test.each([
  ["alice-tablet", [], "invalid"],
  ["00A0C914C829", [], "invalid"],
  ["AliceTablet1", [{ clientId: "AliceTablet1" }], "invalid"],
  ["q3Zk_0aB9xYw", [], "bob"],
  ["q3zk_0ab9xyw", [{}], "bob"],
])("a migrated storage of %s, after opens with %j, gives %s to bob", async (clientId, firstOptions, expected) => {
  const [storeId, storage] = [createStoreId(), createStorage()];
  await (await storage.open(await encodeInitialRows({ storeId, clientId }, getStartCursor(storeId), [], []))).close();
  for (const options of firstOptions) await (await openDevice(storeId, undefined, { ...options, storage })).close();
  const opened = openDevice(storeId, undefined, { storage, clientId: "bob" });
  expect(await opened.then((store) => store.clientId).catch(({ code }) => code)).toBe(expected);
});

test("events of a former ID do not wait for a head that a restore has removed", async () => {
  const [storeId, longerId, node, storage] = [createStoreId(), createStoreId(), await startOwnNode(), createStorage()];
  await node.seed(longerId, 5);
  const random = await openDevice(storeId, undefined, { storage });
  await random.commit(createOrder(1));
  await random.close();
  let headCount = 0;
  const server: StoreOptions["server"] = {
    urls: [node.url],
    fetch: (url, init) =>
      fetch(
        url.includes("/head") && headCount++ === 0
          ? url.replace(encodeURIComponent(storeId), encodeURIComponent(longerId))
          : url,
        init as RequestInit,
      ),
  };
  const store = await openDevice(storeId, undefined, { storage, server, clientId: "tablet" });
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "live", pendingCount: 1 });
  store.goOffline();
  store.goOnline();
  await expect.poll(() => store.getStatus()).toMatchObject({ seq: 1, pendingCount: 0 });
});

describe("a new storage of the same client", () => {
  const getNode = shareNode();

  /** Returns the event IDs of writer, in the groups in which a new storage would recover them. */
  async function readGroups(writer: Store<Events, Values>) {
    await writer.waitUntilSynced();
    const reinstalled = await openDevice(writer.storeId, getNode().url, { clientId: writer.clientId });
    await expect.poll(() => reinstalled.getStatus().seq).toBe(writer.getStatus().seq);
    const { pending = [], recovery } = reinstalled.getRecoverySnapshot();
    const [groupIds, groups] = [new Map(recovery?.groupIds), new Map<string, string[]>()];
    for (const { id } of pending)
      groups.set(groupIds.get(id) ?? id, [...(groups.get(groupIds.get(id) ?? id) ?? []), id]);
    return [...groups.values()];
  }

  test("recovers each commit separately", async () => {
    const writer = await openDevice(createStoreId(), getNode().url);
    const expected: string[][] = [];
    for (const eventCount of [1, 1, 2, 3, 1, 256, 1, 2]) {
      expected.push((await writer.commitAtomic(createNotes(eventCount))).map(({ id }) => id));
      await writer.waitUntilSynced();
    }
    for (const { id } of await writer.commitAll(createNotes(3))) expected.push([id]);
    expect(await readGroups(writer)).toEqual(expected);
  });

  test("splits no atomic commit of a backlog", async () => {
    const writer = await openDevice(createStoreId(), getNode().url, { startOffline: true });
    const commits: string[][] = [];
    for (let index = 0; index < 200; index++) {
      const first = {
        type: "claim",
        data: { job: `${index}`, by: "x".repeat(index % 50 >= 45 ? 300_000 : 1) },
      } as const;
      commits.push((await writer.commitAtomic([first, ...createNotes(index % 7)])).map(({ id }) => id));
    }
    writer.goOnline();
    const groups = await readGroups(writer);
    for (const ids of commits) expect(groups.find((group) => group.includes(ids[0] ?? ""))).toContain(ids.at(-1));
    expect(Math.max(...groups.map(({ length }) => length))).toBeLessThanOrEqual(256);
  });
});
