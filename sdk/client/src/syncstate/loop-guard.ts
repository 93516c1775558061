// A reducer's loop up to the distant seq cannot be interrupted unless it accesses the view. So the reducer is
// first timed with values that approach that seq, each of which can take about 1,000 times as long as the last.
const SEQ_OFFSETS = [2 ** 11, 2 ** 21, 2 ** 31, 2 ** 41];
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
    return SEQ_OFFSETS.some((offset) => {
      const durationMs = measureDurationMs(offset, limitMs);
      if (durationMs > limitMs && limitMs === MIN_SLOW_DURATION_MS) limitMs += SLOW_FACTOR * measureDurationMs(1, 0);
      if (durationMs <= limitMs) return false;
      this.#skipCount = durationMs * SKIPS_PER_MS;
      return true;
    });
  }
}
