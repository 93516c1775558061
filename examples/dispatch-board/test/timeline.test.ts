import type { Message } from "@lineal/client";
import { expect, test } from "vitest";
import type { Events } from "../src/jobs.js";
import { applyMessage, MAX_CONFIRMED_ENTRY_COUNT, type TimelineEntry } from "../src/timeline.js";

test("the rolled-back entry of a confirmed event leaves with its confirmed one", () => {
  let entries: readonly TimelineEntry[] = [];
  const applyEvent = (kind: string, clientId: string, id: string) => {
    const event = { clientId, id, type: "job_claimed", data: { jobId: id, by: clientId } };
    entries = applyMessage(entries, { kind, event, eventIds: [id] } as unknown as Message<Events>, "ann");
  };
  const listStates = () => entries.filter(({ event }) => event.clientId === "ann").map(({ state }) => state);
  for (const kind of ["pending", "rollback", "pending", "confirmed"]) applyEvent(kind, "ann", "0");
  for (let index = 1; index < MAX_CONFIRMED_ENTRY_COUNT; index++) applyEvent("confirmed", "bob", `${index}`);
  expect(listStates()).toEqual(["rolled_back", "confirmed"]);
  applyEvent("confirmed", "bob", "0");
  expect(listStates()).toEqual([]);
});
