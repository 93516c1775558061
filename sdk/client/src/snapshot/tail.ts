import type { RecordBatch } from "../eventlog/batch.js";
import { type Cursor, checkCursor, parseCursor } from "../eventlog/cursor.js";
import { measureRecords } from "../store/retained.js";
import type { Manifest, RemoteSnapshots } from "./remote.js";

/** About what an interruption loses, in bytes. */
const REQUEST_SIZE = 1 << 20;
/** Bounds a request relative to the events so far, because earlier ones may be much larger. */
const MAX_GROWTH = 16;

/** The latest events that a snapshot includes, which a device retains for offline reads. */
export class SnapshotTail {
  batches: readonly RecordBatch[] = [];
  #start: Cursor;
  #size = 0;

  constructor(readonly manifest: Manifest) {
    this.#start = parseCursor(manifest.cursor);
  }

  /** Extends batches backward to minSize bytes. After an error, another call continues. */
  async readBatches(remote: RemoteSnapshots, minSize: number, signal: AbortSignal): Promise<void> {
    while (this.#size < minSize && this.#start.seq > 0) {
      const eventCount = Math.floor(this.#estimateEventCount(Math.min(minSize - this.#size, REQUEST_SIZE))) + 1;
      const start = await remote.readCursor(Math.max(0, this.#start.seq - eventCount), signal);
      const earlier: RecordBatch[] = [];
      for await (const batch of remote.readBatches(start, this.#start.seq, signal)) earlier.push(batch);
      checkCursor(
        "the end of the events before a snapshot",
        earlier.at(-1)?.end ?? start,
        this.#start,
        "history_mismatch",
      );
      for (const { records } of earlier) this.#size += measureRecords(records);
      this.batches = earlier.concat(this.batches);
      this.#start = start;
    }
  }

  #estimateEventCount(size: number): number {
    const loadedCount = parseCursor(this.manifest.cursor).seq - this.#start.seq;
    if (loadedCount === 0) return size / this.manifest.event_size / MAX_GROWTH;
    // The extra eighth usually saves another request.
    return loadedCount * Math.min((1.125 * size) / this.#size, MAX_GROWTH);
  }
}
