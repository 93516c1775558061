import type { StoreOptions } from "../api.js";
import { Notifier, sleep } from "../async.js";
import { getMessage, LinealError } from "../errors.js";
import type { RecordBatch } from "../eventlog/batch.js";
import type { Resolution } from "../syncstate/pending.js";
import { getBackoffMs } from "../transport/redial.js";
import type { Outcome } from "../types.js";
import type { Replica } from "./replica.js";
import { measureRecords } from "./retained.js";

/** Sync pauses while this many bytes of events wait for their calls. */
const MAX_BACKLOG_SIZE = 4 << 20;
/** A call of this duration may cause another tab's takeover. */
const LONG_CALL_DURATION_MS = 2000;

type Call = { size: number } & (
  | { readonly name: "onConfirmed"; readonly batches: RecordBatch[] }
  | { readonly name: "onOutcome"; readonly resolution: Resolution }
);

export function toOutcome({ kind, record, isReplaced, reason }: Resolution): Outcome {
  return { kind, event: record.event, isReplaced, reason };
}

/**
 * Runs onConfirmed and onOutcome one at a time, and repeats a call that throws or rejects. It records each
 * completed call in the replica, so a checkpoint may be taken at any time.
 */
export class CallbackQueue {
  /** The failure of the current call. */
  error: LinealError | undefined;
  /** The result of the current call, until it has succeeded. */
  pendingResult: Promise<unknown> | undefined;
  /** Whether a completed call has taken LONG_CALL_DURATION_MS. */
  hasLongCall = false;
  /** The current call and the waiting ones. It stays as it is once signal has aborted. */
  readonly #calls: Call[] = [];
  #backlogSize = 0;
  readonly #completion = new Notifier();

  constructor(
    readonly options: Pick<StoreOptions, "onConfirmed" | "onOutcome">,
    readonly replica: Replica,
    readonly signal: AbortSignal,
    /** Reports a change of error, or a call that has completed after its add returned. */
    readonly onChange: () => void,
  ) {}

  get isIdle(): boolean {
    return this.#calls.length === 0;
  }

  get isFull(): boolean {
    return this.#backlogSize >= MAX_BACKLOG_SIZE;
  }

  /** Queues a call of onConfirmed. Batches that wait next to each other share one. */
  addBatch(batch: RecordBatch): void {
    const size = measureRecords(batch.records);
    const last = this.#calls.length > 1 ? this.#calls.at(-1) : undefined;
    this.replica.unreportedCursor ??= batch.start;
    if (last?.name === "onConfirmed") {
      last.batches.push(batch);
      last.size += size;
      this.#backlogSize += size;
    } else this.#addCall({ name: "onConfirmed", batches: [batch], size });
  }

  /** Queues a call of onOutcome for the replica's next unreported outcome. */
  addOutcome(resolution: Resolution): void {
    this.#addCall({ name: "onOutcome", resolution, size: resolution.record.bytes.length });
  }

  /** Checks condition after each completed call. */
  async waitUntil(condition: () => boolean, signal?: AbortSignal): Promise<void> {
    while (!condition()) await this.#completion.waitForChange(this.#completion.version, signal);
  }

  #addCall(call: Call): void {
    this.#backlogSize += call.size;
    if (this.#calls.push(call) === 1) void this.#runCalls();
  }

  #startCall(call: Call): unknown {
    const { onConfirmed, onOutcome } = this.options;
    if (call.name === "onOutcome") return onOutcome?.(toOutcome(call.resolution));
    const events = call.batches.flatMap(({ records }) => records.map((record) => record.event));
    return events.length > 0 ? onConfirmed?.(events) : undefined;
  }

  async #runCalls(): Promise<void> {
    let [hasWaited, failureCount] = [false, 0];
    for (let call = this.#calls[0]; call && !this.signal.aborted; call = this.#calls[0]) {
      const startTime = performance.now();
      try {
        const result = this.#startCall(call) as Partial<PromiseLike<unknown>> | undefined;
        if (result?.then) {
          hasWaited = true;
          this.pendingResult = Promise.resolve(result);
          await this.pendingResult;
          this.pendingResult = undefined;
        }
      } catch (cause) {
        hasWaited = true;
        this.error = new LinealError("callback", `${call.name} failed: ${getMessage(cause)}`, { cause });
        if (!this.signal.aborted) this.onChange();
        await sleep(getBackoffMs(++failureCount), this.signal).catch(() => {});
        continue;
      }
      this.hasLongCall ||= performance.now() - startTime >= LONG_CALL_DURATION_MS;
      if (this.signal.aborted) return;
      [this.error, failureCount] = [undefined, 0];
      // The call stays queued meanwhile, so that one which onChange adds starts no second loop.
      this.#recordCompletion(call);
      if (hasWaited) this.onChange();
      this.#calls.shift();
      this.#completion.notify();
    }
  }

  #recordCompletion(call: Call): void {
    this.#backlogSize -= call.size;
    if (call.name === "onOutcome") {
      this.replica.completeOutcomes(1);
      return;
    }
    const next = this.#calls.find((other) => other !== call && other.name === "onConfirmed");
    this.replica.unreportedCursor = next?.name === "onConfirmed" ? next.batches[0]?.start : undefined;
    this.replica.markUnsaved();
  }
}
