import { LinealError } from "../errors.js";
import { advanceOverRecords, type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import { type Cursor, checkCursor, createCursor } from "../eventlog/cursor.js";
import { Decompressor } from "../eventlog/decompressor.js";
import type { ExcerptReader } from "../eventlog/excerpt.js";
import { decodeRecord, decodeRecords, type LogRecord } from "../eventlog/record.js";
import { type Change, ChangeKind, type Frame, Update } from "../generated/lineal/v1/sync_pb.js";

export interface QueueEntry {
  readonly ref: number;
  readonly record: LogRecord;
}

/** A connection's copy of the rebase queue. The app never sees it. */
export class TentativeQueue {
  /** Is 0 until a reset, and after an error or a block. */
  term = 0n;
  revision = 0n;
  entries: QueueEntry[] = [];
  /** The records that wait outside the queue, by staged ref. */
  readonly #staged = new Map<number, LogRecord>();
  /** The connection's blocks use it too. */
  readonly decompressor = new Decompressor();
  /** Whether the connection still repeats events that the previous one has delivered; see Machine.attach. */
  isOverlapping = false;
  /** The position that the entries follow. */
  #head: Cursor | undefined;
  /** Is set if the connection has a subscription. The queue then stays empty. */
  excerpts: ExcerptReader | undefined;

  /** Whether the connection delivers live updates. */
  get isInStep(): boolean {
    return (this.excerpts?.isLive ?? this.term !== 0n) && !this.isOverlapping;
  }

  invalidate(): void {
    if (this.excerpts) this.excerpts.isLive = false;
    this.term = this.revision = 0n;
    this.entries = [];
    this.#staged.clear();
  }

  /** Applies the update in frame and returns the verified events that it confirms after cursor. */
  applyFrame(frame: Frame, cursor: Cursor): RecordBatch {
    try {
      const update = Update.decode(this.decompressor.decompressData(frame));
      const head = createCursor(update.headSeq, update.headHash);
      if (update.resetTerm !== 0n) {
        if (!this.isOverlapping || head.seq > cursor.seq) checkCursor("a reset", head, cursor, "corrupt");
        this.#head = head;
        this.invalidate();
        this.term = update.resetTerm;
      }
      const start = this.#head;
      if (!start || this.term === 0n) throw new LinealError("corrupt", "an update precedes the first reset");
      const records: LogRecord[] = [];
      for (const change of update.changes) this.#applyChange(change, start.seq, records);
      checkCursor("the result of an update", advanceOverRecords(start, records), head, "corrupt");
      this.revision = update.revision;
      this.#head = head;
      if (!this.isOverlapping) return { start, end: head, records };
      if (head.seq < cursor.seq) return { start: cursor, end: cursor, records: [] };
      const batch = sliceBatch({ start, end: head, records }, cursor);
      this.isOverlapping = false;
      return batch;
    } catch (error) {
      this.invalidate();
      throw error;
    }
  }

  #applyChange(change: Change, afterSeq: number, confirmed: LogRecord[]): void {
    let ref = Number(change.ref);
    switch (change.kind) {
      case ChangeKind.CONFIRM_RECORDS:
        for (const record of decodeRecords(change.records, afterSeq + confirmed.length)) confirmed.push(record);
        return;
      case ChangeKind.ENQUEUE:
        for (const record of decodeRecords(change.records)) this.entries.push({ ref: ref++, record });
        return;
      case ChangeKind.REPLACE:
        this.entries[this.#findIndex(Number(change.replacedRef))] = { ref, record: decodeRecord(change.records) };
        return;
      case ChangeKind.CONFIRM_QUEUED:
      case ChangeKind.REMOVE:
        for (const endRef = ref + change.count; ref < endRef;) {
          const startIndex = this.#findIndex(ref);
          let endIndex = startIndex;
          for (; ref < endRef && this.entries[endIndex]?.ref === ref; ref++) endIndex++;
          for (const { record } of this.entries.splice(startIndex, endIndex - startIndex)) {
            if (change.kind === ChangeKind.CONFIRM_QUEUED && !record.isTombstone) {
              confirmed.push(record.withSeq(afterSeq + confirmed.length + 1));
            }
          }
        }
        return;
      case ChangeKind.STAGE:
        // A copy, because a staged record may outlive many frames and would keep its own in memory.
        for (const record of decodeRecords(change.records.slice())) this.#staged.set(ref++, record);
        return;
      case ChangeKind.ENQUEUE_STAGED:
        for (let offset = 0; offset < change.count; offset++) {
          this.entries.push({ ref: ref + offset, record: this.#takeStaged(Number(change.replacedRef) + offset) });
        }
        return;
      case ChangeKind.STAGE_QUEUED:
        for (let offset = 0; offset < change.count; offset++) {
          const [entry] = this.entries.splice(this.#findIndex(Number(change.replacedRef) + offset), 1);
          this.#staged.set(ref + offset, (entry as QueueEntry).record);
        }
        return;
      case ChangeKind.REMOVE_STAGED:
        for (let offset = 0; offset < change.count; offset++) this.#takeStaged(ref + offset);
        return;
      default:
        throw new LinealError("corrupt", `update has the unknown change kind ${change.kind}`);
    }
  }

  #takeStaged(ref: number): LogRecord {
    const record = this.#staged.get(ref);
    if (!record) throw new LinealError("corrupt", `ref ${ref} is not staged`);
    this.#staged.delete(ref);
    return record;
  }

  #findIndex(ref: number): number {
    const index = this.entries.findIndex((entry) => entry.ref === ref);
    if (index < 0) throw new LinealError("corrupt", `ref ${ref} is not queued`);
    return index;
  }
}
