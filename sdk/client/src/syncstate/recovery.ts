// The recovery from a history that the server has lost; a port of Go's syncstate/recovery.go.
import { advanceOverRecords, type RecordBatch } from "../eventlog/batch.js";
import { areCursorsEqual, type Cursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import type { PendingEvent, PendingList } from "./pending.js";

const DEFAULT_RECOVERY_TIMEOUT_MS = 24 * 3_600_000;
/** A new commit waits behind a recovered event for the timeout divided by this, or for MIN_BLOCK_TIMEOUT_MS if longer. */
const BLOCK_TIMEOUT_DIVISOR = 24;
const MIN_BLOCK_TIMEOUT_MS = 3_600_000;

/** What a device knows of the lost history. Its recovered events are the pending ones without a baseSeq. */
export interface Recovery {
  /** When recoveryTimeoutMs began, in Unix milliseconds. */
  readonly startTime: number;
  /** When a waiting event first blocked a commit that was made after startTime, until no recovered event is pending. */
  readonly blockTime?: number | undefined;
  /** The position in the old history after which awaited is complete, until the new history passes through it. */
  readonly anchor?: Cursor | undefined;
  /** The events that the new history has not shown yet. */
  readonly awaited: readonly AwaitedEvent[];
  /** The own events that the device has not retained and the new history has not shown yet. */
  readonly discarded: EventRange;
  readonly hasReachedHead?: boolean;
}

/**
 * Another client's event that preceded the recovered event dependentId. With isLater, it followed that event,
 * the snapshot's last or "", and so precedes only the events that later snapshots add.
 */
type AwaitedEvent = readonly [clientId: string, id: string, dependentId: string, isLater?: boolean];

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
  /** Is not stored. The event was never pending here, so groupId is unknown. */
  readonly isFromOtherStorage?: boolean;
}

export function createOwnEvent({ seq, bytes }: LogRecord, groupId?: string): OwnEvent {
  return { seq, bytes: new Uint8Array(bytes), groupId };
}

function isRecovered(event: PendingEvent | undefined): boolean {
  return event !== undefined && event.metadata.baseSeq === undefined;
}

/** Compares the new history with a Recovery. */
export class RecoveryProgress {
  /** Is replaced by each change. */
  state: Recovery;
  #reportedState: Recovery;
  /** For each client ID, the IDs of the awaited events that have not arrived. */
  readonly #missingIds = new Map<string, Set<string>>();
  /** Whether awaited still lists an event that has arrived. */
  #hasArrivals = false;
  /** Caches #findDependentPosition until awaited changes. */
  #dependentPosition: number | undefined;

  constructor(
    state: Recovery,
    readonly pending: PendingList,
    readonly timeoutMs = DEFAULT_RECOVERY_TIMEOUT_MS,
  ) {
    this.state = this.#reportedState = state;
    for (const [clientId, id] of state.awaited)
      this.#missingIds.set(clientId, (this.#missingIds.get(clientId) ?? new Set<string>()).add(id));
  }

  get unrecoverableCount(): number {
    return this.state.hasReachedHead ? this.state.discarded.eventCount : 0;
  }

  /** Whether the recovery still compares each confirmed event, so that a snapshot must not skip any. */
  get needsEvents(): boolean {
    const { hasReachedHead, anchor, awaited } = this.state;
    return !hasReachedHead || ((anchor !== undefined || awaited.length > 0) && isRecovered(this.pending.events[0]));
  }

  /** Receives each confirmed event that is not pending. */
  observeConfirmed({ clientId, id, seq }: LogRecord): void {
    if (this.#missingIds.get(clientId)?.delete(id)) this.#hasArrivals = true;
    const { firstSeq, lastSeq, eventCount } = this.state.discarded;
    if (eventCount > 0 && firstSeq <= seq && seq <= lastSeq && this.pending.isOwnClient(clientId))
      this.state = { ...this.state, discarded: { firstSeq: seq + 1, lastSeq, eventCount: eventCount - 1 } };
  }

  /** Receives the seq of each confirmed pending event. The discarded events preceded it, so later ones are another storage's. */
  limitDiscarded(seq: number): void {
    const { discarded } = this.state;
    if (discarded.lastSeq > seq) this.state = { ...this.state, discarded: { ...discarded, lastSeq: seq } };
  }

  checkAnchor({ start, end, records }: RecordBatch): void {
    const { anchor } = this.state;
    if (!anchor || anchor.seq < start.seq || anchor.seq > end.seq) return;
    if (areCursorsEqual(advanceOverRecords(start, records.slice(0, anchor.seq - start.seq)), anchor))
      this.state = { ...this.state, anchor: undefined };
  }

  /** Completes state, and reports whether it has changed since the last call. */
  takeChange(hasBeenLive: boolean, unixTime: number): boolean {
    if (hasBeenLive && !this.state.hasReachedHead) this.state = { ...this.state, hasReachedHead: true };
    if (this.state.blockTime !== undefined && !this.pending.events.some(isRecovered))
      this.state = { ...this.state, blockTime: undefined };
    const { anchor, awaited, startTime } = this.state;
    // Until the timeout, a later snapshot may add events that must wait.
    const isFinished = !isRecovered(this.pending.events[0]) && unixTime >= startTime + this.timeoutMs;
    if (this.#hasArrivals || (isFinished && (anchor || awaited.length > 0))) {
      if (isFinished) this.#missingIds.clear();
      const remaining = awaited.filter(([clientId, id]) => this.#missingIds.get(clientId)?.has(id));
      this.state = { ...this.state, anchor: isFinished ? undefined : anchor, awaited: remaining };
      [this.#hasArrivals, this.#dependentPosition] = [false, undefined];
    }
    const hasChanged = this.state !== this.#reportedState;
    this.#reportedState = this.state;
    return hasChanged;
  }

  /** Returns the Unix time until which event must not be withdrawn or replaced, because the log may lack a predecessor. */
  getDeadline(event: PendingEvent): number {
    const { anchor, startTime, blockTime = Infinity } = this.state;
    if (!isRecovered(event) || (!anchor && event.position < this.#findDependentPosition())) return -Infinity;
    const blockTimeoutMs = Math.max(MIN_BLOCK_TIMEOUT_MS, this.timeoutMs / BLOCK_TIMEOUT_DIVISOR);
    return Math.min(startTime + this.timeoutMs, blockTime + blockTimeoutMs);
  }

  /** Returns the first position of a pending event that an awaited one has preceded. */
  #findDependentPosition(): number {
    this.#dependentPosition ??= this.state.awaited.reduce(
      (first, [, , dependentId, isLater]) =>
        Math.min(first, this.pending.findPosition(dependentId) + (isLater ? 1 : 0)),
      Infinity,
    );
    return this.#dependentPosition;
  }

  /** Records that an event is held at unixTime, which blocks the later commits. */
  recordHold(unixTime: number): void {
    if (this.state.blockTime === undefined && this.pending.events.at(-1)?.metadata.baseSeq !== undefined)
      this.state = { ...this.state, blockTime: unixTime };
  }
}

/**
 * Returns the Recovery for a new storage. retained ends at the cursor, and previous may be unfinished.
 * lastOwnId is that of the client's last confirmed event that the snapshot has, or "".
 */
export function describeHistory(
  pending: PendingList,
  retained: RecordBatch,
  lastOwnId: string,
  discarded: EventRange,
  previous: Recovery | undefined,
): Recovery {
  const awaited: AwaitedEvent[] = [];
  let dependentId = pending.events[0]?.original.id;
  // No event stands for another, because an HTTP writer may push its own again in any order.
  for (const { clientId, id } of retained.records.slice().reverse()) {
    if (pending.isOwnClient(clientId)) dependentId = id;
    else awaited.push(dependentId ? [clientId, id, dependentId] : [clientId, id, lastOwnId, true]);
  }
  // The events up to a later base are unknown, so no history must match.
  const baseSeq = pending.events.find(({ metadata }) => (metadata.baseSeq ?? 0) > retained.end.seq)?.metadata.baseSeq;
  const unfinished = pending.events.some(isRecovered) ? previous : undefined;
  const anchor = unfinished?.anchor ?? (baseSeq ? { seq: baseSeq, high: 0, low: 0 } : retained.start);
  return {
    startTime: 0,
    anchor: anchor.seq > 0 ? anchor : undefined,
    awaited: (unfinished?.awaited ?? []).concat(awaited.reverse()),
    discarded: mergeRanges(previous?.discarded ?? EMPTY_RANGE, discarded),
  };
}
