import { parameters, printMessage, sdk } from "../support/device.js";

const { step, url, path } = parameters;
const server = { urls: [url] };
const reduce = (transaction, { id }) => transaction.set("last_id", id);
if (step === "publish") await sdk.runSnapshotWorker({ server, reduce, onPublished: () => printMessage("result") });
const storage = sdk.sqliteFileStorage(path);
const store = await sdk.openStore({ storeId: "crew", storage, server, reduce, startOffline: step === "read" });
let result = "";
if (step === "sync") await store.waitUntilSynced();
else result = await store.readPage({ before: sdk.HEAD, limit: 10 }).then(({ messages }) => `${messages.length} events`, String);
await store.close();
printMessage("result", { result });
