// An atomic group is a run of pending events with one outcome. Any other event is a group of one.
import { getMessage } from "../errors.js";
import { type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import type { LogRecord } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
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
 * firstSeq is the predicted seq of the first event, or 0. subscription is the active one.
 */
export function replayGroup(
  app: AppFunctions,
  target: Layer,
  group: readonly PendingEvent[],
  firstSeq = 0,
  subscription?: Subscription,
): ReplayResult[] {
  const startWrite = target.nextWrite;
  let hasReadSeq = false;
  const dropGroup = (kind: DropKind, reason: string, isRevoked = false) => {
    target.rollBack(startWrite);
    return group.map((pending) => {
      const { original } = pending;
      const scope = subscription?.checkScope(original.conflictKeys) ? [] : original.conflictKeys;
      const { record } = createTombstone(original, kind, reason, scope);
      return { pending, version: { record, drop: { kind, reason, isRevoked }, hasReadSeq }, endWrite: startWrite };
    });
  };
  const results: ReplayResult[] = [];
  let size = 0;
  for (const { original, isFromLostHistory } of subscription ? group : []) {
    const reason = subscription?.checkScope(original.conflictKeys);
    if (reason) return dropGroup(isFromLostHistory ? "unresolved" : "refused", reason, true);
  }
  for (const pending of group) {
    let version = replayEvent(app, target, pending.original, firstSeq && firstSeq + results.length);
    if (subscription) version = refuseBlindWrite(subscription, pending.original, version);
    const obstacle = pending.isFromLostHistory && findObstacle(pending.original, version);
    if (obstacle) return dropGroup("unresolved", obstacle);
    hasReadSeq ||= version.hasReadSeq ?? false;
    if (version.drop) return dropGroup(version.drop.kind, version.drop.reason);
    results.push({ pending, version, endWrite: target.nextWrite });
    size += version.record.size;
  }
  try {
    validateGroup(group.length, size);
  } catch (error) {
    return dropGroup("refused", getMessage(error));
  }
  return results;
}

/** Returns version, unless it depends on events that subscription does not select. The result is never widened. */
function refuseBlindWrite(subscription: Subscription, original: LogRecord, version: Version): Version {
  const reason = version.hasReadSeq
    ? "the reducer reads the seq of a pending event, which needs the whole store, but the device follows only topics"
    : subscription.checkScope(version.record.conflictKeys);
  return reason ? createTombstone(original, "refused", reason) : version;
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
