import { LinealError } from "../errors.js";
import type { Block } from "../generated/lineal/v1/sync_pb.js";
import { advanceCursor, type Cursor, checkCursor, createCursor } from "./cursor.js";
import { Decompressor } from "./decompressor.js";
import { decodeRecords, type LogRecord } from "./record.js";

/** The confirmed events between two cursors. */
export interface RecordBatch {
  readonly start: Cursor;
  readonly end: Cursor;
  readonly records: readonly LogRecord[];
}

export function advanceOverRecords(cursor: Cursor, records: readonly LogRecord[]): Cursor {
  return records.reduce((position, record) => advanceCursor(position, record.bytes, 1), cursor);
}

/** Decodes the concatenated records that follow start. */
export function decodeBatch(start: Cursor, bytes: Uint8Array): RecordBatch {
  const records = decodeRecords(bytes, start.seq);
  return { start, end: advanceCursor(start, bytes, records.length), records };
}

/** Returns the verified events of block after cursor, which must lie within it. */
export function decodeBlock(
  block: Block,
  cursor: Cursor,
  bytes = new Decompressor().decompressData(block),
): RecordBatch {
  const batch = decodeBatch(createCursor(block.startSeq, block.startHash), bytes);
  checkCursor("the content of a block", batch.end, createCursor(block.endSeq, block.endHash), "corrupt");
  return sliceBatch(batch, cursor);
}

/** Returns the part of batch from cursor to untilSeq, and checks that cursor is in its history. */
export function sliceBatch(batch: RecordBatch, cursor: Cursor, untilSeq = batch.end.seq): RecordBatch {
  const { start, end, records } = batch;
  if (cursor.seq < start.seq || cursor.seq > end.seq) {
    throw new LinealError("corrupt", `seq ${cursor.seq} is outside the block from ${start.seq} to ${end.seq}`);
  }
  const skipCount = cursor.seq - start.seq;
  checkCursor("the cursor", cursor, advanceOverRecords(start, records.slice(0, skipCount)), "history_mismatch");
  const rest = records.slice(skipCount, untilSeq - start.seq);
  return { start: cursor, end: untilSeq < end.seq ? advanceOverRecords(cursor, rest) : end, records: rest };
}
