// Commits two types of events offline, reads one type with pending events, and prints the longest block of the event loop.
import { setTimeout as sleep } from "node:timers/promises";
import { parameters, printMessage, sdk } from "../support/device.js";

const { url, commitCount, isInterleaved } = parameters;
const store = await sdk.openStore({ storeId: "crew", storage: sdk.memoryStorage(), server: { urls: [url] }, startOffline: true });
const isNote = (index) => (isInterleaved ? index % 2 === 0 : index < commitCount / 2);
await store.commitAll(Array.from({ length: commitCount }, (_, index) => ({ type: isNote(index) ? "note" : "location", data: index })));
let [tickTime, blockedMs, cursorSize] = [performance.now(), 0, 0];
setInterval(() => {
  blockedMs = Math.max(blockedMs, Math.round(performance.now() - tickTime));
  tickTime = performance.now();
}, 10);
for await (const { cursor } of store.stream({ includePending: true, filter: { types: ["note"] } })) cursorSize = cursor.length;
await sleep(50);
printMessage("result", { blockedMs, cursorSize });
