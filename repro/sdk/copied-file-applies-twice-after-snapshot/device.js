// Runs a snapshot worker, or opens a storage to commit offline or to sync.
import { parameters, printMessage, sdk } from "../support/device.js";

const { role, url, path, clientId } = parameters;
const server = { urls: [url] };
const reduce = (transaction, { type }) => transaction.set(type, (transaction.get(type) ?? 0) + 1);
if (role === "worker") await sdk.runSnapshotWorker({ server, reduce, onPublished: () => printMessage("published") });
const store = await sdk.openStore({
  storeId: "crew", clientId, storage: sdk.sqliteFileStorage(path), server, reduce, startOffline: role === "author",
});
if (role === "author") await store.commit({ type: "visit", data: 1 });
else await store.waitUntilSynced();
const visitCount = store.query((view) => view.get("visit"));
await store.close();
printMessage("result", { visitCount });
