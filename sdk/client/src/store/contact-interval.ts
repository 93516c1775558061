import { LinealError } from "../errors.js";

const MIN_INTERVAL_MS = 500;
/** From this interval, events arrive in batches. */
const MIN_BATCH_INTERVAL_MS = 5000;
const MAX_INTERVAL_MS = 60_000;
/** Another tab repeats its interval with each ping. */
const TAB_TIMEOUT_MS = 10_000;

export function validateContactInterval(intervalMs: number): number {
  if (
    intervalMs === 0 ||
    (Number.isInteger(intervalMs) && intervalMs >= MIN_INTERVAL_MS && intervalMs <= MAX_INTERVAL_MS)
  )
    return intervalMs;
  throw new LinealError(
    "invalid",
    `contactIntervalMs is ${intervalMs}, expected 0 or an integer from ${MIN_INTERVAL_MS} to ${MAX_INTERVAL_MS}`,
  );
}

/** The contact intervals of the tabs that share a connection. */
export class ContactIntervals {
  /** When each interval was last received from another tab. */
  readonly #receiveTimes = new Map<number, number>();

  constructor(public ownMs: number) {}

  recordOtherTab(now: number, intervalMs: number): void {
    this.#receiveTimes.set(intervalMs, now);
  }

  /** Returns the shortest. The default, 0, is shorter than every interval with batches. */
  findShortestMs(now: number): number {
    const getRank = (intervalMs: number) => intervalMs || MIN_BATCH_INTERVAL_MS - 0.5;
    let shortestMs = this.ownMs;
    for (const [intervalMs, receiveTime] of this.#receiveTimes) {
      if (now - receiveTime > TAB_TIMEOUT_MS) this.#receiveTimes.delete(intervalMs);
      else if (getRank(intervalMs) < getRank(shortestMs)) shortestMs = intervalMs;
    }
    return shortestMs;
  }
}
