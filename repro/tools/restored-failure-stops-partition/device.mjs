// Usage: device.mjs CHECKOUT URL PATH [prepare|van]. Syncs until no event is pending.
// With "prepare", it syncs 1,023 events whose reducer fails, and leaves one more such event pending.
// With "van", it syncs one such event as another client.
import { setTimeout as sleep } from "node:timers/promises";

const [checkout, url, path, mode] = process.argv.slice(2);
const { openStore } = await import(`${checkout}/sdk/client/dist/index.js`);
const { sqliteFileStorage } = await import(`${checkout}/sdk/client/dist/node.js`);
const store = await openStore({
  storeId: "crew",
  clientId: mode === "van" ? "van" : "tablet",
  server: { urls: [url] },
  storage: sqliteFileStorage(path),
  startOffline: mode === "prepare",
  reduce(view, event) {
    if (event.type === "close") view.set(event.data, true);
    else if (view.get(event.data)) throw new Error(`job ${event.data} is closed`);
  },
});

async function commitStaleNotes(job, count) {
  await store.goOffline();
  await store.commitAll(Array.from({ length: count }, () => ({ type: "note", data: job })));
  const events = [{ id: job, type: "close", data: job, conflict_keys: [] }];
  const body = JSON.stringify({ client_id: "office", base_seq: 0, events });
  const response = await fetch(`${url}/v1/stores/crew/events`, { method: "POST", body });
  if (!response.ok) throw new Error(`push has status ${response.status}`);
}

async function waitForOutcomes() {
  await store.goOnline();
  while (store.getStatus().pendingCount > 0) await sleep(20);
}

if (mode === "prepare") await commitStaleNotes("first", 1023);
if (mode === "van") await commitStaleNotes("third", 1);
await waitForOutcomes();
if (mode === "prepare") await commitStaleNotes("second", 1);
await store.close();
