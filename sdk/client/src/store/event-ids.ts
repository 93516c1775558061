// The log has no mark of an atomic commit, so the event IDs tell another storage of the same client which events
// a recovery must keep together. From a store's first atomic commit on, its counters exceed MIN_RUN_COUNTER and a
// skipped one ends a run. A run consists of whole commits, and is within the limits of an atomic commit.
import { decodeRecord, type LogRecord } from "../eventlog/record.js";
import { createValidRecord, MAX_GROUP_EVENT_COUNT, MAX_GROUP_SIZE } from "../eventlog/validate.js";
import { GENERATED_EVENT_ID_PATTERN } from "../eventstream/id-list.js";
import type { OwnEvent } from "../syncstate/recovery.js";
import type { NewEvent } from "../types.js";
import { measureRecords } from "./retained.js";

const MIN_RUN_COUNTER = 1e9;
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

/** Returns a group ID for an event of another storage that follows earlier, unless it was committed alone. */
export function inferGroupId({ bytes, seq }: OwnEvent, earlier: readonly OwnEvent[]): string | undefined {
  const { id } = decodeRecord(bytes, seq);
  const [prefix, counter] = id.split(".");
  if (!GENERATED_EVENT_ID_PATTERN.test(id) || Number(counter) <= MIN_RUN_COUNTER) return undefined;
  for (let distance = 1, size = bytes.length; distance < MAX_GROUP_EVENT_COUNT; distance++) {
    const member = earlier.at(-distance);
    if (member?.seq !== seq - distance || member.groupId !== earlier.at(-1)?.groupId) break;
    size += member.bytes.length;
    if (size <= MAX_GROUP_SIZE && member.groupId === `${prefix}.${Number(counter) - distance}`) return member.groupId;
  }
  return id;
}
