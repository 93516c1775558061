import type { LogRecord } from "../eventlog/record.js";
import type { OutcomeKind } from "../types.js";

/** What a device stores with a pending event at its commit, as JSON, and never sends. A storage may lack any field. */
export interface Metadata {
  /** The cursor of the view that the event was committed on. */
  readonly baseSeq?: number;
  /** The ID of the first event of an atomic commit. */
  readonly groupId?: string | undefined;
  /** The RecoveryState.count of that view. */
  readonly recoveryCount?: number | undefined;
  /** That of the tab that committed the event. */
  readonly reducerVersion?: number;
}

/** An event as the app committed it. */
export interface Commit {
  readonly record: LogRecord;
  readonly metadata: Metadata;
}

/** The outcome of a pending event. */
export interface Resolution {
  readonly kind: OutcomeKind;
  /** The version in the log if kind is confirmed, and else the original. */
  readonly record: LogRecord;
  readonly isReplaced: boolean;
  readonly reason: string;
}

/** Why a replay leaves an event out. No tombstone is sent for an unresolved one. */
export type DropKind = Exclude<OutcomeKind, "confirmed">;

/** The result of replaying a pending event: itself, a replacement or a tombstone. */
export interface Version {
  readonly record: LogRecord;
  /** Whether the reducer read the view and then changed nothing. */
  readonly isIgnored?: boolean;
  /** Whether the reducer read the predicted seq. */
  readonly hasReadSeq?: boolean;
  /** Gives the version the whole store as its scope; see scratch.ts. */
  readonly isWidened?: boolean;
  /** Is set for a tombstone. */
  readonly drop?: {
    readonly kind: DropKind;
    readonly reason: string;
    /** Means that the device lacks a key of the group as it was committed. An event with that key has an empty scope. */
    readonly isRevoked?: boolean;
  };
}

/** An event from its commit until its outcome is reported. */
export interface PendingEvent {
  readonly original: LogRecord;
  readonly metadata: Metadata;
  /** Grows along the list. It has gaps after insertRecovered. */
  readonly position: number;
  /** See MachineConfig. */
  readonly isCopyable: boolean;
  /** Makes a replay keep the event as it is, or leave it unresolved. */
  readonly isFromLostHistory: boolean;
  /** Marks an event of Recovery, whose outcome is not reported. */
  readonly isRecovered: boolean;
  /** Whether the next pending event belongs to the same atomic group. */
  hasSuccessor: boolean;
  /** The version that the open chain has at chainIndex. */
  sent: Version | undefined;
  chainIndex: number;
  /** Stays set after the chain has ended. */
  wasSent?: boolean;
  /** The latest sent version that is no tombstone. */
  lastSent?: LogRecord;
  /** Whether an earlier push, perhaps of an earlier process, may have had other topics than lastSent. */
  hasOtherTopics?: boolean | undefined;
  /** The result of checkDecision. */
  staleReason?: string;
  /**
   * The cause of the latest sent tombstone of each kind, the last one last. The server may have committed any
   * of them, whatever a later replay has decided.
   */
  sentDrops?: readonly NonNullable<Version["drop"]>[];
  /** Is reported once the cursor has reached resolutionSeq, so that the view shows what caused a drop. */
  resolution: Resolution | undefined;
  resolutionSeq: number;
}

/** Holds the pending events in commit order. */
export class PendingList {
  readonly events: PendingEvent[] = [];
  /** The events without an outcome. */
  readonly #byId = new Map<string, PendingEvent>();
  /** The number of events in #byId with isCopyable. At 0, another client's event needs no lookup. */
  #copyableCount = 0;
  #nextPosition = 0;
  #newlyResolved: PendingEvent[] = [];

  constructor(
    readonly clientId: string,
    readonly formerClientId?: string,
    readonly isCopyable: (id: string) => boolean = () => false,
    /** Is undefined unless the server has lost a history of this storage. */
    readonly recoveryCount?: number,
  ) {}

  isOwnClient(clientId: string): boolean {
    return clientId === this.clientId || clientId === this.formerClientId;
  }

  add(original: LogRecord, metadata: Metadata, resolution?: Resolution, isRecovered = false): void {
    if (this.#byId.has(original.id) && !resolution) return;
    const previous = this.events.at(-1);
    if (previous && metadata.groupId && !resolution)
      previous.hasSuccessor = previous.metadata.groupId === metadata.groupId;
    const pending = this.createEvent(original, metadata, resolution, isRecovered);
    this.#nextPosition++;
    this.events.push(pending);
    if (resolution) return;
    this.#byId.set(original.id, pending);
    if (pending.isCopyable) this.#copyableCount++;
  }

  /** Puts those of recovered with ids among the unsent events, in commit order. Returns the elements that it has replaced. */
  insertRecovered(
    recovered: Iterable<{ record: LogRecord; groupId?: string | undefined }>,
    ids: ReadonlySet<string>,
  ): PendingEvent[] {
    // Outcomes are reported in the order of the list, so no event passes one that waits for its report.
    const unsent = this.events.splice(this.events.findLastIndex(({ sent, resolution }) => sent || resolution) + 1);
    const moveEvent = (pending: PendingEvent) => {
      const moved = { ...pending, position: this.#nextPosition++ };
      this.events.push(moved);
      this.#byId.set(moved.original.id, moved);
      // The local view and the topic planner forget an event once it has an outcome.
      pending.resolution = { kind: "unresolved", record: pending.original, isReplaced: false, reason: "" };
    };
    for (const { record, groupId } of recovered) {
      const pending = this.#byId.get(record.id);
      if (ids.has(record.id)) this.add(record, { groupId }, undefined, true);
      else if (pending?.isRecovered && pending.position >= (unsent[0]?.position ?? Infinity)) moveEvent(pending);
    }
    for (const pending of unsent) if (!pending.resolution) moveEvent(pending);
    return unsent;
  }

  /** Returns the element that add would append. */
  createEvent(original: LogRecord, metadata: Metadata, resolution?: Resolution, isRecovered = false): PendingEvent {
    const { baseSeq, recoveryCount = 0 } = metadata;
    return {
      original: original.clientId === this.clientId ? original : original.withClientId(this.clientId),
      metadata,
      position: this.#nextPosition,
      isCopyable: this.isCopyable(original.id),
      isFromLostHistory:
        this.recoveryCount !== undefined && (baseSeq === undefined || recoveryCount < this.recoveryCount),
      isRecovered,
      hasSuccessor: false,
      sent: undefined,
      chainIndex: 0,
      resolution,
      resolutionSeq: 0,
    };
  }

  /** Returns the pending event with this identity, unless it has an outcome. */
  findPending(id: string, clientId = this.clientId): PendingEvent | undefined {
    if (this.isOwnClient(clientId)) return this.#byId.get(id);
    const found = this.#copyableCount > 0 ? this.#byId.get(id) : undefined;
    return found?.isCopyable ? found : undefined;
  }

  /** Reports whether record is a pending event of an atomic group, other than its last. */
  hasSuccessor({ id, clientId }: LogRecord): boolean {
    return this.findPending(id, clientId)?.hasSuccessor ?? false;
  }

  /** Returns the index of the first event that needs a push, or the number of events. */
  findUnsentIndex(): number {
    const index = this.events.findIndex((pending) => !pending.sent && !pending.resolution);
    return index < 0 ? this.events.length : index;
  }

  resolve(pending: PendingEvent, resolution: Resolution, seq: number): void {
    pending.resolution = resolution;
    pending.resolutionSeq = seq;
    if (this.#byId.delete(pending.original.id) && pending.isCopyable) this.#copyableCount--;
    if (!pending.isRecovered) this.#newlyResolved.push(pending);
  }

  /** Removes the events whose outcomes can be reported in commit order, and lists the new outcomes that must wait. */
  takeOutcomes(cursorSeq: number): { outcomes: Resolution[]; deferredOutcomes: Resolution[] } {
    const outcomes: Resolution[] = [];
    let count = 0;
    for (const { resolution, resolutionSeq, isRecovered } of this.events) {
      if (!resolution || resolutionSeq > cursorSeq) break;
      if (!isRecovered) outcomes.push(resolution);
      count++;
    }
    this.events.splice(0, count);
    const deferred = this.#newlyResolved
      .splice(0)
      .filter(({ position }) => position >= (this.events[0]?.position ?? Infinity));
    return { outcomes, deferredOutcomes: deferred.map(({ resolution }) => resolution as Resolution) };
  }
}
