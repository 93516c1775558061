import type { RecordBatch } from "../eventlog/batch.js";
import { areCursorsEqual } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";

export const DEFAULT_RETAINED_SIZE = 1 << 20;

export function measureRecords(records: readonly LogRecord[]): number {
  return records.reduce((size, record) => size + record.size, 0);
}

/** Holds the latest consecutive batches of confirmed events. */
export class RetainedLog {
  #batches: RecordBatch[] = [];
  size = 0;

  /** Discards the oldest batches that are not needed to keep minSize bytes, or those that batch does not continue. */
  add(batch: RecordBatch, minSize = Infinity): void {
    if (!areCursorsEqual(this.end ?? batch.start, batch.start)) this.clear();
    this.#batches.push(batch);
    this.size += measureRecords(batch.records);
    while (this.#batches.length > 1) {
      const restSize = this.size - measureRecords((this.#batches[0] as RecordBatch).records);
      if (restSize < minSize) break;
      this.#batches.shift();
      this.size = restSize;
    }
  }

  /** Discards the batches that hold no event after seq. */
  discardThrough(seq: number): void {
    const count = this.#batches.findLastIndex((batch) => batch.end.seq <= seq) + 1;
    for (const batch of this.#batches.splice(0, count)) this.size -= measureRecords(batch.records);
  }

  clone(): RetainedLog {
    const copy = new RetainedLog();
    [copy.#batches, copy.size] = [this.#batches.slice(), this.size];
    return copy;
  }

  clear(): void {
    this.#batches = [];
    this.size = 0;
  }

  get end() {
    return this.#batches.at(-1)?.end;
  }

  /** The mean size of an event, or 0 for an empty log. */
  get meanSize(): number {
    return this.size / Math.max(1, (this.end?.seq ?? 0) - (this.#batches[0]?.start.seq ?? 0));
  }

  containsEvent(seq: number): boolean {
    return (this.#batches[0]?.start.seq ?? Infinity) < seq && seq <= (this.end?.seq ?? 0);
  }

  /** Returns the batches that hold any of the events afterSeq + 1 to untilSeq, joined into one. */
  select(afterSeq: number, untilSeq = Infinity): RecordBatch | undefined {
    const startIndex = this.#batches.findLastIndex((batch) => batch.end.seq <= afterSeq) + 1;
    const batches = this.#batches.slice(startIndex).filter((batch) => batch.start.seq < untilSeq);
    const [first, last] = [batches[0], batches.at(-1)];
    return first && last && { start: first.start, end: last.end, records: batches.flatMap((batch) => batch.records) };
  }
}
