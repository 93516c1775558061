// A replay of SLOW_REPLAY_MS or more is followed by a pause without one. The pause ends
// after INPUT_IDLE_MS without input, or after as much time as the replay has taken.
const SLOW_REPLAY_MS = 100;
const INPUT_IDLE_MS = 10;

/**
 * Lets the messages that arrived during a slow replay precede the next one. With a replay for each
 * of them, the device would fall ever further behind, and answer only outdated offers.
 */
export class ReplayPause {
  #endTime = -Infinity;
  #maxEndTime = -Infinity;
  #input: readonly unknown[] = [];

  /** Returns the time before which no replay starts. input holds the values that a message changes. */
  getEndTime(now: number, input: readonly unknown[]): number {
    if (input.some((value, index) => value !== this.#input[index]))
      [this.#input, this.#endTime] = [input, Math.min(now + INPUT_IDLE_MS, this.#maxEndTime)];
    return this.#endTime;
  }

  recordReplay(startTime: number, endTime: number, input: readonly unknown[]): void {
    const durationMs = endTime - startTime;
    this.#maxEndTime = durationMs >= SLOW_REPLAY_MS ? endTime + durationMs : -Infinity;
    [this.#input, this.#endTime] = [input, Math.min(endTime + INPUT_IDLE_MS, this.#maxEndTime)];
  }
}
