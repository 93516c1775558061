import { LinealError } from "../errors.js";
import type { LogRecord } from "../eventlog/record.js";
import { decodeOutcome, type SavedOutcome } from "../storage/saved-state.js";
import type { Resolution } from "../syncstate/pending.js";
import type { Outcome } from "../types.js";
import { toOutcome } from "./callbacks.js";

/** A resumed tab may read the storage before the messages that were queued for it. */
const RELAY_TIMEOUT_MS = 10_000;

interface Waiter {
  readonly record: LogRecord;
  readonly resolve: (result: Outcome | LinealError) => void;
  /** Whether the event has left the pending events without a stored outcome. */
  isOverdue?: boolean;
}

/**
 * The commits of this tab that wait for an outcome. The storage keeps only the latest outcomes, and none at a
 * full quota, so the owner also relays them in messages, which a browser queues for a suspended tab.
 */
export class Receipts {
  readonly #waiters = new Map<string, Waiter>();
  #overdueIds: string[] = [];

  has(id: string): boolean {
    return this.#waiters.has(id);
  }

  waitForOutcome(record: LogRecord): Promise<Outcome | LinealError> {
    return new Promise((resolve) => this.#waiters.set(record.id, { record, resolve }));
  }

  /** Without a resolution, the receipt waits for the relayed outcome. */
  resolveReceipt(id: string, resolution: Resolution | undefined): void {
    const waiter = this.#waiters.get(id);
    if (!waiter) return;
    if (resolution) this.#settleWaiter(id, toOutcome(resolution));
    else {
      waiter.isOverdue = true;
      if (this.#overdueIds.push(id) === 1) queueMicrotask(() => this.#scheduleTimeout());
    }
  }

  /** Returns false unless outcome has resolved an overdue receipt. */
  resolveOverdue(outcome: SavedOutcome): boolean {
    const waiter = this.#waiters.get(outcome.id);
    if (waiter?.isOverdue) this.resolveReceipt(outcome.id, decodeOutcome(outcome, waiter.record));
    return Boolean(waiter?.isOverdue);
  }

  rejectAll(reason: LinealError): void {
    for (const id of this.#waiters.keys()) this.#settleWaiter(id, reason);
  }

  #scheduleTimeout(): void {
    const ids = this.#overdueIds.splice(0);
    setTimeout(() => {
      for (const id of ids.filter((id) => this.has(id)))
        this.#settleWaiter(id, new LinealError("storage", `event "${id}" is resolved, but its outcome is lost`));
    }, RELAY_TIMEOUT_MS);
  }

  #settleWaiter(id: string, result: Outcome | LinealError): void {
    this.#waiters.get(id)?.resolve(result);
    this.#waiters.delete(id);
  }
}
