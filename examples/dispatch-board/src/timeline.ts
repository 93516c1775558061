// The timeline's state: a store's latest events, with the rolled-back versions left in position.
import type { Message } from "@lineal/client";
import { type BoardEvent, type Events, isWellFormed } from "./jobs.js";

export const MAX_CONFIRMED_ENTRY_COUNT = 50;
/** A separate limit, so that the events that cause a rollback do not displace its entries. */
const MAX_RETRACTED_ENTRY_COUNT = 1000;

export interface TimelineEntry {
  readonly event: BoardEvent;
  readonly state: "pending" | "confirmed" | "rolled_back" | "dropped";
  /** Why the event was dropped. */
  readonly reason?: string;
}

/** Returns the entries, oldest first, after one message of a stream of the device clientId. */
export function applyMessage(
  entries: readonly TimelineEntry[],
  message: Message<Events>,
  clientId: string,
): readonly TimelineEntry[] {
  // Event IDs are unique only within one client.
  const hasId = ({ event }: TimelineEntry, id: string) => event.clientId === clientId && event.id === id;
  switch (message.kind) {
    case "pending":
      return [...entries, { event: message.event, state: "pending" }];
    case "confirmed": {
      if (!isWellFormed(message.event)) return entries;
      const confirmed: TimelineEntry = { event: message.event, state: "confirmed" };
      // If any events are pending, this is the first of them.
      const index = entries.findIndex((entry) => entry.state === "pending");
      return trimEntries(index < 0 ? [...entries, confirmed] : entries.with(index, confirmed));
    }
    case "rollback": {
      const isListed = (entry: TimelineEntry) => message.eventIds.some((id) => hasId(entry, id));
      // An event may be rolled back many times. Only its latest rollback stays.
      return entries
        .filter((entry) => entry.state === "pending" || !isListed(entry))
        .map((entry) => (isListed(entry) ? { ...entry, state: "rolled_back" } : entry));
    }
    case "dropped":
    case "refused":
      return entries.map((entry) =>
        hasId(entry, message.eventIds[0]) ? { ...entry, state: "dropped", reason: message.reason } : entry,
      );
    default:
      return entries;
  }
}

export const isRetracted = ({ state }: TimelineEntry) => state === "rolled_back" || state === "dropped";

function trimEntries(entries: readonly TimelineEntry[]): readonly TimelineEntry[] {
  const getIdentity = ({ event }: TimelineEntry) => JSON.stringify([event.clientId, event.id]);
  // Without its confirmed entry, an event's rolled-back one would look like its outcome.
  const expiredIdentities = new Set(
    entries
      .filter((entry) => entry.state === "confirmed")
      .slice(0, -MAX_CONFIRMED_ENTRY_COUNT)
      .map(getIdentity),
  );
  const expired = new Set(entries.filter(isRetracted).slice(0, -MAX_RETRACTED_ENTRY_COUNT));
  return entries.filter((entry) => !expired.has(entry) && !expiredIdentities.has(getIdentity(entry)));
}
