// A device that commits one edit offline, or syncs and prints its outcomes. It drops edits while the store is locked.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, path, clientId, commitsOffline = false } = parameters;
const outcomes = [];
const store = await sdk.openStore({
  storeId: "crew",
  clientId,
  storage: sdk.sqliteFileStorage(path),
  server: { urls: [url] },
  startOffline: commitsOffline,
  reduce: (transaction, { type, data }) => type === "lock" && transaction.set("is_locked", data),
  rebase: (view) => (view.get("is_locked") ? sdk.drop("locked") : sdk.keep()),
  onOutcome: ({ kind }) => void outcomes.push(kind),
});
await (commitsOffline ? store.commit({ type: "edit", data: 1 }) : store.waitUntilSynced());
await store.close();
printMessage("result", { outcomes });
