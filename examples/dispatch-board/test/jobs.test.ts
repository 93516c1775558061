import { memoryStorage, openStore } from "@lineal/client";
import { expect, onTestFinished, test } from "vitest";
import {
  type Action,
  type BoardEvent,
  createEvent,
  createUndo,
  type Events,
  findConflict,
  getJob,
  rebase,
  reduce,
  type Values,
} from "../src/jobs.js";
import { applyMessage, MAX_CONFIRMED_ENTRY_COUNT, type TimelineEntry } from "../src/timeline.js";

const change = { jobId: "1", by: "Alice" };

test("undo reverts a job's changes newest first, each once", async () => {
  const store = await openStore<Events, Values>({ storeId: "undo", storage: memoryStorage(), reduce, rebase });
  onTestFinished(() => store.close());
  const readJob = () => store.query((view) => getJob(view, "1"));
  const actions: Action[] = [
    { type: "job_created", data: { ...change, title: "Boiler", createdAt: 0 } },
    { type: "job_claimed", data: change },
    { type: "job_released", data: change },
    { type: "job_claimed", data: change },
    { type: "status_changed", data: { ...change, from: "claimed", to: "on_site" } },
  ];
  await store.commitAll(actions.map(createEvent));
  const undos = store.getPendingEvents().map((event) => createUndo(event) as Action);

  for (const expectedStatus of ["claimed", "open", "claimed", "open", "cancelled"]) {
    const possibleUndos = undos.filter((undo) => !findConflict(readJob(), undo));
    expect(possibleUndos).toEqual([undos.pop()]);
    await store.commitAll(possibleUndos.map(createEvent));
    expect(readJob()?.status).toBe(expectedStatus);
  }
  expect(store.getPendingEvents()).toHaveLength(2 * actions.length);
});

function createClaim(clientId: string, id: string): BoardEvent {
  return { seq: 0, clientId, id, type: "job_claimed", data: change, dataJson: "", conflictKeys: null };
}

test("the timeline keeps one rollback for each event, and tells clients with equal event IDs apart", () => {
  const cursor = "";
  const pending = { kind: "pending", event: createClaim("phone", "a"), cursor } as const;
  const rollback = { kind: "rollback", eventIds: ["a"], cursor } as const;
  const confirmed = { kind: "confirmed", event: createClaim("tablet", "a"), cursor } as const;
  const dropped = { kind: "dropped", eventIds: ["a"], reason: "taken", cursor } as const;
  let entries: readonly TimelineEntry[] = [];
  for (const message of [pending, rollback, confirmed, pending, rollback, dropped]) {
    entries = applyMessage(entries, message, "phone");
  }
  expect(entries).toEqual([
    { event: confirmed.event, state: "confirmed" },
    { event: pending.event, state: "dropped", reason: "taken" },
  ]);
});

test("the timeline discards its oldest entries, but never a pending one", () => {
  const events = Array.from({ length: 3 * MAX_CONFIRMED_ENTRY_COUNT }, (_, index) => createClaim("phone", `${index}`));
  let entries: readonly TimelineEntry[] = [];
  for (const event of events) entries = applyMessage(entries, { kind: "pending", event, cursor: "" }, "phone");
  for (const event of events.slice(0, -1)) {
    entries = applyMessage(entries, { kind: "confirmed", event, cursor: "" }, "phone");
  }
  expect(entries.map((entry) => entry.event)).toEqual(events.slice(-MAX_CONFIRMED_ENTRY_COUNT - 1));
  expect(entries.filter((entry) => entry.state === "pending")).toEqual([{ event: events.at(-1), state: "pending" }]);
});
