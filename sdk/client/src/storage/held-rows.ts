// A row of the held log is a HeldRowHeader in JSON, a zero byte and concatenated records.
import { TimeSlicer } from "../async.js";
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { decodeRecords, type LogRecord } from "../eventlog/record.js";
import type { SubscriptionFields } from "../eventlog/subscription.js";
import type { HeldLog } from "../syncstate/held-log.js";
import type { Batch, Row } from "./database.js";

const HELD_ROW_SIZE = 256 << 10;
// Each checkpoint may add a small row. The log is rewritten once it has MAX_EXCESS_ROW_COUNT rows more than one for
// each MIN_MEAN_ROW_SIZE bytes, so that a rewrite costs each checkpoint since the last one at most that size.
const MAX_EXCESS_ROW_COUNT = 1024;
const MIN_MEAN_ROW_SIZE = 4 << 10;

export interface HeldRow {
  /** Starts a copy, which replaces the earlier rows. Null is the whole store, which holds no events. */
  readonly subscription?: SubscriptionFields | null | undefined;
  readonly records: readonly LogRecord[];
}

interface HeldRowHeader extends Omit<HeldRow, "records"> {
  readonly events: readonly (readonly [seq: number, ...topics: string[]])[];
}

export function encodeHeldRow({ subscription, records }: HeldRow): Uint8Array {
  const header: HeldRowHeader = { subscription, events: records.map(({ seq, topics }) => [seq, ...topics]) };
  return concatenateBytes([encodeText(`${JSON.stringify(header)}\0`), ...records.map(({ bytes }) => bytes)]);
}

function decodeHeldRow(bytes: Uint8Array): HeldRow {
  const offset = bytes.indexOf(0) + 1;
  const { subscription, events }: HeldRowHeader = JSON.parse(decodeText(bytes, 0, offset - 1));
  const records = decodeRecords(bytes.subarray(offset));
  if (records.length !== events.length)
    throw new Error(`a row of the held log has ${records.length} records, expected ${events.length}`);
  return {
    subscription,
    records: events.map(([seq, ...topics], index) =>
      (records[index] as LogRecord).withSeq(seq, topics.length > 0 ? topics : undefined),
    ),
  };
}

/** What a checkpoint stores of the held events. */
export interface HeldUpdate {
  /** Is undefined for the whole store. */
  readonly log: HeldLog | undefined;
  /** Whether log does not continue the stored rows. */
  readonly isReplaced: boolean;
}

/** Tracks the stored rows of the held log. */
export class HeldRows {
  lastKey = 0;
  /** These describe the rows since the start of the last copy. */
  #counts = { rowCount: 0, recordCount: 0, size: 0 };

  clone(): HeldRows {
    const copy = new HeldRows();
    [copy.lastKey, copy.#counts] = [this.lastKey, this.#counts];
    return copy;
  }

  /** Adds to batch what the storage lacks of the events up to seq. */
  async addUpdate({ append, deleteThrough }: Batch, { log, isReplaced }: HeldUpdate, seq: number): Promise<void> {
    const { rowCount, recordCount, size } = this.#counts;
    const isCopy = isReplaced || rowCount > MAX_EXCESS_ROW_COUNT + size / MIN_MEAN_ROW_SIZE;
    const records = log?.records.slice(isCopy ? 0 : recordCount, log.countUntil(seq)) ?? [];
    if (!isCopy && records.length === 0) return;
    const [rows, slicer] = [[] as Uint8Array[], new TimeSlicer()];
    for (let index = 0; index < records.length || rows.length === 0;) {
      const startIndex = index;
      for (let rowSize = 0; index < records.length && rowSize < HELD_ROW_SIZE; index++)
        rowSize += (records[index] as LogRecord).size;
      const subscription = isCopy && rows.length === 0 ? (log?.subscription.fields ?? null) : undefined;
      const row = { subscription, records: records.slice(startIndex, index) };
      const value = encodeHeldRow(row);
      rows.push(value);
      this.#recordRow({ key: this.lastKey + 1, value }, row);
      if (slicer.isExpired) await slicer.yieldTask();
    }
    // Each update repeats the deletion, which a crash may have omitted.
    [append.held, deleteThrough.held] = [rows, this.lastKey - this.#counts.rowCount];
  }

  async decodeRows(rows: readonly Row[] = []): Promise<HeldRow[]> {
    const [decoded, slicer] = [[] as HeldRow[], new TimeSlicer()];
    for (const { key, value } of rows) {
      const row = decodeHeldRow(value as Uint8Array);
      if (row.subscription === undefined && key !== this.lastKey + 1)
        throw new Error(`the held log has key ${key}, expected ${this.lastKey + 1}`);
      this.#recordRow({ key, value }, row);
      decoded.push(row);
      if (slicer.isExpired) await slicer.yieldTask();
    }
    return decoded;
  }

  #recordRow({ key, value }: Row, { subscription, records }: HeldRow): void {
    const { rowCount = 0, recordCount = 0, size = 0 } = subscription === undefined ? this.#counts : {};
    this.lastKey = key;
    this.#counts = { rowCount: rowCount + 1, recordCount: recordCount + records.length, size: size + value.length };
  }
}
