import { MAX_TIMEOUT_MS, type Timer } from "../async.js";
import { measureClockStepMs, readClocks } from "../transport/freshness.js";

/** Tells when the passing of time has outdated a computed status. */
export class StatusExpiry {
  #computeTime = readClocks();
  #expiryTime = Infinity;
  #timer: Timer | undefined;
  #timerTime = Infinity;

  /** onExpired must call setExpiryTime. It may be called early. */
  constructor(readonly onExpired: () => void) {}

  /** Needs no timer, which runs late after a suspension. */
  get hasExpired(): boolean {
    const now = readClocks();
    return now.unix >= this.#expiryTime || measureClockStepMs(this.#computeTime, now) !== 0;
  }

  /** Follows each computation of the status. A time that moves later leaves the timer alone. */
  setExpiryTime(expiryTime: number): void {
    this.#computeTime = readClocks();
    this.#expiryTime = expiryTime;
    if (expiryTime >= this.#timerTime && expiryTime !== Infinity) return;
    clearTimeout(this.#timer);
    this.#timerTime = expiryTime;
    if (expiryTime === Infinity) return;
    const onTimeout = () => {
      this.#timerTime = Infinity;
      this.onExpired();
    };
    this.#timer = setTimeout(onTimeout, Math.min(expiryTime - this.#computeTime.unix, MAX_TIMEOUT_MS));
  }
}
