import type { LinealError } from "../errors.js";
import type { LogRecord } from "../eventlog/record.js";
import type { OutcomeKind } from "../types.js";

/** What a device stores with a pending event at its commit, as JSON, and never sends. A storage may lack any field. */
export interface Metadata {
  /** The cursor of the view that the event was committed on. */
  readonly baseSeq?: number;
  /** The ID of the first event of an atomic commit. */
  readonly groupId?: string;
  /** That of the tab that committed the event. */
  readonly reducerVersion?: number;
  /** Is not stored. A copy of the storage may push the event under another client ID, so its ID alone identifies it. */
  readonly mayHaveOtherClientId?: boolean;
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

/** The result of replaying a pending event: itself, a replacement or a tombstone. */
export interface Version {
  readonly record: LogRecord;
  /** Whether the reducer read the view and then changed nothing. */
  readonly isIgnored?: boolean;
  /** Whether the reducer called getSeq. */
  readonly hasReadSeq?: boolean;
  /** Keeps the version from being pushed. */
  readonly error?: LinealError;
  /** Gives the version the whole store as its scope; see scratch.ts. */
  readonly isWidened?: boolean;
  /** Is set for a tombstone. */
  readonly drop?: { readonly kind: "dropped" | "refused"; readonly reason: string };
}

/** An event from its commit until its outcome is reported. */
export interface PendingEvent {
  readonly original: LogRecord;
  readonly metadata: Metadata;
  /** Counts the events that were added before it. */
  readonly position: number;
  /** Whether the next pending event belongs to the same atomic group. */
  hasSuccessor: boolean;
  /** The version that the open chain has at chainIndex. */
  sent: Version | undefined;
  chainIndex: number;
  /** Stays set after the chain has ended. */
  wasSent?: boolean;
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
  readonly #byId = new Map<string, PendingEvent>();
  #nextPosition = 0;
  #newlyResolved: Resolution[] = [];

  constructor(
    readonly clientId: string,
    readonly formerClientId?: string,
  ) {}

  isOwnClient(clientId: string): boolean {
    return clientId === this.clientId || clientId === this.formerClientId;
  }

  /** Returns -1 for an event that is not pending. */
  findPosition(id: string): number {
    return this.#byId.get(id)?.position ?? -1;
  }

  add(original: LogRecord, metadata: Metadata, resolution?: Resolution): void {
    if (this.#byId.has(original.id)) return;
    const position = this.#nextPosition++;
    const previous = this.events.at(-1);
    if (previous && metadata.groupId) previous.hasSuccessor = previous.metadata.groupId === metadata.groupId;
    const pending = {
      original,
      metadata,
      position,
      hasSuccessor: false,
      sent: undefined,
      chainIndex: 0,
      resolution,
      resolutionSeq: 0,
    };
    this.events.push(pending);
    this.#byId.set(original.id, pending);
  }

  /** Returns the pending event with this identity, unless it has an outcome. */
  findUnresolved(id: string, clientId = this.clientId): PendingEvent | undefined {
    const found = this.#byId.get(id);
    if (!found || found.resolution) return undefined;
    return this.isOwnClient(clientId) || found.metadata.mayHaveOtherClientId ? found : undefined;
  }

  /** Reports whether record is an unresolved event of an atomic group, other than its last. */
  hasSuccessor({ id, clientId }: LogRecord): boolean {
    return this.findUnresolved(id, clientId)?.hasSuccessor ?? false;
  }

  /** Returns the index of the first event that needs a push, or the number of events. */
  findUnsentIndex(): number {
    const index = this.events.findIndex((pending) => !pending.sent && !pending.resolution);
    return index < 0 ? this.events.length : index;
  }

  resolve(pending: PendingEvent, resolution: Resolution, seq: number): void {
    pending.resolution = resolution;
    pending.resolutionSeq = seq;
    this.#newlyResolved.push(resolution);
  }

  /** Removes the events whose outcomes can be reported in commit order, and lists the new outcomes that must wait. */
  takeOutcomes(cursorSeq: number): { outcomes: Resolution[]; deferredOutcomes: Resolution[] } {
    const outcomes: Resolution[] = [];
    for (const { original, resolution, resolutionSeq } of this.events) {
      if (!resolution || resolutionSeq > cursorSeq) break;
      outcomes.push(resolution);
      this.#byId.delete(original.id);
    }
    this.events.splice(0, outcomes.length);
    return {
      outcomes,
      deferredOutcomes: this.#newlyResolved.splice(0).filter(({ record }) => this.#byId.has(record.id)),
    };
  }
}
