// Commits parameters.eventCount events online, and then streams their recovery against parameters.restoredUrl.
import { once } from "node:events";
import { parameters, printMessage, sdk } from "../support/device.js";

const { storeId, url, restoredUrl, path, eventCount, isAtomic } = parameters;
const event = { type: "note", data: 1, conflictKeys: [] };
const openStore = (serverUrl, storagePath, start) =>
  sdk.openStore({ storeId, storage: sdk.sqliteFileStorage(storagePath), server: { urls: [serverUrl] }, clientId: "tablet", start });

let store = await openStore(url, path);
await (isAtomic ? store.commitAtomic([event, event]) : store.commitAll([event, event]));
for (let index = 0; index < eventCount; index += 8) await (await store.commitAll(Array(8).fill(event))).at(-1).wait();
printMessage("committed");
await once(process.stdin, "data");
await (await store.commit({ ...event, type: "lost" })).wait();
await store.close();

store = await openStore(restoredUrl, path);
for await (const { lastError } of store.changes()) if (lastError?.code === "history_mismatch") break;
const recovered = await openStore(restoredUrl, `${path}.recovered`, store.getRecoverySnapshot());
for await (const message of recovered.stream({ isLive: true, includePending: true }))
  if (message.kind === "confirmed" && message.event.type === "lost") printMessage("streamed");
