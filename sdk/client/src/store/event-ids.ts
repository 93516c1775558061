// Assigns the event IDs that syncstate/event-ids.ts describes.
import type { LogRecord } from "../eventlog/record.js";
import { createValidRecord, MAX_GROUP_EVENT_COUNT, MAX_GROUP_SIZE } from "../eventlog/validate.js";
import { ID_PREFIX_LENGTH, MIN_RUN_COUNTER } from "../syncstate/event-ids.js";
import type { NewEvent } from "../types.js";
import { createRandomId } from "./identity.js";
import { measureRecords } from "./retained.js";

/**
 * Each skipped counter lengthens the cursors of pending streams. So only the commits before this many
 * pending events have a run each, and a backlog shares them.
 */
const MAX_SEPARATE_PENDING_COUNT = 8;
/** Leaves room for replacements. */
const MAX_SHARED_RUN_SIZE = MAX_GROUP_SIZE / 2;

/** The state from which one store assigns event IDs. */
export interface IdGenerator {
  /** Is new for each open store, so that tabs and restored copies never share an event ID. */
  readonly prefix: string;
  counter: number;
  runEventCount: number;
  runSize: number;
}

export function createIdGenerator(): IdGenerator {
  return { prefix: `${createRandomId().slice(0, ID_PREFIX_LENGTH)}.`, counter: 0, runEventCount: 0, runSize: 0 };
}

/** Returns the records of an atomic commit or of a single event, which follows pendingCount others. */
export function encodeCommit(
  ids: IdGenerator,
  events: readonly NewEvent[],
  clientId: string,
  pendingCount: number,
): LogRecord[] {
  const { prefix, counter, runSize } = ids;
  const records = events.map((event, index) => createValidRecord(clientId, prefix + (counter + index + 1), event));
  ids.counter += records.length;
  ids.runEventCount += records.length;
  ids.runSize += measureRecords(records);
  const isRunFull = ids.runEventCount > MAX_GROUP_EVENT_COUNT || ids.runSize > MAX_SHARED_RUN_SIZE;
  const needsRun =
    counter < MIN_RUN_COUNTER
      ? records.length > 1
      : runSize > 0 && (isRunFull || pendingCount < MAX_SEPARATE_PENDING_COUNT);
  if (!needsRun) return records;
  ids.counter = Math.max(counter + 1, MIN_RUN_COUNTER);
  ids.runEventCount = ids.runSize = 0;
  return encodeCommit(ids, events, clientId, pendingCount);
}
