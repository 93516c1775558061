// Each worker thread opens and closes a file of its own in a loop.
import { once } from "node:events";
import { setPriority } from "node:os";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { parameters, printMessage, sdk } from "../support/device.js";

const { path, threadCount, durationMs } = parameters;

async function reopenStore(filePath) {
  const result = { openCount: 0, lockedCount: 0 };
  for (const deadline = Date.now() + durationMs; Date.now() < deadline; result.openCount++) {
    try {
      const store = await sdk.openStore({ storeId: "crew", storage: sdk.sqliteFileStorage(filePath), server: { urls: [] } });
      await store.close();
    } catch (error) {
      if (error.code !== "locked") throw error;
      result.lockedCount++;
    }
  }
  return result;
}

if (isMainThread) {
  const startWorker = (_, index) => new Worker(new URL(import.meta.url), { argv: process.argv.slice(2), workerData: index });
  const results = await Promise.all(Array.from({ length: threadCount }, startWorker).map((worker) => once(worker, "message")));
  printMessage("done", { results: results.flat() });
} else {
  // On Linux this applies to one thread, whose child processes then take longer from fork to exec.
  if (workerData > 0) setPriority(19);
  parentPort.postMessage(await reopenStore(`${path}.${workerData}`));
}
