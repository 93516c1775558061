// A row of the own log is an OwnRowHeader in JSON, a zero byte and concatenated records.
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { type EventRange, mergeRanges, type OwnEvent } from "../syncstate/recovery.js";
import type { Batch, Row } from "./database.js";

/** Chromium keeps a row of more than 64 KiB in a file. Smaller ones take space long after their deletion or a failed write. */
const OWN_ROW_SIZE = 256 << 10;
/** Each checkpoint may add a small row. The log is rewritten when it has this many more rows than it needs. */
const MAX_EXCESS_ROW_COUNT = 1024;

/** A client's confirmed events in log order, and the count of those before them. */
export interface OwnEvents {
  readonly events: readonly OwnEvent[];
  readonly discarded: EventRange;
  /** Identifies the history that the events belong to. The default is 0. */
  readonly recoveryCount?: number | undefined;
  /** Counts all events before a row, because a full quota deletes rows without a write. Release 0.2.0 omits it. */
  readonly preceding?: EventRange | undefined;
  /** Whether a row without preceding follows rows that were deleted unread. It is not stored. */
  readonly followsGap?: boolean;
  /** Changes when events are added before the last, so that the rows must be rewritten. It is not stored. */
  readonly lastInsertion?: symbol | undefined;
}

interface OwnRowHeader extends Omit<OwnEvents, "events"> {
  readonly events: readonly (readonly [seq: number, size: number, groupId: string, ...topics: string[]])[];
}

export function getLastSeq({ events, discarded }: OwnEvents): number {
  return events.at(-1)?.seq ?? discarded.lastSeq;
}

/** Any row may become the first, so none starts inside an atomic commit. */
function splitEvents(events: readonly OwnEvent[]): OwnEvent[][] {
  const rows: OwnEvent[][] = [[]];
  let rowSize = 0;
  for (const event of events) {
    if (rowSize >= OWN_ROW_SIZE && !(event.groupId && event.groupId === rows.at(-1)?.at(-1)?.groupId)) {
      rows.push([]);
      rowSize = 0;
    }
    rows.at(-1)?.push(event);
    rowSize += event.bytes.length;
  }
  return rows;
}

function encodeRow({ events, discarded, preceding, recoveryCount }: OwnEvents): Uint8Array {
  const header: OwnRowHeader = {
    events: events.map(({ seq, bytes, groupId = "", topics = [] }) => [seq, bytes.length, groupId, ...topics]),
    discarded,
    preceding,
    recoveryCount,
  };
  return concatenateBytes([encodeText(`${JSON.stringify(header)}\0`), ...events.map(({ bytes }) => bytes)]);
}

function decodeRow(bytes: Uint8Array): OwnEvents {
  let offset = bytes.indexOf(0) + 1;
  const header: OwnRowHeader = JSON.parse(decodeText(bytes, 0, offset - 1));
  const events = header.events.map(([seq, size, groupId, ...topics]) => {
    offset += size;
    return {
      seq,
      bytes: bytes.subarray(offset - size, offset),
      groupId: groupId || undefined,
      ...(topics.length > 0 && { topics }),
    };
  });
  if (offset !== bytes.length) throw new Error(`a row of the own log has ${bytes.length} bytes, expected ${offset}`);
  return { ...header, events };
}

/** Tracks the stored rows of the own log. */
export class OwnRows {
  lastKey = 0;
  /** The rows from this key on have the field preceding. */
  #firstCountingKey = 1;
  /** The last seq of each row up to lastKey. */
  #lastSeqs: number[] = [];
  #discardedSeq = 0;
  #recoveryCount = 0;
  #lastInsertion: symbol | undefined;

  clone(): OwnRows {
    const copy = new OwnRows();
    [copy.lastKey, copy.#firstCountingKey] = [this.lastKey, this.#firstCountingKey];
    [copy.#lastSeqs, copy.#discardedSeq] = [this.#lastSeqs.slice(), this.#discardedSeq];
    [copy.#recoveryCount, copy.#lastInsertion] = [this.#recoveryCount, this.#lastInsertion];
    return copy;
  }

  /** Makes batch delete the rows up to seq, if a later row counts their events. Returns their last seq, or 0. */
  addDeletion(batch: Batch, seq: number): number {
    const keptCount = Math.max(this.#lastSeqs.filter((lastSeq) => lastSeq > seq).length, 1);
    const [key, deletedSeq] = [this.lastKey - keptCount, this.#lastSeqs.at(-keptCount - 1)];
    if (!deletedSeq || key + 1 < this.#firstCountingKey) return 0;
    batch.deleteThrough.own = key;
    [this.#lastSeqs, this.#discardedSeq] = [this.#lastSeqs.slice(-keptCount), Math.max(this.#discardedSeq, deletedSeq)];
    return deletedSeq;
  }

  /** Adds to batch what the storage lacks of own, whose events have size bytes. */
  addUpdate(batch: Batch, own: OwnEvents & { readonly size: number }): void {
    const { events, discarded, size, recoveryCount = 0, lastInsertion = this.#lastInsertion } = own;
    const canAppend = recoveryCount === this.#recoveryCount && lastInsertion === this.#lastInsertion;
    const hasNewEvents = canAppend && getLastSeq(own) > (this.#lastSeqs.at(-1) ?? 0);
    this.#lastInsertion = lastInsertion;
    if (canAppend && !hasNewEvents && discarded.lastSeq <= this.#discardedSeq) return;
    if (!hasNewEvents || this.#lastSeqs.length > size / OWN_ROW_SIZE + MAX_EXCESS_ROW_COUNT) this.#lastSeqs = [];
    const savedSeq = this.#lastSeqs.at(-1) ?? 0;
    this.#lastSeqs = this.#lastSeqs.filter((seq) => seq > discarded.lastSeq);
    batch.deleteThrough.own = this.lastKey - this.#lastSeqs.length;
    let index = events.findLastIndex(({ seq }) => seq <= savedSeq) + 1;
    batch.append.own = splitEvents(events.slice(index)).map((part) => {
      const kept = { firstSeq: events[0]?.seq ?? 0, lastSeq: events[index - 1]?.seq ?? 0, eventCount: index };
      const row = { events: part, discarded, recoveryCount, preceding: mergeRanges(discarded, kept) };
      index += part.length;
      this.#addRow(this.lastKey + 1, row);
      return encodeRow(row);
    });
  }

  decodeRows(rows: readonly Row[] = []): OwnEvents[] {
    return rows.map(({ key, value }) => {
      const row = decodeRow(value as Uint8Array);
      const followsGap = !row.preceding && key !== this.lastKey + 1;
      this.#addRow(key, row);
      return { ...row, followsGap };
    });
  }

  #addRow(key: number, row: OwnEvents): void {
    // After a gap, a repeated event or a recovery, the owner has deleted the earlier rows.
    const { recoveryCount = 0 } = row;
    const isRewritten = (row.events[0]?.seq ?? Infinity) <= (this.#lastSeqs.at(-1) ?? 0);
    if (key !== this.lastKey + 1 || isRewritten || recoveryCount !== this.#recoveryCount) this.#lastSeqs = [];
    [this.lastKey, this.#recoveryCount] = [key, recoveryCount];
    if (!row.preceding) this.#firstCountingKey = key + 1;
    this.#discardedSeq = row.discarded.lastSeq;
    this.#lastSeqs.push(getLastSeq(row));
  }
}
