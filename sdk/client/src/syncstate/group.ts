// An atomic group is a run of pending events with one outcome. Any other event is a group of one.
import { getMessage } from "../errors.js";
import { type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import type { LogRecord } from "../eventlog/record.js";
import { validateGroup } from "../eventlog/validate.js";
import { countOpenRun } from "./event-ids.js";
import type { Layer } from "./layer.js";
import type { DropKind, PendingEvent, PendingList, Version } from "./pending.js";
import { findObstacle } from "./recovery.js";
import { type AppFunctions, createTombstone, replayEvent } from "./replay.js";

/** Is set in the index of a version if the next version belongs to the same group. */
export const SUCCESSOR_FLAG = 1n << 63n;

export interface ReplayResult {
  readonly pending: PendingEvent;
  readonly version: Version;
  /** The target's next write after this version. */
  readonly endWrite: number;
}

/** Returns the event at startIndex and the rest of its group that has no outcome. */
export function readGroup(events: readonly PendingEvent[], startIndex: number): PendingEvent[] {
  let endIndex = startIndex + 1;
  while (events[endIndex - 1]?.hasSuccessor && !events[endIndex]?.resolution) endIndex++;
  return events.slice(startIndex, endIndex);
}

/**
 * Replays group on target. If any event is dropped or refused, all are, and target stays unchanged.
 * firstSeq is the predicted seq of the first event, or 0.
 */
export function replayGroup(
  app: AppFunctions,
  target: Layer,
  group: readonly PendingEvent[],
  firstSeq = 0,
): ReplayResult[] {
  const startWrite = target.nextWrite;
  let hasReadSeq = false;
  const dropGroup = (kind: DropKind, reason: string) => {
    target.rollBack(startWrite);
    return group.map((pending) => ({
      pending,
      version: { ...createTombstone(pending.original, kind, reason), hasReadSeq },
      endWrite: startWrite,
    }));
  };
  const results: ReplayResult[] = [];
  let size = 0;
  for (const pending of group) {
    const version = replayEvent(app, target, pending.original, firstSeq && firstSeq + results.length);
    const obstacle = pending.isFromLostHistory && findObstacle(pending.original, version);
    if (obstacle) return dropGroup("unresolved", obstacle);
    hasReadSeq ||= version.hasReadSeq ?? false;
    if (version.drop) return dropGroup(version.drop.kind, version.drop.reason);
    results.push({ pending, version, endWrite: target.nextWrite });
    size += version.record.bytes.length;
  }
  try {
    validateGroup(group.length, size);
  } catch (error) {
    return dropGroup("refused", getMessage(error));
  }
  return results;
}

/**
 * Splits batch before an atomic commit whose last event it may lack. If isPartial, all of it is incomplete.
 * The other blocks of a restored or imported log can end inside a commit too, which only the event IDs show.
 */
export function splitIncompleteGroup(
  batch: RecordBatch,
  pending: PendingList,
  isPartial: boolean,
): [complete: RecordBatch, incomplete: RecordBatch | undefined] {
  const { start, end, records } = batch;
  let completeCount = isPartial ? 0 : records.length - countOpenRun(records);
  while (completeCount > 0 && pending.hasSuccessor(records[completeCount - 1] as LogRecord)) completeCount--;
  if (completeCount === records.length) return [batch, undefined];
  const complete = sliceBatch(batch, start, start.seq + completeCount);
  return [complete, { start: complete.end, end, records: records.slice(completeCount) }];
}
