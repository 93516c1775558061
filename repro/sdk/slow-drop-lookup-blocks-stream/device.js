// The device commits an event beside a live stream, and reports when the stream shows it.
import { setTimeout as sleep } from "node:timers/promises";
import { parameters, printMessage, sdk } from "../support/device.js";

const { path, urls, after } = parameters;
const store = await sdk.openStore({ storeId: "crew", storage: sdk.sqliteFileStorage(path), server: { urls } });
if (urls.length > 0) await store.waitUntilSynced();
const [type, commitTime] = [`note${process.pid}`, Date.now() + 300];
sleep(300).then(() => store.commit({ type, data: 1 }));
for await (const { event, cursor } of store.stream({ after, isLive: true, includePending: true })) {
  if (event?.type !== type) continue;
  printMessage("shown", { cursor, delayMs: Date.now() - commitTime });
  break;
}
await store.close();
process.exit();
