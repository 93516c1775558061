// The twin of device.go.
import { createInterface } from "node:readline";
import { parameters, printMessage, sdk } from "../device.js";
import { reduceEvent } from "./reducer.js";

// A kill must not discard the output of a callback that has returned.
process.stdout._handle.setBlocking(true);
const { urls, tokenUrl, path, cursor, reducerVersion, retainedSize } = parameters;
const store = await sdk.openStore({
  storeId: "crew", storage: sdk.sqliteFileStorage(path), reducerVersion, retainedSize, minSnapshotBacklog: 300,
  server: { urls, getToken: async () => (await fetch(tokenUrl)).text() },
  reduce: reduceEvent,
  rebase(view, event) {
    const [{ data }, count] = [event, view.get(event.data.key) ?? 0];
    if (data.mode === "keep" || data.count === count) return sdk.keep();
    return data.mode === "drop" ? sdk.drop("stale") : sdk.replace({ ...event, type: data.replacementType, data: { ...data, count } });
  },
  onOutcome: ({ kind, event }) => printMessage("outcome", { outcome: kind, id: event.id }),
});
async function printStream() {
  for await (const message of store.stream({ after: cursor, isLive: true, includePending: true }))
    printMessage("stream", { type: message.kind, cursor: message.cursor, id: message.event?.id, ids: message.eventIds });
}
printStream();
printMessage("reply");
for await (const line of createInterface({ input: process.stdin })) {
  const { events, isAtomic } = JSON.parse(line);
  for (const { data } of events) data.count = store.query((view) => view.get(data.key) ?? 0);
  const receipts = events.length ? await (isAtomic ? store.commitAtomic(events) : store.commitAll(events)) : [];
  const view = store.queryConfirmed((confirmed) => Object.fromEntries(confirmed.scan("")));
  printMessage("reply", { ids: receipts.map(({ id }) => id), seq: store.getStatus().seq, view });
}
