import { copyFileSync } from "node:fs";
import { expect, test } from "vitest";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, readServerLog, shareNode } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

const getNode = shareNode();

test.each([
  { conflictKeys: null, isConcurrent: false },
  { conflictKeys: ["job"], isConcurrent: false },
  { conflictKeys: [], isConcurrent: false },
  { conflictKeys: null, isConcurrent: true },
  { conflictKeys: ["job"], isConcurrent: true },
])("a copy with another client ID applies events once: %j", async ({ conflictKeys, isConcurrent }) => {
  const [storeId, { url }] = [createStoreId(), getNode()];
  const [originalPath, copyPath] = [createTemporaryPath(), createTemporaryPath()];
  const offline = await openDevice(storeId, undefined, { storage: sqliteFileStorage(originalPath) });
  await offline.commitAll([1, 2, 3].map((index) => ({ type: "note", data: { index }, conflictKeys })));
  await offline.close();
  copyFileSync(originalPath, copyPath);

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
