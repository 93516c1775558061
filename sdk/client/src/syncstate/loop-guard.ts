// A reducer's loop up to DISTANT_SEQ cannot be interrupted unless it accesses the view. So the reducer is
// first timed with values that approach DISTANT_SEQ.
import type { PendingEvent } from "./pending.js";
import { DISTANT_SEQ } from "./prediction.js";

// Each value exceeds the last by the factor at which MAX_LOOP_DEPTH nested loops would take TARGET_RUN_DURATION_MS.
const MAX_LOOP_DEPTH = 4;
const TARGET_RUN_DURATION_MS = 1000;
const MIN_GROWTH_FACTOR = 2;
// Below SMALL_SEQ_LIMIT, even an exponential duration can still be short, so each value is only SMALL_SEQ_STEP higher.
const SMALL_SEQ_LIMIT = 128;
const SMALL_SEQ_STEP = 4;
/** Noise can hide an increase of a duration divided by this. */
const NOISE_DIVISOR = 16;
// A run is slow beyond MIN_SLOW_DURATION_MS plus SLOW_FACTOR times the duration for the next seq.
const MIN_SLOW_DURATION_MS = 1;
const SLOW_FACTOR = 4;
/** The shortest of this many runs counts, because any can be preempted. */
const MEASUREMENT_COUNT = 3;
/** This many checks are skipped for each millisecond of a slow run, which bounds the average cost. */
const SKIPS_PER_MS = 10;
/** Neither an atomic group nor the answer to an offer can be split. After this much timing, their other versions are widened. */
const MAX_TIMING_DURATION_MS = 1000;

/** Detects a reducer whose duration grows with seq. A false alarm only widens versions. */
export class LoopGuard {
  /** The sum of the measurements for the current push or answer to an offer. */
  totalDurationMs = 0;
  /** The number of further checks that repeat the last result. */
  #skipCount = 0;
  /** Nothing is timed until this event is resolved. */
  #lastUntimed: PendingEvent | undefined;

  get #isOverLimit(): boolean {
    return this.totalDurationMs >= MAX_TIMING_DURATION_MS;
  }

  /** Whether versions must be widened without a probe. */
  get isExhausted(): boolean {
    return this.#isOverLimit || (this.#lastUntimed !== undefined && !this.#lastUntimed.resolution);
  }

  /** Exempts backlog once MAX_TIMING_DURATION_MS is spent, because each later answer would be late too. */
  stopTimingIfLate(backlog: readonly PendingEvent[]): void {
    if (this.#isOverLimit) this.#lastUntimed = backlog.at(-1);
  }

  /** Reports whether reduce must not be called with the distant seq. seq is the predicted one. */
  detectLoop(seq: number, reduce: (seq: number) => void): boolean {
    if (this.#skipCount > 0) {
      this.#skipCount--;
      return true;
    }
    const measureDurationMs = (probedSeq: number, limitMs: number) => {
      let shortestMs = Infinity;
      for (let count = 0; count < MEASUREMENT_COUNT && shortestMs > limitMs; count++) {
        const startTime = performance.now();
        reduce(probedSeq);
        shortestMs = Math.min(shortestMs, performance.now() - startTime);
      }
      this.totalDurationMs += shortestMs;
      return shortestMs;
    };
    const baseDurationMs = measureDurationMs(seq + 1, MIN_SLOW_DURATION_MS);
    const limitMs = MIN_SLOW_DURATION_MS + SLOW_FACTOR * baseDurationMs;
    for (let probedSeq = chooseNextSeq(seq + 1, baseDurationMs, 0); probedSeq < DISTANT_SEQ;) {
      const durationMs = measureDurationMs(probedSeq, limitMs);
      if (durationMs > limitMs) {
        this.#skipCount = durationMs * SKIPS_PER_MS;
        return true;
      }
      probedSeq = chooseNextSeq(probedSeq, durationMs, baseDurationMs);
    }
    return false;
  }
}

/** Follows a run with seq that took durationMs, of which constantDurationMs does not depend on seq. */
function chooseNextSeq(seq: number, durationMs: number, constantDurationMs: number): number {
  if (seq < SMALL_SEQ_LIMIT) return seq + SMALL_SEQ_STEP;
  // A browser's clock reports 0 for a run of up to MIN_SLOW_DURATION_MS.
  const minDurationMs = Math.min(durationMs || Infinity, MIN_SLOW_DURATION_MS);
  const loopDurationMs = Math.max(durationMs - constantDurationMs, durationMs / NOISE_DIVISOR, minDurationMs);
  const factor = (TARGET_RUN_DURATION_MS / loopDurationMs) ** (1 / MAX_LOOP_DEPTH);
  return Math.ceil(seq * Math.max(factor, MIN_GROWTH_FACTOR));
}
