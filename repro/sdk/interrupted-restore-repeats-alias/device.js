// A device that commits commitCount events offline, or syncs and drops its pending events.
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, path, clientId, commitCount = 0 } = parameters;
const store = await sdk.openStore({
  storeId: "crew",
  clientId,
  storage: sdk.sqliteFileStorage(path),
  server: { urls: [url] },
  startOffline: commitCount > 0,
  reduce: () => {},
  rebase: () => (commitCount > 0 ? sdk.keep() : sdk.drop("locked")),
});
const events = Array.from({ length: commitCount }, (_, data) => ({ type: "edit", data }));
await (commitCount > 0 ? store.commitAll(events) : store.waitUntilSynced());
await store.close();
printMessage("result", { clientId: store.clientId });
