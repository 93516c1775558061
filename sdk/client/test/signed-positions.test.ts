import { cpSync } from "node:fs";
import { expect, test } from "vitest";
import { createReader } from "../src/index.js";
import { sqliteFileStorage } from "../src/node.js";
import { createTemporaryPath, openDevice, startOwnNode } from "./support/fixture.js";
import { createStoreId } from "./support/server.js";

test("a device proves that a node has returned to an old disk", async () => {
  const [storeId, node, copy] = [createStoreId(), await startOwnNode(), createTemporaryPath("copy")];
  const storage = sqliteFileStorage(createTemporaryPath());
  await node.seed(storeId, 1);
  await node.kill();
  cpSync(node.directory, copy, { recursive: true });
  await node.restart();
  await node.seed(storeId, 2);
  const witness = await openDevice(storeId, node.url, { storage });
  await witness.waitUntilSynced();
  await witness.close();

  await node.destroy();
  cpSync(copy, node.directory, { recursive: true });
  await node.restart();
  await node.seed(storeId, 1);
  const store = await openDevice(storeId, node.url, { storage });
  await expect(store.waitUntilSynced()).rejects.toMatchObject({ code: "history_mismatch" });
  await expect(node.seed(storeId, 1)).rejects.toThrow("accept-data-loss");
});

test("a reader continues from a signed cursor of the HTTP API", async () => {
  const [storeId, node] = [createStoreId(), await startOwnNode()];
  await node.seed(storeId, 3);
  const { cursor } = await (await fetch(`${node.url}/v1/stores/${encodeURIComponent(storeId)}/events?limit=2`)).json();
  expect(cursor).toHaveLength(40);
  const page = await createReader(storeId, { urls: [node.url] }).readPage({ after: cursor });
  expect(page.messages).toMatchObject([{ event: { seq: 3 } }]);
});
