// The device commits commitCount events offline, and then closes its store or waits for a signal.
import { parameters, printMessage, sdk } from "../support/device.js";

const { path, commitCount = 0, staysOpen } = parameters;
const store = await sdk.openStore({ storeId: "crew", storage: sdk.sqliteFileStorage(path), server: { urls: [] } });
for (let data = 0; data < commitCount; data++) await store.commit({ type: "note", data });
const { pendingCount } = store.getStatus();
if (staysOpen) process.stdin.resume();
else await store.close();
printMessage("done", { pendingCount });
