// The device reopens its store and commits, while it copies its file in the background.
import { copyFileSync } from "node:fs";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { parameters, printMessage, sdk } from "../support/device.js";

const { path, durationMs, copiesDuringOpen } = parameters;
const openStore = () => sdk.openStore({ storeId: "crew", storage: sdk.sqliteFileStorage(path), server: { urls: [] } });
const copyDatabase = () => copyFileSync(path, `${path}.copy`);

async function openBesideCopies() {
  let isOpening = true;
  const opened = openStore().finally(() => (isOpening = false));
  opened.catch(() => {});
  for (; copiesDuringOpen && isOpening; await setImmediate()) copyDatabase();
  return opened;
}

await (await openStore()).close();
printMessage("created");
let [openCount, commitCount, failure] = [0, 0, undefined];
for (const deadline = Date.now() + durationMs; Date.now() < deadline && !failure; await sleep(100)) {
  let store;
  try {
    store = await openBesideCopies();
    openCount++;
    copyDatabase();
    for (let data = 0; data < 40; data++) {
      await store.commit({ type: "note", data });
      commitCount++;
      await sleep(10);
    }
    await store.close();
  } catch (error) {
    // An open may fail beside the reader.
    if (store) failure = error.message;
  }
}
printMessage("done", { openCount, commitCount, failure });
