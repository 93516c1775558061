import { raceSignal } from "../async.js";

/** Runs up to limit tasks at a time, in FIFO order. */
export class Semaphore {
  /** The start function of each task. The first limit tasks are running. */
  readonly #queue: (() => void)[] = [];

  constructor(readonly limit: number) {}

  async runTask<Result>(signal: AbortSignal, task: () => Promise<Result>): Promise<Result> {
    let startTask = () => {};
    const started = new Promise<void>((resolve) => (startTask = resolve));
    if (this.#queue.push(startTask) <= this.limit) startTask();
    try {
      await raceSignal(started, signal);
      return await task();
    } finally {
      this.#queue.splice(this.#queue.indexOf(startTask), 1);
      this.#queue[this.limit - 1]?.();
    }
  }
}
