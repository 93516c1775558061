// The recovery from a history that the server has lost; a port of Go's syncstate/recovery.go, which has the rules.
import { areRecordsEqual, type LogRecord } from "../eventlog/record.js";
import type { PendingEvent, Resolution, Version } from "./pending.js";

const DEFAULT_REASON = "the event was dropped";

/** Describes the histories that the server has lost. */
export interface RecoveryState {
  /** The number of recoveries. It is 0 in a storage of format version 3 that began with one, and in one that has only refused events. */
  readonly count: number;
  /** The own events that the device has not retained and the new history has not shown yet. */
  readonly discarded: EventRange;
  /** Whether some of those followed a retained event. */
  readonly hasGaps?: boolean;
  /** Whether the device has read the new history to its end. */
  readonly hasReachedHead?: boolean | undefined;
}

/** An own event of a lost history that the log has not shown. */
export interface RecoveredEvent {
  readonly record: LogRecord;
  /** Is the same for the events of an atomic commit. */
  readonly groupId?: string | undefined;
  /** Why the event is unresolved. It is empty while the event is pending. */
  readonly reason: string;
  /** Is not stored. The server has dropped the event, so a retry is futile. */
  readonly hasTombstone?: boolean;
  /** Is not stored. The event did not apply although the target had its keys. */
  wasReplayed?: boolean;
  /** Its outcome `refused` is final, and it is only kept for the app. */
  readonly isRefused?: boolean;
}

/** Reports whether an unresolved event waits for a replay with its keys. */
export function needsKeys({ isRefused, hasTombstone, wasReplayed }: RecoveredEvent): boolean {
  return !isRefused && !hasTombstone && !wasReplayed;
}

/** Counts a client's events from firstSeq to lastSeq. */
export interface EventRange {
  readonly firstSeq: number;
  readonly lastSeq: number;
  readonly eventCount: number;
}

export const EMPTY_RANGE: EventRange = { firstSeq: 0, lastSeq: 0, eventCount: 0 };

export function mergeRanges(first: EventRange, second: EventRange): EventRange {
  if (first.eventCount === 0) return second;
  if (second.eventCount === 0) return first;
  return {
    firstSeq: Math.min(first.firstSeq, second.firstSeq),
    lastSeq: Math.max(first.lastSeq, second.lastSeq),
    eventCount: first.eventCount + second.eventCount,
  };
}

/** A confirmed event of this client. Its bytes share no memory with a block. */
export interface OwnEvent {
  readonly seq: number;
  readonly bytes: Uint8Array;
  readonly groupId?: string | undefined;
  readonly topics?: readonly string[] | undefined;
  /** Is not stored. The event was never pending here, so groupId is unknown. */
  readonly isFromOtherStorage?: boolean;
}

/** What a device holds and counts of its confirmed events. */
export interface OwnHistory {
  readonly events: readonly OwnEvent[];
  readonly discarded: EventRange;
  readonly unread: EventRange | undefined;
}

export function createOwnEvent({ seq, bytes, topics }: LogRecord, groupId?: string): OwnEvent {
  return { seq, bytes: new Uint8Array(bytes), groupId, ...(topics.length > 0 && { topics }) };
}

/** Returns why an event of a lost history must not be pushed as version, or "". */
export function findObstacle(original: LogRecord, { record, drop, isIgnored }: Version): string {
  if (drop) return drop.reason || DEFAULT_REASON;
  if (!areRecordsEqual(record, original)) return "the rebase function would replace the event";
  return isIgnored ? "the reducer would ignore the event" : "";
}

/** The recovered events of a storage. A Machine updates it in place. */
export class Recovery {
  /** In the order of their commits, by ID. */
  readonly events = new Map<string, RecoveredEvent>();
  unresolvedCount = 0;
  /** The events that were set or removed since the storage last took them. */
  readonly changedIds = new Set<string>();
  /** Grows with each change. */
  revision = 0;

  constructor(
    /** Is replaced by each change. */
    public state: RecoveryState,
    events: Iterable<RecoveredEvent> = [],
  ) {
    for (const event of events) this.setEvent(event.record.id, event);
  }

  get unrecoverableCount(): number {
    return this.state.hasReachedHead ? this.state.discarded.eventCount : 0;
  }

  /** Removes the entry if event is undefined. */
  setEvent(id: string, event: RecoveredEvent | undefined): void {
    const previous = this.events.get(id);
    if (!previous && !event) return;
    this.unresolvedCount += (event?.reason ? 1 : 0) - (previous?.reason ? 1 : 0);
    if (event) this.events.set(id, event);
    else this.events.delete(id);
    this.changedIds.add(id);
    this.revision++;
  }

  updateState(fields: Partial<RecoveryState>): void {
    this.state = { ...this.state, ...fields };
    this.revision++;
  }

  listUnresolved(): RecoveredEvent[] {
    return this.unresolvedCount > 0 ? [...this.events.values()].filter(({ reason }) => reason) : [];
  }

  /** Removes those of the events with ids that are unresolved, and the others of their atomic commits. */
  discardUnresolved(ids: readonly string[]): void {
    const selected = new Set(ids.map((id) => this.events.get(id)?.groupId ?? id));
    for (const { record, groupId } of this.listUnresolved())
      if (selected.has(groupId ?? record.id)) this.setEvent(record.id, undefined);
  }

  /** Updates the entry of an event that has just got its outcome. */
  recordResolution({ original, metadata, isRecovered }: PendingEvent, { kind, reason }: Resolution): void {
    if (kind === "confirmed") this.setEvent(original.id, undefined);
    else if (kind === "unresolved" || isRecovered) {
      const event = { record: original, groupId: metadata.groupId, reason: reason || DEFAULT_REASON };
      this.setEvent(original.id, { ...event, hasTombstone: kind !== "unresolved" });
    }
  }

  /** Receives the seq of each confirmed event of this client, and whether that was pending or unresolved. */
  countOwnEvent(seq: number, isListed: boolean): void {
    const { discarded, hasGaps, hasReachedHead } = this.state;
    if (discarded.lastSeq < seq || (isListed && hasGaps && !hasReachedHead)) return;
    // The discarded events preceded this one, so later own events are another storage's.
    if (isListed) this.updateState({ discarded: { ...discarded, lastSeq: seq } });
    else if (discarded.eventCount > 0 && discarded.firstSeq <= seq)
      this.updateState({ discarded: { ...discarded, firstSeq: seq + 1, eventCount: discarded.eventCount - 1 } });
  }
}
