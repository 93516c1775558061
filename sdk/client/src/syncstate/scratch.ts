// A replay for the server numbers the unconfirmed events from the cursor on, in the order in which it applies them.
// For an event with the whole store as its scope, that prediction is exact: the server accepts only a replay on all
// earlier events in their final order. For an event with keys, the log may put other events in between. So a version is
// widened if the reducer has called getSeq for it, or for an unconfirmed event that it depends on: it is pushed with
// the whole store as its scope, and keeps its keys in the log.
import { areBytesEqual } from "../eventlog/bytes.js";
import type { LogRecord } from "../eventlog/record.js";
import { dependsOnScope, type Scope } from "../eventlog/scope.js";
import { Layer } from "./layer.js";
import type { PendingEvent } from "./pending.js";

/** One applied version. */
interface Step {
  readonly record: LogRecord;
  /** Whether the rebase function produced it on the steps before it. */
  readonly isReplayed: boolean;
  readonly endWrite: number;
  /** The predicted seq of record or, for a tombstone, of the event before it. */
  readonly seq: number;
  /** Whether the reducer has called getSeq. */
  readonly hasReadSeq: boolean;
}

/**
 * The view of the replays for the server. It remembers the events that it has applied, so that the
 * next replay starts at the first difference. In a busy store that is near the end of a long queue.
 */
export class ScratchView {
  /** Whether the current replay passed over an event that the reducer failed on. */
  hasFailure = false;
  /** The number of sent events that the current replay had to apply again. */
  repeatCount = 0;
  /** The seq of the confirmed view. */
  #baseSeq = 0;
  readonly #layer: Layer;
  readonly #steps: Step[] = [];
  /** The number of steps that the current replay has passed. */
  #nextIndex = 0;

  constructor(confirmed: Layer) {
    this.#layer = new Layer(confirmed);
  }

  get stepCount(): number {
    return this.#nextIndex;
  }

  /** Starts a replay on the confirmed view, which is at baseSeq. */
  rewind(baseSeq: number): void {
    this.#baseSeq = baseSeq;
    this.#nextIndex = this.repeatCount = 0;
  }

  /** Passes the next step if it has applied record already. */
  skipStep(record: LogRecord, needsReplay: boolean): boolean {
    const step = this.#steps[this.#nextIndex];
    const isSame = step?.record === record && (step.isReplayed || !needsReplay);
    if (isSame) this.#nextIndex++;
    return isSame;
  }

  /** Passes the next steps if they have replayed all of group, with the sent versions as the result. */
  skipGroup(group: readonly PendingEvent[]): boolean {
    const startIndex = this.#nextIndex;
    const isSame = group.every(({ sent }) => sent && this.skipStep(sent.record, true));
    if (!isSame) this.#nextIndex = startIndex;
    return isSame;
  }

  /** Rolls back the steps that the current replay has not passed. */
  beginStep(): Layer {
    this.#steps.length = this.#nextIndex;
    this.#layer.rollBack(this.#steps.at(-1)?.endWrite ?? this.#layer.firstWrite);
    return this.#layer;
  }

  /** Returns the seq of the next step's event. */
  predictSeq(): number {
    return (this.#steps[this.#nextIndex - 1]?.seq ?? this.#baseSeq) + 1;
  }

  endStep(
    record: LogRecord,
    isReplayed: boolean,
    hasReadSeq = this.#layer.hasReadSeq,
    endWrite = this.#layer.nextWrite,
  ): void {
    const seq = this.predictSeq() - (record.isTombstone ? 1 : 0);
    this.#nextIndex = this.#steps.push({ record, isReplayed, endWrite, seq, hasReadSeq });
  }

  /** Reports whether scope depends on a step whose seq the reducer has read. It follows beginStep. */
  dependsOnPrediction(scope: Scope): boolean {
    return this.#steps.some((step) => step.hasReadSeq && dependsOnScope(scope, step.record.conflictKeys));
  }

  /** Follows the confirmed view, which has just applied record. */
  confirm(record: LogRecord): void {
    for (let step = this.#steps.shift(); step; step = this.#steps.shift()) {
      if (!step.record.isTombstone && !areBytesEqual(step.record.bytes, record.bytes)) {
        this.reset();
        return;
      }
      this.#layer.release(step.endWrite);
      if (!step.record.isTombstone) return;
    }
  }

  reset(): void {
    this.#layer.clear();
    this.#steps.length = 0;
  }
}
