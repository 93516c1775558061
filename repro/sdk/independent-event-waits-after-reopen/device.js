// Commits an event without dependencies offline, reopens its storage online and keeps running.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, path, clientId } = parameters;
const options = { storeId: "crew", clientId, storage: sdk.sqliteFileStorage(path), server: { urls: [url] } };
const offlineStore = await sdk.openStore({ ...options, startOffline: true });
await offlineStore.commit({ type: "note", data: 1, conflictKeys: [] });
await offlineStore.close();
const store = await sdk.openStore(options);
setInterval(() => printMessage("status", { state: store.getStatus().state, seq: store.getStatus().seq }), 100);
