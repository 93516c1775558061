// A device that commits one edit offline, or syncs. With replacementKey, its rebase gives the edit that conflict key.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, path, clientId, replacementKey, commitsOffline = false } = parameters;
const store = await sdk.openStore({
  storeId: "crew",
  clientId,
  storage: sdk.sqliteFileStorage(path),
  server: { urls: [url] },
  startOffline: commitsOffline,
  reduce: () => {},
  rebase: () => (replacementKey ? sdk.replace({ type: "edit", data: 2, conflictKeys: [replacementKey] }) : sdk.keep()),
});
await (commitsOffline ? store.commit({ type: "edit", data: 1, conflictKeys: ["job-1"] }) : store.waitUntilSynced());
await store.close();
printMessage("result");
