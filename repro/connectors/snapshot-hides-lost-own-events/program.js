// A snapshot worker, or one start of the phone's app.
import { parameters, printMessage, sdk } from "../support/device.js";

const { step, url, path, isViewShared } = parameters;
const server = { urls: [url], restrictToUrls: true };
const reduce = (transaction, { type, data }) => transaction.set(type === "note" ? `note/${data}` : "position", data);

if (step === "publish") await sdk.runSnapshotWorker({ server, reduce, onPublished: (snapshot) => printMessage("result", snapshot) });
const storage = sdk.sqliteFileStorage(path);
const store = await sdk.openStore({ storeId: "crew", clientId: "phone", storage, server, reduce, isViewShared });
let hasLoadedSnapshot = false;
store.subscribe(() => (hasLoadedSnapshot ||= store.getStatus().isLoadingSnapshot));
if (step === "commit") await store.commitAll(Array.from({ length: 20 }, (_, index) => ({ type: "note", data: index, conflictKeys: [] })));
if (step === "recover") {
  for await (const { lastError } of store.changes()) if (lastError?.code === "history_mismatch") break;
  await store.recover();
}
await store.waitUntilSynced();
const { unrecoverableCount, unresolvedCount } = store.getStatus();
const noteCount = store.query((view) => view.count("note/"));
await store.close();
printMessage("result", { hasLoadedSnapshot, noteCount, unrecoverableCount, unresolvedCount });
