import { throwIfAborted, yieldToEventLoop } from "../async.js";
import { advanceOverRecords, type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import { type Cursor, checkCursor } from "../eventlog/cursor.js";
import { StoredView, type ViewChanges } from "../syncstate/stored-view.js";
import type { RemoteLog } from "../transport/remote-log.js";
import type { Replica } from "./replica.js";

/** Bounds the time that a batch of retained events blocks the page. */
const RETAINED_BATCH_EVENT_COUNT = 1024;

/** The state from which a rebuild reads the log. */
export interface RebuildStart {
  readonly cursor: Cursor;
  readonly view: ViewChanges;
}

/**
 * Replaces an outdated view with the current reducer's view at the same cursor. The device does not
 * connect until then, so it pushes nothing, and its callbacks and streams see no event twice. It also
 * builds the view of the whole store for a device that leaves its subscription.
 */
export class Rebuilder {
  /** Whether events are arriving, from a node or from the retained ones. */
  isReading = false;

  constructor(
    readonly replica: Replica,
    readonly remoteLog: RemoteLog,
    readonly start: RebuildStart,
  ) {}

  /** Returns the view before the first event, from where a rebuild would take it. */
  createInitialView(): StoredView {
    return createView(this.start.cursor.seq === 0 ? this.start.view : (this.replica.config.initialView ?? []));
  }

  get isNeeded(): boolean {
    const { machine, isViewOutdated } = this.replica;
    // A switch to topics rebuilds the view too.
    return machine.held ? !machine.topics && !isViewOutdated : isViewOutdated && !machine.topics?.change;
  }

  /** Whether the device retains all events that the rebuild lacks. */
  get canRunOffline(): boolean {
    const { rebuild, machine, retained } = this.replica;
    const { seq } = (rebuild ?? this.start).cursor;
    return this.isNeeded && (seq === machine.cursor.seq || retained.containsEvent(seq + 1));
  }

  /** Calls onProgress after each change of the replica. After an error, the next call resumes. */
  async run(signal: AbortSignal, onProgress: () => void): Promise<void> {
    const { replica, start } = this;
    const target = replica.machine.cursor;
    const rebuild = replica.rebuild ?? replica.startRebuild(start.cursor, createView(start.view));
    const batches = this.canRunOffline
      ? this.#readRetained(rebuild.cursor)
      : this.#download(rebuild.cursor, target, signal);
    try {
      for await (const batch of batches) {
        throwIfAborted(signal);
        this.isReading = true;
        rebuild.applyBatch(batch);
        replica.markUnsaved();
        onProgress();
      }
    } finally {
      this.isReading = false;
    }
    throwIfAborted(signal);
    const { held } = replica.machine;
    const end = held?.subscription.rebindCursor(rebuild.cursor, undefined) ?? rebuild.cursor;
    checkCursor("the device's cursor", target, end, "history_mismatch");
    if (held) replica.switchSubscription(rebuild.cursor, rebuild.view, undefined);
    else replica.replaceView(rebuild.view);
    onProgress();
  }

  async *#readRetained(start: Cursor): AsyncGenerator<RecordBatch> {
    const retained = this.replica.retained.select(start.seq);
    const remaining = retained ? sliceBatch(retained, start).records : [];
    for (let index = 0; index < remaining.length; index += RETAINED_BATCH_EVENT_COUNT) {
      const records = remaining.slice(index, index + RETAINED_BATCH_EVENT_COUNT);
      const end = advanceOverRecords(start, records);
      await yieldToEventLoop();
      yield { start, end, records };
      start = end;
    }
  }

  async *#download(start: Cursor, target: Cursor, signal: AbortSignal): AsyncGenerator<RecordBatch> {
    // This reports another history before the download instead of after it.
    if (!this.replica.machine.held) await this.remoteLog.verifyCursor(target, signal);
    yield* this.remoteLog.readBatches(start, target.seq, signal);
  }
}

function createView(entries: ViewChanges): StoredView {
  const view = new StoredView();
  view.applyChanges(entries);
  return view;
}
