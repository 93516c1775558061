/** Subscriptions pause for this multiple of the time that they have taken, which leaves two thirds to the sync. */
const PAUSE_FACTOR = 2;
/** A longer run may include a dialog or a suspension of the process. It counts in full only if it keeps recurring. */
const MAX_TRUSTED_DURATION_MS = 500;

/** Returns a function that gives the pause after the run which began at startTime and has just ended. */
export function createPauseMeter(): (startTime: number) => number {
  let [maxDurationMs, longRunEndTime] = [MAX_TRUSTED_DURATION_MS, -Infinity];
  return (startTime) => {
    const now = performance.now();
    if (now - startTime > MAX_TRUSTED_DURATION_MS) {
      const isRecurring = startTime - longRunEndTime < 2 * PAUSE_FACTOR * maxDurationMs;
      maxDurationMs = isRecurring ? Math.min(2 * maxDurationMs, now - startTime) : MAX_TRUSTED_DURATION_MS;
      longRunEndTime = now;
    }
    return PAUSE_FACTOR * Math.min(now - startTime, maxDurationMs);
  };
}
