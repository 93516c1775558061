import { execFile } from "node:child_process";
import { copyFileSync } from "node:fs";
import { promisify } from "node:util";
import { describe, expect, test } from "vitest";
import { memoryStorage, type Store, type StoreOptions } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import type { Batch } from "../src/storage/database.js";
import { OwnRows } from "../src/storage/own-rows.js";
import { OwnLog } from "../src/store/own-log.js";
import {
  createTemporaryPath,
  discardCheckpoints,
  openDevice,
  readServerLog,
  shareNode,
  startOwnNode,
} from "./support/fixture.js";
import { createNotes, type Events, jobsApp, type Values } from "./support/jobs.js";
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
