import { areBytesEqual } from "../eventlog/bytes.js";
import type { LogRecord } from "../eventlog/record.js";
import { dependsOnScope, type Scope } from "../eventlog/scope.js";
import { Layer } from "./layer.js";
import type { LoopGuard } from "./loop-guard.js";
import type { PendingEvent } from "./pending.js";
import { Prediction } from "./prediction.js";

/** One applied version. */
interface Step {
  readonly record: LogRecord;
  /** Whether the rebase function produced it on the steps before it. */
  readonly isReplayed: boolean;
  readonly endWrite: number;
  /** The predicted seq of record or, for a tombstone, of the event before it. */
  readonly seq: number;
  /** Whether the reducer has read seq. */
  readonly isSeqRead: boolean;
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

  get loopGuard(): LoopGuard {
    return this.#layer.loopGuard;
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

  createPrediction(): Prediction {
    return new Prediction(this.predictSeq(), this.#baseSeq + 1);
  }

  endStep(record: LogRecord, isReplayed: boolean, prediction?: Prediction, endWrite = this.#layer.nextWrite): void {
    const seq = this.predictSeq() - (record.isTombstone ? 1 : 0);
    this.#nextIndex = this.#steps.push({ record, isReplayed, endWrite, seq, isSeqRead: prediction?.wasRead ?? false });
  }

  /** Reports whether scope depends on a step whose seq the reducer has read. It follows beginStep. */
  dependsOnPrediction(scope: Scope): boolean {
    return this.#steps.some((step) => step.isSeqRead && dependsOnScope(scope, step.record.conflictKeys));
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
