import { raceSignal, sleep } from "../async.js";
import { getMessage, LinealError } from "../errors.js";
import { getBackoffMs } from "../transport/redial.js";

/** Sync pauses when this many bytes of events have arrived since the callbacks were last idle. */
const MAX_BACKLOG_SIZE = 4 << 20;

interface Call {
  readonly name: string;
  readonly callback: () => unknown;
}

/**
 * Runs onConfirmed and onOutcome one at a time, and repeats a call that throws or rejects.
 * A checkpoint may be taken only while the queue is idle.
 */
export class CallbackQueue {
  /** The failure of the current call. */
  error: LinealError | undefined;
  /** Stays false if signal aborts before the last call has succeeded. */
  isIdle = true;
  #calls: Call[] = [];
  #backlogSize = 0;
  #drained: Promise<void> = Promise.resolve();

  constructor(
    readonly signal: AbortSignal,
    /** Reports a new error, or that the queue has become idle after add returned. */
    readonly onChange: () => void,
  ) {}

  get isFull(): boolean {
    return this.#backlogSize >= MAX_BACKLOG_SIZE;
  }

  /** Queues a call for size bytes of events. If the queue is idle, the call starts at once. */
  add(name: string, size: number, callback: () => unknown): void {
    this.#calls.push({ name, callback });
    this.#backlogSize += size;
    if (this.isIdle) this.#drained = this.#runCalls();
  }

  waitUntilIdle(signal?: AbortSignal): Promise<void> {
    return raceSignal(this.#drained, signal);
  }

  async #runCalls(): Promise<void> {
    this.isIdle = false;
    let hasWaited = false;
    // The iterator also visits the calls that are added meanwhile.
    for (const { name, callback } of this.#calls) {
      for (let failureCount = 1; ; failureCount++) {
        if (this.signal.aborted) return;
        try {
          const result = callback() as Partial<PromiseLike<unknown>> | undefined;
          if (result?.then) {
            hasWaited = true;
            await (result as PromiseLike<unknown>);
          }
          this.#setError(undefined);
          break;
        } catch (cause) {
          hasWaited = true;
          this.#setError(new LinealError("callback", `${name} failed: ${getMessage(cause)}`, { cause }));
          await sleep(getBackoffMs(failureCount), this.signal).catch(() => {});
        }
      }
    }
    [this.#calls, this.#backlogSize, this.isIdle] = [[], 0, true];
    if (hasWaited && !this.signal.aborted) this.onChange();
  }

  #setError(error: LinealError | undefined): void {
    if (error === this.error || this.signal.aborted) return;
    this.error = error;
    this.onChange();
  }
}
