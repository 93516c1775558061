// The log has no mark of an atomic commit, so the event IDs carry the boundaries; a port of Go's eventlog/generatedid.go.
//
// An ID is PREFIX.COUNTER, with a random prefix for each open store. From a store's first atomic commit on, its
// counters exceed MIN_RUN_COUNTER and a skipped one ends a run. A run consists of whole commits, and is within the
// limits of an atomic commit. An event with a lower counter was committed alone, unless it has a legacy ID.
import { decodeRecord, type LogRecord } from "../eventlog/record.js";
import { MAX_GROUP_EVENT_COUNT, MAX_GROUP_SIZE } from "../eventlog/validate.js";
import type { OwnEvent } from "./recovery.js";

export const ID_PREFIX_LENGTH = 11;
export const MIN_RUN_COUNTER = 1e9;

/** Reports whether an SDK with storage format version 2 or 3 has assigned id. Its prefix has 12 characters. */
export function isLegacyId(id: string): boolean {
  return /^[\w-]{12}\.\d+$/.test(id);
}

/** The counter is 0 for an ID that no SDK has assigned. */
function parseId(id: string): [prefix: string, counter: number] {
  const [, prefix = id, counter = 0] = /^([\w-]{11,12}\.)(\d{1,14})$/.exec(id) ?? [];
  return [prefix, Number(counter)];
}

/** Counts the last of records that the next event may continue to an atomic commit. */
export function countOpenRun(records: readonly LogRecord[]): number {
  const [prefix, counter] = parseId(records.at(-1)?.id ?? "");
  let count = 0;
  while (counter - count > MIN_RUN_COUNTER && records.at(-count - 1)?.id === prefix + (counter - count)) count++;
  return count < MAX_GROUP_EVENT_COUNT ? count : 0;
}

/** Returns a group ID for an event of another storage that follows earlier, unless it was committed alone. */
export function inferGroupId({ bytes, seq }: OwnEvent, earlier: readonly OwnEvent[]): string | undefined {
  const { id } = decodeRecord(bytes, seq);
  const [prefix, counter] = parseId(id);
  if (counter <= MIN_RUN_COUNTER && !isLegacyId(id)) return undefined;
  for (let distance = 1, size = bytes.length; distance < MAX_GROUP_EVENT_COUNT; distance++) {
    const member = earlier.at(-distance);
    if (member?.seq !== seq - distance || member.groupId !== earlier.at(-1)?.groupId) break;
    size += member.bytes.length;
    if (size <= MAX_GROUP_SIZE && member.groupId === prefix + (counter - distance)) return member.groupId;
  }
  return id;
}
