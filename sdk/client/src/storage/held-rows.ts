// A row of the held log is a HeldRowHeader in JSON, a zero byte and concatenated records.
import { TimeSlicer } from "../async.js";
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { decodeRecords, type LogRecord } from "../eventlog/record.js";
import { Subscription, type SubscriptionFields } from "../eventlog/subscription.js";
import { HeldLog } from "../syncstate/held-log.js";
import type { Batch, Row } from "./database.js";

const HELD_ROW_SIZE = 256 << 10;
// Each checkpoint may add a small row. The log is rewritten once it has MAX_EXCESS_ROW_COUNT rows more than one for
// each MIN_MEAN_ROW_SIZE bytes, so that a rewrite costs each checkpoint since the last one at most that size.
const MAX_EXCESS_ROW_COUNT = 1024;
const MIN_MEAN_ROW_SIZE = 4 << 10;

export interface HeldRow {
  /** Starts a copy, which replaces the earlier rows. One without a subscription stands for the whole store. */
  readonly isCopy?: boolean | undefined;
  /** Without isCopy, it selects all earlier events too, and the following ones may precede those in the log. */
  readonly subscription?: SubscriptionFields | undefined;
  /** Identifies the history of a copy. The default is 0. */
  readonly recoveryCount?: number | undefined;
  readonly records: readonly LogRecord[];
}

interface HeldRowHeader extends Omit<HeldRow, "records"> {
  readonly events: readonly (readonly [seq: number, ...topics: string[]])[];
}

export function encodeHeldRow({ records, ...fields }: HeldRow): Uint8Array {
  const header: HeldRowHeader = { ...fields, events: records.map(({ seq, topics }) => [seq, ...topics]) };
  return concatenateBytes([encodeText(`${JSON.stringify(header)}\0`), ...records.map(({ bytes }) => bytes)]);
}

function decodeHeldRow(bytes: Uint8Array): HeldRow {
  const offset = bytes.indexOf(0) + 1;
  const { events, ...fields }: HeldRowHeader = JSON.parse(decodeText(bytes, 0, offset - 1));
  const records = decodeRecords(bytes.subarray(offset));
  if (records.length !== events.length)
    throw new Error(`a row of the held log has ${records.length} records, expected ${events.length}`);
  return {
    ...fields,
    records: events.map(([seq, ...topics], index) =>
      (records[index] as LogRecord).withSeq(seq, topics.length > 0 ? topics : undefined),
    ),
  };
}

/** Describes the rows since the start of the last copy. They have all selected events up to lastSeq. */
interface StoredState {
  readonly subscription?: Subscription | undefined;
  readonly recoveryCount?: number | undefined;
  readonly lastSeq: number;
  readonly rowCount: number;
  readonly recordCount: number;
  readonly size: number;
}

const EMPTY_STATE: StoredState = { lastSeq: 0, rowCount: 0, recordCount: 0, size: 0 };

/** Tracks the stored rows of the held log. */
export class HeldRows {
  lastKey = 0;
  #stored = EMPTY_STATE;

  clone(): HeldRows {
    const copy = new HeldRows();
    [copy.lastKey, copy.#stored] = [this.lastKey, this.#stored];
    return copy;
  }

  /** Returns the events up to seq that the storage lacks, unless it has others or too many rows. */
  #findAdditions(log: HeldLog | undefined, seq: number, recoveryCount: number): LogRecord[] | undefined {
    const { subscription, lastSeq, rowCount, recordCount, size } = this.#stored;
    if (!log || !subscription || recoveryCount !== (this.#stored.recoveryCount ?? 0)) return undefined;
    if (rowCount > MAX_EXCESS_ROW_COUNT + size / MIN_MEAN_ROW_SIZE) return undefined;
    if (log.subscription.topicKey === subscription.topicKey) return log.listRecords(lastSeq, seq);
    const records = log.listRecords(0, seq);
    const additions = records.filter((record) => record.seq > lastSeq || !subscription.selectsRecord(record));
    return records.length - additions.length === recordCount ? additions : undefined;
  }

  /** Makes batch store the events of log up to seq. log is undefined for the whole store. */
  async addUpdate(batch: Batch, log: HeldLog | undefined, seq: number, recoveryCount = 0): Promise<void> {
    if (!log && !this.#stored.subscription) return;
    const additions = this.#findAdditions(log, seq, recoveryCount);
    const isSwitch = log?.subscription.topicKey !== this.#stored.subscription?.topicKey;
    if (additions?.length === 0 && !isSwitch) return;
    const records = additions ?? log?.listRecords(0, seq) ?? [];
    const subscription = log?.subscription.fields;
    const firstFields = additions ? isSwitch && { subscription } : { isCopy: true, subscription, recoveryCount };
    const [rows, slicer] = [[] as Uint8Array[], new TimeSlicer()];
    for (let index = 0; index < records.length || rows.length === 0;) {
      const startIndex = index;
      for (let rowSize = 0; index < records.length && rowSize < HELD_ROW_SIZE; index++)
        rowSize += (records[index] as LogRecord).size;
      const row = { ...(rows.length === 0 && firstFields), records: records.slice(startIndex, index) };
      const value = encodeHeldRow(row);
      rows.push(value);
      this.#recordRow({ key: this.lastKey + 1, value }, row);
      if (slicer.isExpired) await slicer.yieldTask();
    }
    // Each update repeats the deletion, which a crash may have omitted.
    [batch.append.held, batch.deleteThrough.held] = [rows, this.lastKey - this.#stored.rowCount];
  }

  async decodeRows(rows: readonly Row[] = []): Promise<HeldRow[]> {
    const [decoded, slicer] = [[] as HeldRow[], new TimeSlicer()];
    for (const { key, value } of rows) {
      const row = decodeHeldRow(value as Uint8Array);
      if (!row.isCopy && key !== this.lastKey + 1)
        throw new Error(`the held log has key ${key}, expected ${this.lastKey + 1}`);
      this.#recordRow({ key, value }, row);
      decoded.push(row);
      if (slicer.isExpired) await slicer.yieldTask();
    }
    return decoded;
  }

  #recordRow({ key, value }: Row, { isCopy, subscription, recoveryCount, records }: HeldRow): void {
    const previous = isCopy ? { ...EMPTY_STATE, recoveryCount } : this.#stored;
    this.lastKey = key;
    this.#stored = {
      ...previous,
      ...(subscription && { subscription: new Subscription(subscription) }),
      lastSeq: Math.max(previous.lastSeq, records.at(-1)?.seq ?? 0),
      rowCount: previous.rowCount + 1,
      recordCount: previous.recordCount + records.length,
      size: previous.size + value.length,
    };
  }
}

/** Returns held, or the log that replaces it, with the events of rows. */
export function applyHeldRows(
  storeId: string,
  held: HeldLog | undefined,
  rows: readonly HeldRow[],
): HeldLog | undefined {
  const startIndex = Math.max(
    rows.findLastIndex(({ isCopy }) => isCopy),
    0,
  );
  const applied = rows.slice(startIndex);
  const records = applied.flatMap((row) => row.records);
  const switchRow = applied.findLast(({ isCopy, subscription }) => isCopy || subscription);
  if (!switchRow) {
    held?.addRecords(records);
    return held;
  }
  const earlier = applied[0]?.isCopy ? [] : (held?.records ?? []);
  const sorted = earlier.concat(records).sort((first, second) => first.seq - second.seq);
  return switchRow.subscription && new HeldLog(storeId, new Subscription(switchRow.subscription), sorted);
}
