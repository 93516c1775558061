// An answer to an offer waits behind an upload, and SLOW_LINK_SIZE bytes take 4 s at 0.5 Mbit/s.
const MIN_SIZE = 64 << 10;
const SLOW_LINK_SIZE = 256 << 10;
// A link may have more in flight if it has just resolved as much within PERIOD_MS.
const MAX_SIZE = 512 << 10;
const PERIOD_MS = 500;

/** The number of unresolved bytes at which a connection stops pushing. It grows with the resolved bytes. */
export class UploadWindow {
  #resolvedSize = 0;
  #periodSize = 0;
  #previousPeriodSize = 0;
  #periodStartTime = -Infinity;

  recordResolution(size: number): void {
    this.#resolvedSize += size;
    this.#periodSize += size;
  }

  advancePeriod(now: number): void {
    const elapsedMs = Math.abs(now - this.#periodStartTime);
    if (elapsedMs < PERIOD_MS) return;
    this.#previousPeriodSize = elapsedMs < 2 * PERIOD_MS ? this.#periodSize : 0;
    this.#periodSize = 0;
    this.#periodStartTime = now;
  }

  get size(): number {
    const grownSize = Math.min(MIN_SIZE + this.#resolvedSize, SLOW_LINK_SIZE);
    return Math.min(Math.max(grownSize, this.#periodSize, this.#previousPeriodSize), MAX_SIZE);
  }
}
