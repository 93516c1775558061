// The TypeScript side of internal/harness/interop/snapshot_test.go.
import { memoryStorage, openStore } from "@lineal/client";
import { runSnapshotWorker } from "@lineal/client/node";

const [command, url = "", storeId = "", version, cursor = ""] = process.argv.slice(2);
const options = { server: { urls: [url] }, reducerVersion: Number(version) };

if (command === "publish") {
  const controller = new AbortController();
  await runSnapshotWorker({
    ...options,
    minEventCount: 1,
    reduce: (transaction, { data }) => transaction.set(/** @type {{ key: string }} */ (data).key, data),
    onPublished: () => controller.abort(),
    signal: controller.signal,
  });
} else {
  // This reducer writes nothing, so the rebuilt view comes from the snapshot alone.
  const start = { cursor, reducerVersion: 1 };
  const store = await openStore({
    ...options,
    storeId,
    storage: memoryStorage(),
    start,
    minSnapshotBacklog: 1,
    reduce() {},
  });
  await store.waitUntilSynced();
  console.log(JSON.stringify(Object.fromEntries(store.query((view) => view.scan("")))));
  await store.close();
}
