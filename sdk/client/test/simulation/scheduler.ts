// Virtual time and seeded randomness. Microtasks run natively, in an order that depends only on the tasks.
import { setImmediate as drainMicrotasks } from "node:timers/promises";

interface Task {
  readonly time: number;
  readonly run: () => void;
}

export class Scheduler {
  time = 0;
  /** Sorted by descending time. */
  readonly #tasks: Task[] = [];
  #randomState: number;

  constructor(seed: number) {
    this.#randomState = seed;
  }

  /** Returns a number from 0 up to limit (mulberry32). */
  drawNumber(limit = 1): number {
    this.#randomState = (this.#randomState + 0x6d2b79f5) | 0;
    let bits = Math.imul(this.#randomState ^ (this.#randomState >>> 15), 1 | this.#randomState);
    bits ^= bits + Math.imul(bits ^ (bits >>> 7), 61 | bits);
    return (((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32) * limit;
  }

  drawInteger(limit: number): number {
    return Math.floor(this.drawNumber(limit));
  }

  drawElement<Element>(elements: readonly Element[]): Element | undefined {
    return elements[this.drawInteger(elements.length)];
  }

  /** Is usually a few milliseconds, and sometimes long enough for other work to overtake. */
  drawLatencyMs(): number {
    return this.drawNumber(this.drawNumber() < 0.05 ? 200 : 4);
  }

  scheduleTask(delayMs: number, run: () => void): void {
    const time = this.time + delayMs;
    this.#tasks.splice(this.#tasks.findLastIndex((task) => task.time > time) + 1, 0, { time, run });
  }

  /** Runs tasks for durationMs, or until isDone, whose last result it returns. */
  async runTasks(durationMs: number, isDone = () => false): Promise<boolean> {
    const endTime = this.time + durationMs;
    for (await drainMicrotasks(); !isDone(); await drainMicrotasks()) {
      if ((this.#tasks.at(-1)?.time ?? Infinity) > endTime) {
        this.time = endTime;
        return false;
      }
      const task = this.#tasks.pop() as Task;
      this.time = task.time;
      task.run();
    }
    return true;
  }
}

/** An event loop that can be suspended between two tasks, or killed. */
export class Process {
  state: "running" | "suspended" | "killed" = "running";
  readonly #heldTasks: (() => void)[] = [];

  constructor(readonly scheduler: Scheduler) {}

  scheduleTask(delayMs: number, run: () => void): void {
    this.scheduler.scheduleTask(delayMs, () => {
      if (this.state === "running") run();
      else this.#heldTasks.push(run);
    });
  }

  /** Returns the function that adds a task to a new source. Only the tasks of one source keep their order. */
  createTaskSource(): (run: () => void) => void {
    const queue: (() => void)[] = [];
    return (run) => {
      queue.push(run);
      this.scheduleTask(this.scheduler.drawLatencyMs(), () => queue.shift()?.());
    };
  }

  resume(): void {
    if (this.state !== "suspended") return;
    this.state = "running";
    for (const run of this.#heldTasks.splice(0)) this.scheduleTask(this.scheduler.drawLatencyMs(), run);
  }
}
