import { encodeText } from "../eventlog/bytes.js";
import { advanceCursor, type Cursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { getFirstCursor, type Subscription } from "../eventlog/subscription.js";
import { findPartitionPoint } from "./search.js";

/** Bounds the records that the check of a stream's cursor hashes. */
const HASH_INTERVAL = 64;

/** The high half of the hash of a local cursor. Even a storage that has never had topics recognizes it. */
export const LOCAL_HASH_MARKER = 0x746f7063;

/** Continues the hash of cursor over each of values, as topics follow a record. */
export function hashValues(cursor: Cursor, values: readonly (string | number)[]): Cursor {
  return values.length > 0 ? advanceCursor(cursor, encodeText(`\0${values.join("\0")}`), 0) : cursor;
}

/** Returns the position after the next held event. Its hash covers the record, the topics and the seq. */
export function advanceLocalCursor(cursor: Cursor, { seq, bytes, topics }: LogRecord): Cursor {
  return { seq, high: LOCAL_HASH_MARKER, low: hashValues(advanceCursor(cursor, bytes, 0), [...topics, seq]).low };
}

/** All confirmed events that the active subscription selects, in log order. It only grows; a switch replaces it. */
export class HeldLog {
  /** The local cursor before each HASH_INTERVAL records, as far as it was needed. */
  readonly #cursors: Cursor[];
  #last: { count: number; cursor: Cursor };

  constructor(
    storeId: string,
    readonly subscription: Subscription,
    readonly records: LogRecord[] = [],
  ) {
    this.#last = { count: 0, cursor: { ...getFirstCursor(storeId, subscription), high: LOCAL_HASH_MARKER } };
    this.#cursors = [this.#last.cursor];
  }

  addRecords(records: readonly LogRecord[]): void {
    for (const record of records) this.records.push(record);
  }

  countUntil(seq: number): number {
    return findPartitionPoint(this.records, (record) => record.seq <= seq);
  }

  /** Returns at most maxCount of the events afterSeq + 1 to untilSeq. */
  listRecords(afterSeq: number, untilSeq: number, maxCount = Infinity): LogRecord[] {
    const startIndex = this.countUntil(afterSeq);
    return this.records.slice(startIndex, Math.min(this.countUntil(untilSeq), startIndex + maxCount));
  }

  /** Returns the cursor of a stream that has passed the events up to seq. It has the seq of the last of them. */
  getLocalCursor(seq: number): Cursor {
    const count = this.countUntil(seq);
    const index = Math.min(Math.floor(count / HASH_INTERVAL), this.#cursors.length - 1);
    const isLastCloser = index * HASH_INTERVAL <= this.#last.count && this.#last.count <= count;
    let { count: passedCount, cursor } = isLastCloser
      ? this.#last
      : { count: index * HASH_INTERVAL, cursor: this.#cursors[index] as Cursor };
    while (passedCount < count) {
      cursor = advanceLocalCursor(cursor, this.records[passedCount++] as LogRecord);
      if (passedCount % HASH_INTERVAL === 0) this.#cursors[passedCount / HASH_INTERVAL] = cursor;
    }
    if (count > this.#last.count) this.#last = { count, cursor };
    return cursor;
  }
}
