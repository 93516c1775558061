// After a mismatch, it keeps the old file under another name and recovers into the original path.
import { renameSync } from "node:fs";
import { parameters, printMessage, sdk } from "../../sdk/support/device.js";

const { url, path, isSnapshotBeforeClose } = parameters;
const options = { storeId: "crew", clientId: "phone", storage: sdk.sqliteFileStorage(path), server: { urls: [url] } };
const store = await sdk.openStore(options);
await (await store.commit({ type: "key.set", data: { key: "acknowledged" } })).wait();
printMessage("confirmed");
for await (const { lastError } of store.changes()) if (lastError?.code === "history_mismatch") break;
await store.commit({ type: "key.set", data: { key: "pending" } });

let start = isSnapshotBeforeClose ? store.getRecoverySnapshot() : undefined;
await store.close();
start ??= store.getRecoverySnapshot();
renameSync(path, `${path}.old`);
const outcomes = [];
const recovered = await sdk.openStore({ ...options, start, onOutcome: ({ event, kind }) => outcomes.push(`${event.data.key}:${kind}`) });
await recovered.waitUntilSynced();
await recovered.close();
printMessage("result", { outcomes, snapshotEventCount: start.pending.length, unrecoverableCount: recovered.getStatus().unrecoverableCount });
