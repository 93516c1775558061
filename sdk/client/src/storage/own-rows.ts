// A row of the own log is an OwnRowHeader in JSON, a zero byte and concatenated records.
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import type { EventRange, OwnEvent } from "../syncstate/recovery.js";
import type { Batch, Row } from "./database.js";

/** IndexedDB needs a request for each row, and a file for each row of more than 64 KiB. */
const OWN_ROW_SIZE = 48 << 10;
/** Each checkpoint may add a small row. The log is rewritten when it has this many more rows than it needs. */
const MAX_EXCESS_ROW_COUNT = 1024;

/** A client's confirmed events in log order, and the count of those before them. */
export interface OwnEvents {
  readonly events: readonly OwnEvent[];
  readonly discarded: EventRange;
}

interface OwnRowHeader {
  readonly events: readonly (readonly [seq: number, size: number, groupId: string])[];
  readonly discarded: EventRange;
}

export function getLastSeq({ events, discarded }: OwnEvents): number {
  return events.at(-1)?.seq ?? discarded.lastSeq;
}

function splitEvents(events: readonly OwnEvent[]): OwnEvent[][] {
  const rows: OwnEvent[][] = [[]];
  let rowSize = 0;
  for (const event of events) {
    if (rowSize >= OWN_ROW_SIZE) {
      rows.push([]);
      rowSize = 0;
    }
    rows.at(-1)?.push(event);
    rowSize += event.bytes.length;
  }
  return rows;
}

function encodeRow({ events, discarded }: OwnEvents): Uint8Array {
  const header: OwnRowHeader = {
    events: events.map(({ seq, bytes, groupId = "" }) => [seq, bytes.length, groupId]),
    discarded,
  };
  return concatenateBytes([encodeText(`${JSON.stringify(header)}\0`), ...events.map(({ bytes }) => bytes)]);
}

function decodeRow(bytes: Uint8Array): OwnEvents {
  let offset = bytes.indexOf(0) + 1;
  const header: OwnRowHeader = JSON.parse(decodeText(bytes, 0, offset - 1));
  const events = header.events.map(([seq, size, groupId]) => {
    offset += size;
    return { seq, bytes: bytes.subarray(offset - size, offset), groupId: groupId || undefined };
  });
  if (offset !== bytes.length) throw new Error(`a row of the own log has ${bytes.length} bytes, expected ${offset}`);
  return { events, discarded: header.discarded };
}

/** Tracks the stored rows of the own log. */
export class OwnRows {
  lastKey = 0;
  /** The last seq of each row up to lastKey. */
  #lastSeqs: number[] = [];
  #discardedSeq = 0;

  /** Adds to batch what the storage lacks of own, whose events have size bytes. */
  addUpdate(batch: Batch, own: OwnEvents & { readonly size: number }): void {
    const { events, discarded, size } = own;
    const hasNewEvents = getLastSeq(own) > (this.#lastSeqs.at(-1) ?? 0);
    if (!hasNewEvents && discarded.lastSeq <= this.#discardedSeq) return;
    if (!hasNewEvents || this.#lastSeqs.length > size / OWN_ROW_SIZE + MAX_EXCESS_ROW_COUNT) this.#lastSeqs = [];
    const savedSeq = this.#lastSeqs.at(-1) ?? 0;
    this.#lastSeqs = this.#lastSeqs.filter((seq) => seq > discarded.lastSeq);
    batch.deleteThrough.own = this.lastKey - this.#lastSeqs.length;
    const unsaved = events.slice(events.findLastIndex(({ seq }) => seq <= savedSeq) + 1);
    batch.append.own = splitEvents(unsaved).map((part) => {
      const row = { events: part, discarded };
      this.#addRow(this.lastKey + 1, row);
      return encodeRow(row);
    });
  }

  decodeRows(rows: readonly Row[] = []): OwnEvents[] {
    return rows.map(({ key, value }) => {
      const row = decodeRow(value as Uint8Array);
      this.#addRow(key, row);
      return row;
    });
  }

  #addRow(key: number, row: OwnEvents): void {
    // After a gap or a repeated event, the owner has deleted the earlier rows.
    const isRewritten = (row.events[0]?.seq ?? Infinity) <= (this.#lastSeqs.at(-1) ?? 0);
    if (key !== this.lastKey + 1 || isRewritten) this.#lastSeqs = [];
    this.lastKey = key;
    this.#discardedSeq = row.discarded.lastSeq;
    this.#lastSeqs.push(getLastSeq(row));
  }
}
