import type { StoreOptions } from "../api.js";
import { getMessage } from "../errors.js";
import { areBytesEqual } from "../eventlog/bytes.js";
import { areValuesEqual } from "../eventlog/json.js";
import { areRecordsEqual, createRecord, type LogRecord } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
import { createValidRecord } from "../eventlog/validate.js";
import type { LogEvent, NewEvent } from "../types.js";
import type { Layer } from "./layer.js";
import type { DropKind, PendingEvent, Version } from "./pending.js";

/** The app's pure functions. */
export type AppFunctions = Pick<StoreOptions, "reduce" | "rebase" | "skipEvent">;

/** Rebases original on target and applies the result to it. seq is the predicted one, or 0. */
export function replayEvent(app: AppFunctions, target: Layer, original: LogRecord, seq: number): Version {
  const startWrite = target.nextWrite;
  let record = original;
  target.hasReadSeq = false;
  try {
    const decision = app.rebase?.(target, original.event) ?? { kind: "keep" };
    if (decision.kind === "drop") return createTombstone(original, "dropped", String(decision.reason));
    if (decision.kind === "replace") {
      record = createValidRecord(
        original.clientId,
        original.id,
        inheritTopics(removeStalePayload(decision.replacement, original.event), original),
      );
    } else if (decision.kind !== "keep") {
      throw new TypeError("rebase must return keep(), replace(event) or drop(reason) synchronously");
    }
    // An event that its author cannot reduce would stop every device.
    target.reduce(app.reduce, record, seq);
    return { record, isIgnored: target.hasRead && target.nextWrite === startWrite, hasReadSeq: target.hasReadSeq };
  } catch (error) {
    return { ...createTombstone(original, "refused", getMessage(error)), hasReadSeq: target.hasReadSeq };
  }
}

/**
 * Repeats the decision on an own event with keys, just before the confirmed view applies logged. The server has
 * checked only the event's keys, so a different result means that they miss a read. If only the topics
 * that it has assumed differ, it instead reports that the device must ask for them.
 */
export function checkDecision(
  { rebase }: AppFunctions,
  confirmed: Layer,
  own: PendingEvent,
  logged: LogRecord,
  subscription: Subscription | undefined,
): boolean {
  const { original, wasSent } = own;
  // An earlier process may have decided with another version of the app.
  if (!rebase || !wasSent || original.conflictKeys === null || logged.clientId !== original.clientId) return false;
  // After a revocation, the view lacks the events that the decision has read.
  if (subscription?.checkScope(original.conflictKeys) || subscription?.checkScope(logged.conflictKeys)) return false;
  const { record } = replayEvent({ rebase }, confirmed, original, 0);
  if (areRecordsEqual(record, logged)) return false;
  // A copy of the storage may have pushed the same record with other topics.
  if (!subscription && !own.hasOtherTopics && areBytesEqual(record.bytes, logged.bytes)) {
    own.hasOtherTopics = true;
    return true;
  }
  own.staleReason =
    `stale decision: rebase decides otherwise on event "${logged.id}" of type "${original.type}" at seq ${logged.seq}, ` +
    "so its conflict keys miss a read, or rebase is not deterministic";
  return false;
}

/** Lets `{ ...event, data }` and `{ ...event, dataJson }` mean what their author intends. */
function removeStalePayload(replacement: NewEvent, original: LogEvent): NewEvent {
  if (!("data" in replacement && "dataJson" in replacement)) return replacement;
  const { data, dataJson, ...rest } = replacement as LogEvent;
  if (data === original.data) return { ...rest, dataJson };
  return dataJson === original.dataJson ? { ...rest, data } : replacement;
}

/** A whole-store event has no topics, even if `{ ...event, conflictKeys: null }` has copied them. */
function inheritTopics(replacement: NewEvent, { topics }: LogRecord): NewEvent {
  if (topics.length === 0 || !areValuesEqual(replacement.topics ?? topics, topics)) return replacement;
  return { ...replacement, topics: replacement.conflictKeys ? topics : undefined };
}

export function createTombstone(
  original: LogRecord,
  kind: DropKind,
  reason: string,
  conflictKeys = original.conflictKeys,
): Version {
  const { clientId, id } = original;
  return { record: createRecord({ clientId, id, conflictKeys, type: "", dataJson: "" }), drop: { kind, reason } };
}

/** Applies an event that this device can no longer change. It throws unless skipEvent accepts the failure. */
export function reduceForeign(app: AppFunctions, target: Layer, record: LogRecord, predictedSeq = 0): void {
  try {
    target.reduce(app.reduce, record, predictedSeq);
  } catch (error) {
    // A mark must not match a predicted seq.
    if (!app.skipEvent?.(record.event, error)) throw error;
  }
}
