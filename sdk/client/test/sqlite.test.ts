import { copyFileSync, statSync, writeFileSync } from "node:fs";
import { expect, test } from "vitest";
import { type Outcome, sqliteStorage } from "../src/index.js";
import { openSqliteFile, sqliteFileStorage } from "../src/node.js";
import { openAsyncDriver } from "./support/async-driver.js";
import { createTemporaryPath, openDevice, readServerLog, shareNode, startOwnNode } from "./support/fixture.js";
import { createNotes, type Events } from "./support/jobs.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

async function runStatement(path: string, sql: string) {
  const driver = await openSqliteFile(path);
  const rows = await driver.execute(sql, []);
  await driver.close();
  return rows;
}

test("the identity, the view and pending events survive a restart", async () => {
  const [storeId, path] = [createStoreId(), createTemporaryPath("new/store.db")];
  await getNode().seed(storeId, 5000);
  const first = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path) });
  await first.waitUntilSynced();
  first.goOffline();
  const committing = first.commit({ type: "claim", data: { job: "1", by: "me" } });
  await first.close();
  expect(statSync(path).mode & 0o777).toBe(0o600);

  const outcomes: Outcome<Events>[] = [];
  const storage = sqliteStorage(() => openAsyncDriver(path, () => false));
  const second = await openDevice(storeId, getNode().url, {
    storage,
    startOffline: true,
    onOutcome: (outcome) => outcomes.push(outcome),
  });
  expect([second.clientId, second.getStatus().cursor]).toEqual([first.clientId, first.getStatus().cursor]);
  expect(second.query((view) => view.scan(""))).toEqual(first.query((view) => view.scan("")));
  expect(second.getRetainedEvents()).toEqual(first.getRetainedEvents());
  second.goOnline();
  await second.waitUntilSynced();
  expect(outcomes).toMatchObject([{ kind: "confirmed", event: { id: (await committing).id, seq: 5001 } }]);
});

test("rewriting keys keeps the logs bounded and deletions stay deleted", async () => {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  const text = "x".repeat(50_000);
  for (let round = 0; round < 30; round++) {
    await getNode().seed(storeId, 10, (index) => `{"index":${round * 10 + index},"text":"${text}"}`);
    const store = await openDevice(storeId, getNode().url, {
      storage: sqliteFileStorage(path),
      reduce(transaction, event) {
        if (event.type !== "note") return;
        transaction.set(`note/${event.data.index}`, event.data);
        transaction.delete(`note/${event.data.index - 10}`);
      },
    });
    expect(store.query((view) => view.scan("note/").length)).toBe(round === 0 ? 0 : 10);
    await store.waitUntilSynced();
    await store.close();
  }
  for (const name of ["view", "confirmed"]) {
    const [row] = await runStatement(path, `SELECT sum(length(value)) AS size FROM "${name}"`);
    expect(row?.size, name).toBeLessThan(3 << 20);
  }
});

test("a failure at any transaction is an explicit error and loses or repeats no commit", async () => {
  for (let failingIndex = 3; failingIndex < 8; failingIndex++) {
    const [storeId, path] = [createStoreId(), createTemporaryPath()];
    let transactionCount = 0;
    const storage = sqliteStorage(() =>
      openAsyncDriver(path, (sql) => sql === "COMMIT" && ++transactionCount === failingIndex),
    );
    const failing = await openDevice(storeId, getNode().url, { storage });
    const committedIds: string[] = [];
    const commitUntilFailure = async () => {
      for (const note of createNotes(100)) {
        const receipt = await failing.commit(note);
        committedIds.push(receipt.id);
        await receipt.wait();
        await new Promise((resolve) => setTimeout(resolve, 120));
      }
    };
    await expect(commitUntilFailure()).rejects.toMatchObject({ code: "storage", cause: { message: "disk I/O error" } });
    expect(failing.getStatus()).toMatchObject({ state: "stopped", lastError: { code: "storage" } });
    await expect(failing.close()).rejects.toMatchObject({ code: "storage" });

    const reopened = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path) });
    await reopened.waitUntilSynced();
    expect((await readServerLog(storeId, getNode().url)).map((event) => event.id)).toEqual(committedIds);
    expect(reopened.query((view) => view.get("count") ?? 0)).toBe(committedIds.length);
  }
});

test("a full disk refuses commits, and the store stops only after it has uploaded its pending events", async () => {
  const [storeId, path] = [createStoreId(), createTemporaryPath()];
  const driver = await openSqliteFile(path);
  const store = await openDevice(storeId, getNode().url, { storage: sqliteStorage(() => driver), startOffline: true });
  const receipts = await store.commitAll(createNotes(3));
  await driver.execute("PRAGMA max_page_count = 1", []);
  const expected = { code: "storage", message: expect.stringContaining("disk is full") };
  const dataJson = `{"index":0,"text":"${"x".repeat(500_000)}"}`;
  await expect(store.commit({ type: "note", dataJson })).rejects.toMatchObject(expected);
  expect(store.getStatus()).toMatchObject({ state: "offline", lastError: expected });

  store.goOnline();
  expect(await receipts[2]?.wait()).toMatchObject({ kind: "confirmed" });
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "stopped", lastError: expected });
  await expect(store.close()).rejects.toMatchObject(expected);
  await (await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path) })).waitUntilSynced();
  expect(await readServerLog(storeId, getNode().url)).toHaveLength(3);
});

test("a full disk stops the store only after it has uploaded its recovered events", async () => {
  const [storeId, path, { url }] = [createStoreId(), createTemporaryPath(), await startOwnNode()];
  const original = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path) });
  await original.commitAll(createNotes(3));
  await original.waitUntilSynced();
  await original.close();
  const driver = await openSqliteFile(path);
  const store = await openDevice(storeId, url, { storage: sqliteStorage(() => driver) });
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  store.goOffline();
  await store.recover();
  await driver.execute("PRAGMA max_page_count = 1", []);
  const dataJson = `{"index":0,"text":"${"x".repeat(500_000)}"}`;
  await expect(store.commit({ type: "note", dataJson })).rejects.toMatchObject({ code: "storage" });

  store.goOnline();
  await expect.poll(() => store.getStatus()).toMatchObject({ state: "stopped", pendingCount: 0 });
  await expect(store.close()).rejects.toMatchObject({ code: "storage" });
  expect(await readServerLog(storeId, url)).toHaveLength(3);
});

test("a file that is open, foreign, newer or damaged is refused", async () => {
  const path = createTemporaryPath();
  const open = (storeId = "store", clientId?: string) =>
    openDevice(storeId, undefined, { storage: sqliteFileStorage(path), clientId });
  const store = await open();
  await expect(open()).rejects.toMatchObject({ code: "locked" });
  await store.commitAll(createNotes(1));
  await store.close();
  await expect(open("other")).rejects.toMatchObject({ code: "invalid" });
  await expect(open("store", "other")).rejects.toMatchObject({ code: "invalid" });
  await runStatement(path, "UPDATE pending SET value = x'ff'");
  await expect(open()).rejects.toMatchObject({ code: "storage" });
  await runStatement(path, "PRAGMA user_version = 1");
  await expect(open()).rejects.toMatchObject({ code: "invalid", message: expect.stringMatching(/version is 1/) });
  await runStatement(path, "PRAGMA application_id = 1");
  await expect(open()).rejects.toMatchObject({
    code: "invalid",
    message: expect.stringMatching(/another application/),
  });
  writeFileSync(path, "not a database, but long enough to have a header");
  await expect(open()).rejects.toMatchObject({ code: "storage" });
});

test("a commit of a live store is durable with the view that it was made on", async () => {
  const [storeId, path, copyPath] = [createStoreId(), createTemporaryPath(), createTemporaryPath()];
  const store = await openDevice(storeId, getNode().url, { storage: sqliteFileStorage(path) });
  await store.commitAll(createNotes(3));
  await store.waitUntilSynced();
  await store.commitAll(createNotes(1));
  // A copy of the open files is what a crash leaves.
  for (const suffix of ["", "-wal"]) copyFileSync(path + suffix, copyPath + suffix);
  const reopened = await openDevice(storeId, undefined, { storage: sqliteFileStorage(copyPath) });
  expect(reopened.getStatus()).toMatchObject({ seq: 3, pendingCount: 1 });
});
