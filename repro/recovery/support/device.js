// The device of device.go, on the TypeScript SDK.
import { createInterface } from "node:readline";
import { parameters, printMessage, sdk } from "../../sdk/support/device.js";

const { url, path, ...options } = parameters;
const outcomes = [];
const store = await sdk.openStore({
  ...options,
  storage: sdk.sqliteFileStorage(path),
  server: { urls: [url] },
  reduce(transaction, event) {
    const { data } = event;
    if (!data.key) throw new Error("the event has no key");
    if (data.maxSeq && event.seq > data.maxSeq) throw new Error("the event has expired");
    transaction.set(data.key, 1);
  },
  rebase(view, { data: { requiredKey, forbiddenKey } }) {
    if (requiredKey && !view.get(requiredKey)) return sdk.drop(`${requiredKey} is missing`);
    return forbiddenKey && view.get(forbiddenKey) ? sdk.drop(`${forbiddenKey} exists`) : sdk.keep();
  },
  onOutcome: ({ event, kind }) => outcomes.push(`${event.data.key}:${kind}`),
}).catch((error) => (printMessage("open", { error: error.message }), process.exit(0)));
printMessage("open", { clientId: store.clientId });
for await (const line of createInterface({ input: process.stdin })) {
  const { id, name, events = [], conflictKeys } = JSON.parse(line);
  const newEvents = events.map((data) => ({ type: "key.set", data, conflictKeys }));
  if (name === "commit") await store.commitAll(newEvents);
  if (name === "commitAtomic") await store.commitAtomic(newEvents);
  if (["goOnline", "goOffline", "close"].includes(name)) await store[name]();
  const snapshot = name === "getSnapshot" ? store.getRecoverySnapshot() : undefined;
  const { state, seq, pendingCount, unrecoverableCount, lastError } = store.getStatus();
  const keys = store.query((view) => [...view.scan("")].map(([key]) => key));
  const hasMismatch = lastError?.code === "history_mismatch";
  printMessage(id, { snapshot, state, seq, pendingCount, unrecoverableCount, hasMismatch, lastError: lastError?.message, keys, outcomes });
}
