// Runs devices that commit at a constant rate, and prints the times of each one's confirmations, in seconds.
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const { sdkPath, urls, storeIds, eventSize, periodMs, durationS } = JSON.parse(process.argv[2]);
const sdk = await import(sdkPath);
const startTime = performance.now();
const getElapsedS = () => (performance.now() - startTime) / 1000;

async function runDevice(storeId, index) {
  const times = [];
  const store = await sdk.openStore({
    storeId,
    clientId: `device-${index}`,
    storage: sdk.memoryStorage(),
    server: { urls },
    reducerVersion: 1,
    reduce() {},
    onOutcome: () => void times.push(getElapsedS()),
  });
  while (getElapsedS() < durationS) {
    await store.commit({ type: "note", data: randomBytes((eventSize * 3) / 4).toString("base64"), conflictKeys: [] });
    await sleep(periodMs);
  }
  return times;
}

const results = await Promise.all(storeIds.map(runDevice));
process.stdout.write(`${JSON.stringify(results)}\n`, () => process.exit(0));
