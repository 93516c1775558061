// An answer to an offer waits behind an upload, and SLOW_LINK_SIZE bytes take 4 s at 0.5 Mbit/s.
const MIN_SIZE = 64 << 10;
const SLOW_LINK_SIZE = 256 << 10;
// A link may have more in flight if it has just resolved as much within PERIOD_MS.
const MAX_SIZE = 512 << 10;
const PERIOD_MS = 500;
// A chain that ends after STALL_MS without a resolution leaves a window of STALLED_SIZE.
// The cluster may lack bandwidth, and would lose its leader to the next upload of all backlogs.
const STALL_MS = 3000;
const STALLED_SIZE = 4 << 10;
const MAX_REPORTED_WAIT_MS = 60_000;

/** The number of bytes in flight at which a connection stops pushing. It grows with the resolved bytes. */
export class UploadWindow {
  /** The size above MIN_SIZE. It is negative after a stall. */
  #growth = 0;
  #periodSize = 0;
  #previousPeriodSize = 0;
  #periodStartTime = -Infinity;
  /** Since when events are in flight without a resolution, over all chains and connections. */
  #waitStartTime: number | undefined;
  #isStalled = false;

  recordResolution(size: number): void {
    this.#growth += size;
    this.#periodSize += size;
    this.recordOutcome();
  }

  recordOutcome(): void {
    this.#waitStartTime = undefined;
    this.#isStalled = false;
  }

  /** Returns Push.waitMs for a new chain. */
  getWaitMs(now: number): number {
    const waitMs = Math.floor(now - (this.#waitStartTime ?? now));
    return waitMs < STALL_MS ? 0 : Math.min(waitMs, MAX_REPORTED_WAIT_MS);
  }

  /** Notes that events are in flight at now. */
  recordWait(now: number): void {
    this.#waitStartTime ??= now;
    this.#isStalled = now - this.#waitStartTime >= STALL_MS;
  }

  restartAt(size: number): void {
    this.#growth = size - MIN_SIZE;
  }

  recordChainEnd(): void {
    if (this.#isStalled) this.#growth = STALLED_SIZE - MIN_SIZE;
  }

  /** Returns the window of the next connection, which keeps a reduction and the wait. */
  createSuccessor(): UploadWindow {
    const successor = new UploadWindow();
    successor.#growth = Math.min(this.#growth, 0);
    successor.#waitStartTime = this.#waitStartTime;
    return successor;
  }

  advancePeriod(now: number): void {
    const elapsedMs = Math.abs(now - this.#periodStartTime);
    if (elapsedMs < PERIOD_MS) return;
    this.#previousPeriodSize = elapsedMs < 2 * PERIOD_MS ? this.#periodSize : 0;
    this.#periodSize = 0;
    this.#periodStartTime = now;
  }

  get size(): number {
    const grownSize = Math.min(MIN_SIZE + this.#growth, SLOW_LINK_SIZE);
    return Math.min(Math.max(grownSize, this.#periodSize, this.#previousPeriodSize), MAX_SIZE);
  }
}
