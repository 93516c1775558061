// A reducer's loop up to the distant seq cannot be interrupted unless it accesses the view. So the reducer is
// first timed with values that approach that seq. END_SEQ_OFFSET is about half of it.
const FIRST_SEQ_OFFSET = 2 ** 11;
const END_SEQ_OFFSET = 1.5e15;
// Each value exceeds the last by the factor at which such a loop would take TARGET_RUN_DURATION_MS, within these bounds.
const MIN_GROWTH_FACTOR = 16;
const MAX_GROWTH_FACTOR = 1024;
const TARGET_RUN_DURATION_MS = 1000;
// A run is slow beyond MIN_SLOW_DURATION_MS plus SLOW_FACTOR times the duration for the next seq.
const MIN_SLOW_DURATION_MS = 1;
const SLOW_FACTOR = 4;
/** The shortest of this many runs counts, because any can be preempted. */
const MEASUREMENT_COUNT = 3;
/** This many checks are skipped for each millisecond of a slow run, which bounds the average cost. */
const SKIPS_PER_MS = 10;

/** Detects a reducer whose duration grows with seq. A false alarm only widens versions. */
export class LoopGuard {
  /** The number of further checks that repeat the last result. */
  #skipCount = 0;

  /** Reports whether reduce must not be called with the distant seq. seq is the predicted one. */
  detectLoop(seq: number, reduce: (seq: number) => void): boolean {
    if (this.#skipCount > 0) {
      this.#skipCount--;
      return true;
    }
    const measureDurationMs = (offset: number, limitMs: number) => {
      let shortestMs = Infinity;
      for (let count = 0; count < MEASUREMENT_COUNT && shortestMs > limitMs; count++) {
        const startTime = performance.now();
        reduce(seq + offset);
        shortestMs = Math.min(shortestMs, performance.now() - startTime);
      }
      return shortestMs;
    };
    let limitMs = MIN_SLOW_DURATION_MS;
    for (let offset = FIRST_SEQ_OFFSET; offset < END_SEQ_OFFSET;) {
      const durationMs = measureDurationMs(offset, limitMs);
      if (durationMs > limitMs && limitMs === MIN_SLOW_DURATION_MS) limitMs += SLOW_FACTOR * measureDurationMs(1, 0);
      if (durationMs > limitMs) {
        this.#skipCount = durationMs * SKIPS_PER_MS;
        return true;
      }
      const factor = Math.floor(TARGET_RUN_DURATION_MS / durationMs);
      offset = (seq + offset) * Math.min(Math.max(factor, MIN_GROWTH_FACTOR), MAX_GROWTH_FACTOR);
    }
    return false;
  }
}
