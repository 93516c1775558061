// Commits events of one type. The reducer refuses a reminder whose seq is below its data.
import { setTimeout as sleep } from "node:timers/promises";
import { parameters, printMessage, sdk } from "../../sdk/support/device.js";

const { url, storeId, type, conflictKeys, durationMs } = parameters;
const store = await sdk.openStore({
  storeId,
  storage: sdk.memoryStorage(),
  server: { urls: [url] },
  reduce(transaction, event) {
    if (event.type === "reminder" && event.seq < event.data) throw new Error("the reminder is too early");
    if (event.type === "tool") transaction.set("tool", (transaction.get("tool") ?? 0) + 1);
  },
  rebase: (view, { type, data }) => (type === "tool" && (view.get("tool") ?? 0) !== data ? sdk.drop("the tool is taken") : sdk.keep()),
});
await store.waitUntilSynced();
for (const deadline = Date.now() + durationMs; Date.now() < deadline; await sleep(Math.random() * 60)) {
  const data = type === "tool" ? store.query((view) => view.get("tool") ?? 0) : store.getStatus().seq + Math.floor(Math.random() * 12);
  const receipt = await store.commit({ type, conflictKeys, data });
  // A reminder that follows an unconfirmed one would be ordered like an event for the whole store.
  if (type === "reminder") await receipt.wait().catch(() => {});
}
printMessage("result", { state: store.getStatus().state });
await store.close();
