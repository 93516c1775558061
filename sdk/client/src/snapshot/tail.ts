import { decodeBatch, type RecordBatch } from "../eventlog/batch.js";
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { type Cursor, checkCursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { PART_ID_LENGTH } from "../storage/download-rows.js";
import { measureRecords } from "../store/retained.js";
import type { Manifest, RemoteSnapshots } from "./remote.js";

/** A request aims at half a sealed block, and is abandoned beyond two. */
const REQUEST_SIZE = 128 << 10;
const MAX_REQUEST_SIZE = 512 << 10;
/** Bounds the event count of a request relative to the previous one. */
const MAX_GROWTH = 16;

function formatRowId(cursor: Cursor): string {
  return formatCursor(cursor).padEnd(PART_ID_LENGTH);
}

/** The latest events that a snapshot includes, which a device retains for offline reads. */
export class SnapshotTail {
  batches: readonly RecordBatch[] = [];
  #size = 0;

  /** The events of a request are stored like a part. Their end is its ID, and their start and records are its data. */
  constructor(
    readonly manifest: Manifest,
    readonly storedDataById: ReadonlyMap<string, Uint8Array> | undefined,
    readonly saveRow: (id: string, data: Uint8Array) => Promise<unknown>,
  ) {}

  get #start(): Cursor {
    return this.batches[0]?.start ?? parseCursor(this.manifest.cursor);
  }

  /**
   * Extends batches backward to minSize bytes. After an error, another call continues. A request for one
   * event gets its whole block; more are requested only after small blocks, as at the unsealed end of the log.
   */
  async readBatches(remote: RemoteSnapshots, minSize: number, signal: AbortSignal): Promise<void> {
    let [eventCount, maxEventCount] = [1, Infinity];
    while (this.#size < minSize && this.#start.seq > 0) {
      if (this.#restoreEvents()) continue;
      const endSeq = this.#start.seq;
      const size = await this.#prependEvents(remote, eventCount, signal);
      if (size) eventCount = 1 + (endSeq - this.#start.seq) * Math.min(Math.floor(REQUEST_SIZE / size), MAX_GROWTH);
      else maxEventCount = Math.ceil(eventCount / MAX_GROWTH);
      eventCount = Math.min(eventCount, maxEventCount);
    }
  }

  /** Reports whether a stored row had the preceding events. */
  #restoreEvents(): boolean {
    const data = this.storedDataById?.get(formatRowId(this.#start));
    if (!data) return false;
    try {
      const batch = decodeBatch(parseCursor(decodeText(data, 0, PART_ID_LENGTH).trim()), data.subarray(PART_ID_LENGTH));
      checkCursor("the end of the events before a snapshot", batch.end, this.#start, "corrupt");
      this.batches = [batch, ...this.batches];
      this.#size += measureRecords(batch.records);
      return batch.records.length > 0;
    } catch {
      // The server has the events of a damaged row.
      return false;
    }
  }

  /** Returns the added bytes. It adds none if the blocks before the last exceed MAX_REQUEST_SIZE. */
  async #prependEvents(remote: RemoteSnapshots, eventCount: number, signal: AbortSignal): Promise<number> {
    const end = this.#start;
    const earlier: RecordBatch[] = [];
    let size = 0;
    for await (const batch of remote.readBatches(Math.max(0, end.seq - eventCount), end.seq, signal)) {
      earlier.push(batch);
      size += measureRecords(batch.records);
      if (batch.end.seq >= end.seq)
        checkCursor("the end of the events before a snapshot", batch.end, end, "history_mismatch");
      else if (size > MAX_REQUEST_SIZE) return 0;
    }
    this.batches = earlier.concat(this.batches);
    this.#size += size;
    const records = earlier.flatMap((batch) => batch.records.map(({ bytes }) => bytes));
    await this.saveRow(formatRowId(end), concatenateBytes([encodeText(formatRowId(this.#start)), ...records]));
    return size;
  }
}
