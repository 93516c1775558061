// One TypeScript device of the fault run in internal/harness/interop, on the built package.
// It appends what it does and sees to a report file, and judges nothing.
import { createHash } from "node:crypto";
import { appendFileSync, existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { drop, keep, openStore, replace } from "@lineal/client";
import { sqliteFileStorage } from "@lineal/client/node";

/** @typedef {{ id: string, job_id: string, expected_revision?: string | undefined }} Payload */
/** @typedef {Record<string, Payload>} Events */
/** @typedef {{ type: string, data: Payload, conflictKeys: string[] | null, delayMs: number, isOffline: boolean }} Step */

/** @type {{ storeId: string, clientId: string, urls: string[], directory: string, steps: Step[] | null, minSeq: number }} */
const { storeId, clientId, urls, directory, steps, minSeq } = JSON.parse(readFileSync(0, "utf8"));
const reportPath = join(directory, "report.jsonl");
/** @param {object} line */
const report = (line) => appendFileSync(reportPath, `${JSON.stringify(line)}\n`);
const reportedStates = new Set();
/** @type {unknown} A call of rebase on this view follows the server's decision, so it is no evidence for P6. */
let confirmedView;

// The key "#" names the sequence of events in the view. Each new sequence is reported
// with its last event, so that the Go side can compute the checker's witness for it.
/** @type {import("@lineal/client").Reducer<Events, Record<string, string>>} */
function reduce(transaction, { clientId, id, type, data, dataJson, conflictKeys }) {
  const event = { clientId, id, type, data, dataJson, conflictKeys };
  const parent = transaction.get("#") ?? "";
  const state = createHash("sha256")
    .update(JSON.stringify([parent, event]))
    .digest("base64")
    .slice(0, 16);
  if (!reportedStates.has(state)) report({ kind: "state", state, parent, event });
  reportedStates.add(state);
  transaction.set("#", state);
  if (event.data.expected_revision !== undefined) transaction.set(event.data.job_id, event.data.id);
}

/** @type {import("@lineal/client").RebaseFunction<Events, Record<string, string>>} */
function rebase(view, event) {
  const revision = view.get(event.data.job_id) ?? "";
  const hasConflict = event.type !== "note" && event.data.expected_revision !== revision;
  const dataJson = JSON.stringify({ ...event.data, expected_revision: event.type === "retry" ? revision : undefined });
  const result = !hasConflict ? event : event.type === "drop" ? undefined : { ...event, dataJson };
  report({ kind: view === confirmedView ? "check" : "replay", state: view.get("#"), event, result });
  return hasConflict ? (result ? replace(result) : drop("conflict")) : keep();
}

const previousLines = existsSync(reportPath) ? readFileSync(reportPath, "utf8").split("\n") : [];
const { cursor: after } = JSON.parse(previousLines.findLast((line) => line.includes('"cursor":')) ?? "{}");
const store = await openStore({
  storeId,
  clientId,
  storage: sqliteFileStorage(join(directory, "store.db")),
  server: { urls },
  // The stream then also reads from the server.
  retainedSize: 4096,
  reduce,
  rebase,
  onConfirmed: (events) => {
    for (const event of events) report({ kind: "delivery", event });
  },
  onOutcome: ({ kind, event, reason }) => report({ kind: "outcome", outcome: kind, event, reason }),
});
confirmedView = store.queryConfirmed((view) => view);
report({ kind: "restart", seq: store.getStatus().seq });

/** @param {boolean} isLive */
async function reportStream(isLive) {
  for await (const message of store.stream({ after, isLive, includePending: true }))
    report({ ...message, kind: `stream_${message.kind}` });
}

if (steps) {
  void reportStream(true);
  for (const { type, data, conflictKeys, delayMs, isOffline } of steps) {
    await sleep(delayMs);
    if (isOffline) store.goOffline();
    else store.goOnline();
    const expected_revision = type === "note" ? undefined : store.query((view) => view.get(data.job_id) ?? "");
    const event = { type, conflictKeys, dataJson: JSON.stringify({ ...data, expected_revision }) };
    report({ kind: "commit", event: { ...event, clientId, id: (await store.commit(event)).id } });
  }
  // The last push is in flight and the last checkpoint is not saved.
  process.kill(process.pid, "SIGKILL");
}
await store.waitUntilSynced();
for await (const { seq } of store.changes()) if (seq >= minSeq) break;
await reportStream(false);
await store.close();
