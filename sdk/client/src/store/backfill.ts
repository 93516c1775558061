import { type Notifier, sleep, throwIfAborted, yieldToEventLoop } from "../async.js";
import { type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import type { Cursor } from "../eventlog/cursor.js";
import { getBackoffMs } from "../transport/redial.js";
import type { RemoteLog } from "../transport/remote-log.js";
import type { Replica } from "./replica.js";
import type { RetainedLog } from "./retained.js";

const BATCH_EVENT_COUNT = 2048;

export interface BackfillHost {
  /** Flushes the machine, and schedules a checkpoint if the replica has changed. */
  flush(): void;
  /** Queues the call of onConfirmed at once, and resolves when it has succeeded. */
  deliverBatch(batch: RecordBatch): Promise<void>;
}

/**
 * Feeds onConfirmed from the replica's callbackCursor, until that meets the view's cursor or signal aborts.
 * It downloads only while the view is live, so that a catch-up has the link to itself.
 */
export class Backfill {
  #isRunning = false;

  constructor(
    readonly replica: Replica,
    readonly remoteLog: RemoteLog,
    /** Announces each change of the status. */
    readonly notifier: Notifier,
    readonly signal: AbortSignal,
    readonly host: BackfillHost,
  ) {}

  startIfNeeded(): void {
    if (this.replica.callbackCursor && !this.#isRunning) void this.#run();
  }

  async #run(): Promise<void> {
    const { replica, notifier, signal } = this;
    const backlog = replica.retained.clone();
    replica.streamBacklogs.add(backlog);
    this.#isRunning = true;
    for (let failureCount = 0; replica.callbackCursor && !signal.aborted;) {
      try {
        while (!replica.machine.isLive && !replica.machine.held) await notifier.waitForChange(notifier.version, signal);
        for await (const batch of this.#readBatches(backlog, replica.callbackCursor)) {
          await this.#deliverBatch(batch);
          failureCount = 0;
          if (!replica.machine.isLive || backlog.containsEvent(batch.end.seq + 1)) break;
        }
      } catch {
        // The connection reports the errors that are permanent.
        await sleep(getBackoffMs(++failureCount), signal).catch(() => {});
      }
    }
    this.#isRunning = false;
    replica.streamBacklogs.delete(backlog);
  }

  #readBatches(backlog: RetainedLog, after: Cursor): Iterable<RecordBatch> | AsyncIterable<RecordBatch> {
    const { held, cursor } = this.replica.machine;
    if (held) {
      // Only the seq of these cursors is ever used.
      const records = held.listRecords(after.seq, cursor.seq, BATCH_EVENT_COUNT);
      const last = records[BATCH_EVENT_COUNT - 1];
      return [{ start: after, end: last ? { ...after, seq: last.seq } : cursor, records }];
    }
    backlog.discardThrough(after.seq);
    const batch = backlog.containsEvent(after.seq + 1) && backlog.select(after.seq, after.seq + BATCH_EVENT_COUNT);
    return batch
      ? [sliceBatch(batch, after)]
      : this.remoteLog.readBatches(after, this.replica.machine.cursor.seq, this.signal);
  }

  async #deliverBatch(batch: RecordBatch): Promise<void> {
    const { replica, host } = this;
    await yieldToEventLoop();
    throwIfAborted(this.signal);
    replica.markUnsaved();
    // Events that the machine has not yet reported would otherwise be delivered twice.
    host.flush();
    replica.callbackCursor = batch.end.seq < replica.machine.cursor.seq ? batch.end : undefined;
    await host.deliverBatch(batch);
  }
}
