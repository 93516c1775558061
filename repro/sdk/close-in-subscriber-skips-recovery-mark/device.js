// One start of an app that recovers when a subscriber sees history_mismatch.
import { setTimeout as sleep } from "node:timers/promises";
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, directory, onlineType, offlineType, isRecoveryDeferred } = parameters;
const options = { storeId: "crew", clientId: "tablet", server: { urls: [url] }, reduce: (view, { type }) => view.set(type, true) };
let store = await sdk.openStore({ ...options, storage: sdk.sqliteFileStorage(`${directory}/crew.db`) });

async function recoverStore() {
  await store.close();
  const storage = sdk.sqliteFileStorage(`${directory}/crew.recovered.db`);
  store = await sdk.openStore({ ...options, storage, start: store.getRecoverySnapshot() });
  printMessage("recovered");
}

function checkStatus() {
  if (store.getStatus().lastError?.code !== "history_mismatch") return;
  unsubscribe();
  if (isRecoveryDeferred) setTimeout(recoverStore);
  else recoverStore();
}

const unsubscribe = store.subscribe(checkStatus);
checkStatus();
while (store.getStatus().state !== "live") await sleep(20);
if (onlineType) await store.commit({ type: onlineType, data: {} });
await store.waitUntilSynced();
store.goOffline();
if (offlineType) await store.commit({ type: offlineType, data: {} });
const keys = store.query((view) => view.scan("").map(([key]) => key));
await store.close();
printMessage("closed", { keys });
