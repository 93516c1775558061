import { copyFileSync } from "node:fs";
import { expect, test } from "vitest";
import { drop } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, readServerLog, shareNode } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

/** Returns the paths of a closed file with three pending events, and of its copy. */
async function commitAndCopy(storeId: string, conflictKeys: string[] | null) {
  const [originalPath, copyPath] = [createTemporaryPath(), createTemporaryPath()];
  const offline = await openDevice(storeId, undefined, { storage: sqliteFileStorage(originalPath) });
  await offline.commitAll([1, 2, 3].map((index) => ({ type: "note", data: { index }, conflictKeys })));
  await offline.close();
  copyFileSync(originalPath, copyPath);
  return [originalPath, copyPath] as const;
}

test.each([
  { conflictKeys: null, isConcurrent: false },
  { conflictKeys: ["job"], isConcurrent: false },
  { conflictKeys: [], isConcurrent: false },
  { conflictKeys: null, isConcurrent: true },
  { conflictKeys: ["job"], isConcurrent: true },
  { conflictKeys: [], isConcurrent: true },
])("a copy with another client ID applies events once: %j", async ({ conflictKeys, isConcurrent }) => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const [originalPath, copyPath] = await commitAndCopy(storeId, conflictKeys);

  const copy = await openDevice(storeId, url, {
    storage: sqliteFileStorage(copyPath),
    clientId: "tablet",
    startOffline: true,
  });
  const original = await openDevice(storeId, url, { storage: sqliteFileStorage(originalPath), startOffline: true });
  copy.goOnline();
  if (!isConcurrent) await copy.waitUntilSynced();
  original.goOnline();
  await Promise.all([copy.waitUntilSynced(), original.waitUntilSynced()]);
  expect(await readServerLog(storeId, url)).toHaveLength(3);
});

test.each([
  { droppingId: "tablet", keepingId: undefined },
  { droppingId: undefined, keepingId: "tablet" },
  { droppingId: "tablet", keepingId: "phone" },
])("an event that a copy has dropped stays dropped: %j", async ({ droppingId, keepingId }) => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const [originalPath, copyPath] = await commitAndCopy(storeId, null);
  const dropping = await openDevice(storeId, url, {
    storage: sqliteFileStorage(copyPath),
    clientId: droppingId,
    rebase: () => drop("locked"),
  });
  await dropping.waitUntilSynced();
  const keeping = await openDevice(storeId, url, { storage: sqliteFileStorage(originalPath), clientId: keepingId });
  await keeping.waitUntilSynced();
  expect(await readServerLog(storeId, url)).toHaveLength(0);
});

test.each([undefined, "phone"])("a recovery of client %s finds the events that a copy has pushed", async (clientId) => {
  const [storeId, { url }, storage] = [createStoreId(), getNode(), sqliteFileStorage(createTemporaryPath())];
  const [originalPath, copyPath] = await commitAndCopy(storeId, null);
  const copy = await openDevice(storeId, url, { storage: sqliteFileStorage(copyPath), clientId: "tablet" });
  await copy.waitUntilSynced();
  const old = await openDevice(storeId, url, { storage: sqliteFileStorage(originalPath), clientId });
  await old.waitUntilSynced();
  const start = old.getRecoverySnapshot();
  await (await openDevice(storeId, url, { storage, clientId: old.clientId, start })).waitUntilSynced();
  expect(await readServerLog(storeId, url)).toHaveLength(3);
});

test("the pending events of many opens share one request for their authors", async () => {
  const [storeId, { url }, storage] = [createStoreId(), getNode(), sqliteFileStorage(createTemporaryPath())];
  for (let index = 0; index < 20; index++) {
    const offline = await openDevice(storeId, undefined, { storage });
    await offline.commit({ type: "note", data: { index }, conflictKeys: [] });
    await offline.close();
  }
  const statusByUrl = new Map<string, number>();
  const recordRequest: typeof fetch = async (target, init) => {
    statusByUrl.set(String(target), 0);
    const response = await fetch(target, init);
    statusByUrl.set(String(target), response.status);
    return response;
  };
  await openDevice(storeId, url, { storage, server: { urls: [url], fetch: recordRequest } });
  await expect.poll(() => [...statusByUrl.values()]).toContain(200);
  expect(statusByUrl.size).toBe(1);
});
