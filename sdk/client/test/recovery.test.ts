import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { describe, expect, test } from "vitest";
import { memoryStorage, type Store, type StoreOptions } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import type { Batch } from "../src/storage/database.js";
import { OwnRows } from "../src/storage/own-rows.js";
import { OwnLog } from "../src/store/own-log.js";
import {
  copyStorage,
  createTemporaryPath,
  discardCheckpoints,
  failAfter,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
  startProxy,
} from "./support/fixture.js";
import { createNotes, type Events, jobsApp, listEvents, type Values } from "./support/jobs.js";
import { FIXTURE_STORE_ID } from "./support/observe.js";
import { readOwnLog } from "./support/own-log.js";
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

/** Opens a storage whose history the node at url lacks, and recovers it. */
async function recoverDevice(storeId: string, url: string | undefined, options: Options) {
  const store = await openDevice(storeId, url, options);
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  await store.recover();
  return store;
}

const listUnresolvedIds = (store: Store<Events, Values>) => store.getUnresolvedEvents().map(({ event }) => event.id);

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
  test("events that do not apply are stored, delay no commit, and are retried or discarded", async () => {
    const [storeId, node, { url }] = [createStoreId(), await startOwnNode(), await startOwnNode()];
    const outcomes: string[] = [];
    const options: Options = { reduce, storage: createStorage(), onOutcome: ({ kind }) => outcomes.push(kind) };
    await confirmEvents(await openDevice(storeId, node.url), ...createNotes(3, 1));
    let store = await openDevice(storeId, node.url, options);
    await store.waitUntilSynced();
    const first = await store.commit(createClaim("1"));
    const group = (await store.commitAtomic([createOrder(7), createClaim("2")])).map(({ id }) => id);
    await store.waitUntilSynced().then(() => store.close());

    store = await openDevice(storeId, url, options);
    await expect.poll(() => store.getStatus().state).toBe("stopped");
    const pending = await store.commit(createClaim("3"));
    await Promise.all([store.recover(), store.recover()]);
    expect(await (await store.commit(createOrder(8))).wait()).toMatchObject({ kind: "confirmed", event: { seq: 1 } });
    expect(await pending.wait()).toMatchObject({ kind: "unresolved", reason: "unknown order" });
    await store.close();

    store = await openDevice(storeId, undefined, options);
    expect(store.getStatus()).toMatchObject({ recoveryCount: 1, unresolvedCount: 4, pendingCount: 0 });
    expect(listUnresolvedIds(store)).toEqual([first.id, ...group, pending.id]);
    await expect(store.discardUnresolved([first.id, "other"])).rejects.toMatchObject({ code: "invalid" });
    await store.discardUnresolved(group.slice(1)).then(() => store.close());
    await expect(store.discardUnresolved([first.id])).rejects.toMatchObject({ code: "closed" });

    store = await openDevice(storeId, url, options);
    expect(listUnresolvedIds(store)).toEqual([first.id, pending.id]);
    await confirmEvents(await openDevice(storeId, url), ...createNotes(3, 1));
    await expect.poll(() => store.getStatus()).toMatchObject({ seq: 6, unresolvedCount: 0, pendingCount: 0 });
    expect((await readServerLog(storeId, url)).slice(4).map(({ id }) => id)).toEqual([first.id, pending.id]);
    expect(outcomes).toEqual(["confirmed", "confirmed", "confirmed", "unresolved", "confirmed"]);
  });

  test("repeated recoveries keep the drops, and restart onConfirmed", async () => {
    const [storeId, node, seqs] = [createStoreId(), await startOwnNode(), [] as number[]];
    const options: Options = {
      storage: createStorage(),
      onConfirmed: (events) => seqs.push(...events.map(({ seq }) => seq)),
    };
    await confirmEvents(await openDevice(storeId, node.url), createClaim("1"));
    let store = await openDevice(storeId, node.url, options);
    await store.waitUntilSynced();
    const [dropped, note] = await store.commitAll([createClaim("1"), createOrder(1)]);
    expect([(await dropped?.wait())?.kind, (await note?.wait())?.kind]).toEqual(["dropped", "confirmed"]);
    for (const recoveryCount of [1, 2]) {
      await store.recover().then(() => store.close());
      const { url } = await startOwnNode();
      seqs.length = 0;
      store = await openDevice(storeId, url, options);
      await expect.poll(() => store.getStatus().state).toBe("stopped");
      store.goOffline();
      await store.recover().then(() => store.close());
      store = await openDevice(storeId, url, options);
      await store.waitUntilSynced();
      expect(await readServerLog(storeId, url)).toMatchObject([{ id: note?.id }]);
      expect([seqs, store.getStatus().recoveryCount]).toEqual([[1], recoveryCount]);
    }
  });

  test.each([false, true])("a drop with an unfinished onOutcome stays a drop, with a restart: %s", async (restarts) => {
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

    const outcomes: string[] = [];
    const options: Options = { storage, onOutcome: ({ kind, event }) => outcomes.push(`${kind} ${event.id}`) };
    if (restarts) await (await recoverDevice(storeId, url, { storage, onOutcome })).close();
    const recovered = await (restarts ? openDevice : recoverDevice)(storeId, url, options);
    await recovered.waitUntilSynced();
    const [firstId, , claimId, lastId] = receipts.map(({ id }) => id);
    expect((await readServerLog(storeId, url)).slice(1).map(({ id }) => id)).toEqual([firstId, lastId]);
    await expect.poll(() => outcomes).toContain(`confirmed ${lastId}`);
    expect(outcomes).toEqual([`dropped ${claimId}`, `confirmed ${lastId}`]);
  });

  test("a crash at any transaction of a recovery loses no event", async () => {
    const [node, { url }] = [await startOwnNode(), await startOwnNode()];
    for (let allowedCount = 1; allowedCount <= 9; allowedCount++) {
      const [storeId, storage] = [createStoreId(), createStorage()];
      await confirmEvents(await openDevice(storeId, node.url), createOrder(1));
      const old = await openDevice(storeId, node.url, { reduce, storage });
      await old.waitUntilSynced();
      await confirmEvents(old, createOrder(2), createClaim("1"), createClaim("2"));
      await old.close();
      for (const current of [failAfter(storage, allowedCount), storage]) {
        const store = await openDevice(storeId, url, { reduce, storage: current });
        const synced = store.waitUntilSynced().catch(() => store.recover().then(() => store.waitUntilSynced()));
        await synced.catch((error) => expect([error.code, current === storage]).toEqual(["storage", false]));
        if (current === storage) expect(store.getUnresolvedEvents()).toMatchObject([{ event: { data: { job: "1" } } }]);
        await store.close().catch(() => {});
      }
      expect((await readServerLog(storeId, url)).map(({ type }) => type)).toEqual(["note", "claim"]);
    }
  });

  test("a store in memory recovers, and its pages have no lost event", async () => {
    const [storeId, node, { url }] = [createStoreId(), await startOwnNode(), await startOwnNode()];
    await node.seed(storeId, 5);
    const proxy = await startProxy(node.url);
    // An idle HTTP connection through the proxy would still lead to the first node.
    const fetchDirectly: typeof fetch = (target, init) =>
      fetch(String(target).replace(proxy.url, proxy.targetUrl), init);
    const store = await openDevice(storeId, undefined, {
      retainedSize: 0,
      server: { urls: [proxy.url], fetch: fetchDirectly },
    });
    await confirmEvents(store, createOrder(9));
    await confirmEvents(store, createOrder(10));
    expect((await store.readPage()).messages).toHaveLength(7);
    proxy.targetUrl = url;
    store.goOffline();
    store.goOnline();
    await expect.poll(() => store.getStatus().state).toBe("stopped");
    await store.recover();
    await store.waitUntilSynced();
    await confirmEvents(store, createOrder(11));
    expect(listEvents((await store.readPage()).messages)).toEqual(await readServerLog(storeId, url));
  });

  test("a device counts the lost events that exceeded recoverySize", async () => {
    const [storeId, node] = [createStoreId(), await startOwnNode()];
    const options = { storage: createStorage(), recoverySize: 490 };
    const store = await openDevice(storeId, node.url, options);
    await confirmEvents(store, ...createNotes(30));
    const url = await restoreBackup(node.url);
    await confirmEvents(store, ...createNotes(30, 30));
    await store.close();
    const recovered = await recoverDevice(storeId, url, options);
    await recovered.waitUntilSynced();
    await recovered.close();
    const lostCount = 60 - (await readServerLog(storeId, url)).length;
    expect(lostCount).toBe(20);
    expect((await openDevice(storeId, undefined, options)).getStatus().unrecoverableCount).toBe(lostCount);
  });

  test("the storages of a recovery of release 0.3.0 lose no event", async () => {
    const [storeId, { url }, storage] = ["legacy", await startOwnNode(), copyStorage("02d9d12f-recovery/abandoned.db")];
    const recovering = await openDevice(storeId, url, { storage: copyStorage("02d9d12f-recovery/recovering.db") });
    await recovering.waitUntilSynced();
    expect(recovering.getUnresolvedEvents()).toMatchObject([{ event: { type: "ticket" } }]);
    await (await recoverDevice(storeId, undefined, { storage })).close();
    const abandoned = await openDevice(storeId, url, { storage });
    await abandoned.waitUntilSynced();
    await confirmEvents(await openDevice(storeId, url), { type: "ticket", data: { number: 1 } });
    for (const store of [recovering, abandoned])
      await expect.poll(() => store.getStatus()).toMatchObject({ seq: 5, unresolvedCount: 0, pendingCount: 0 });
    const expected = [{ index: 1 }, { index: 2 }, { index: 3 }, { number: 1 }, { number: 2 }];
    expect((await readServerLog(storeId, url)).map(({ data }) => data)).toEqual(expected);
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

  test("a mismatch is not stored", async () => {
    const [storeId, options] = [createStoreId(), { storage: createStorage() }];
    const { url, originalUrl } = await loseEvent(storeId, options, createOrder(2));
    const store = await openDevice(storeId, url, options);
    await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
    await store.close();
    await (await openDevice(storeId, originalUrl, options)).waitUntilSynced();
  });

  test("a recovery keeps the start view", async () => {
    const [storeId, options] = [createStoreId(), { reduce, storage: createStorage() }];
    const view = [["note/7", { index: 7 }]] as const;
    const { url } = await loseEvent(storeId, { ...options, start: { view } }, createClaim("7"));
    const recovered = await recoverDevice(storeId, url, options);
    await recovered.waitUntilSynced();
    expect(recovered.query((current) => current.get("job/7"))).toBe("Alice");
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
  const [storage, { url }] = [copyStorage("4a471a4/sqlite.db"), await startOwnNode()];
  const store = await openDevice(FIXTURE_STORE_ID, url, { storage, reduce: undefined, rebase: undefined });
  const expected = store.getRetainedEvents().filter(({ clientId }) => clientId === store.clientId);
  expect(expected).not.toEqual([]);
  await store.waitUntilSynced().catch(() => store.recover());
  expect(store.getPendingEvents().slice(0, expected.length)).toEqual(expected.map((event) => ({ ...event, seq: 0 })));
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

test("a random client ID that the token does not bind is reported as forbidden", async () => {
  const secret = "a secret of at least thirty-two bytes";
  const { url } = await startOwnNode(`--jwt-secret=${secret}`);
  const getToken = () => mintToken(secret, "--right=write", "--all-stores", "--client-id=phone");
  const store = await openDevice(createStoreId(), undefined, { server: { urls: [url], getToken } });
  await store.commit(createOrder(1));
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "forbidden", lastError: { code: "forbidden" } });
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

test("a device resumes once its store is revived, and keeps the removed events as unresolved", async () => {
  const [storeId, node, backup] = [createStoreId(), await startOwnNode(), createTemporaryPath("backup")];
  const [storage, url] = [createStorage(), `--url=${node.url}`];
  const observer = await openDevice(storeId, node.url);
  let author = await openDevice(storeId, node.url, { storage });
  await confirmEvents(author, createOrder(1));
  await observer.waitUntilSynced();
  await runLineal("backup", backup, url);
  await runLineal("admin", "delete-store", storeId, "--yes", url);
  await expect.poll(() => [observer, author].map((store) => store.getStatus().state)).toEqual(["stopped", "stopped"]);
  await author.close();
  author = await openDevice(storeId, node.url, { storage, startOffline: true });
  expect(author.getStatus()).toMatchObject({ state: "offline", lastError: { code: "store_deleted" } });

  await runLineal("restore", backup, `--store=${storeId}`, "--until=2000-01-01T00:00:00Z", url);
  author.goOnline();
  await expect.poll(() => author.getStatus().lastError?.code).toBe("history_mismatch");
  await author.commit(createOrder(2));
  await author.recover();
  await author.waitUntilSynced();
  expect(author.getStatus()).toMatchObject({ seq: 1, unresolvedCount: 1, lastError: undefined });
  await expect.poll(() => observer.getStatus().lastError?.code, { timeout: 30_000 }).toBe("history_mismatch");
});

test("a running device becomes live again once its deleted store is restored", async () => {
  const [storeId, node, backup] = [createStoreId(), await startOwnNode(), createTemporaryPath("backup")];
  const store = await openDevice(storeId, node.url);
  await confirmEvents(store, createOrder(1));
  await runLineal("backup", backup, `--url=${node.url}`);
  await runLineal("admin", "delete-store", storeId, "--yes", `--url=${node.url}`);
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "stopped", lastError: { code: "store_deleted" } });
  await runLineal("restore", backup, `--store=${storeId}`, `--url=${node.url}`);
  await expect
    .poll(() => store.getStatus(), { timeout: 30_000 })
    .toMatchObject({ state: "live", lastError: undefined });
  await confirmEvents(store, createOrder(2));
});

describe("a new storage of the same client", () => {
  const getNode = shareNode();

  /** Returns the event IDs of writer, in the groups in which a new storage would recover them. */
  async function readGroups(writer: Store<Events, Values>) {
    await writer.waitUntilSynced();
    const [storage, groups] = [createStorage(), new Map<string, string[]>()];
    const reinstalled = await openDevice(writer.storeId, getNode().url, { clientId: writer.clientId, storage });
    await expect.poll(() => reinstalled.getStatus().seq).toBe(writer.getStatus().seq);
    await reinstalled.close();
    for (const { id, groupId = id } of (await readOwnLog(storage)).events)
      groups.set(groupId, [...(groups.get(groupId) ?? []), id]);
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

  test("keeps a run of unmarked events together", async () => {
    // An SDK of 0.2.0 numbers the events of an atomic commit as any others.
    const pending = [1, 2].map((index) => {
      const origin = { seq: 0, clientId: "tablet", id: `q3Zk_0aB9xYw.${index}` };
      return { ...createOrder(index), ...origin, dataJson: `{"index":${index}}` };
    });
    const writer = await openDevice(createStoreId(), getNode().url, { clientId: "tablet", start: { pending } });
    expect(await readGroups(writer)).toEqual([pending.map(({ id }) => id)]);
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
