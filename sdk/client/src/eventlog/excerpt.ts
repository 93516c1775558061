import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import { wrapError } from "../errors.js";
import { type Frame, Update } from "../generated/lineal/v1/sync_pb.js";
import type { RecordBatch } from "./batch.js";
import { decodeText } from "./bytes.js";
import { advanceCursor, type Cursor, createCursor, getHash } from "./cursor.js";
import { Decompressor } from "./decompressor.js";
import { decodeRecords, type LogRecord } from "./record.js";
import type { Subscription } from "./subscription.js";

/** Verifies the excerpts of one connection, in order; see spec/topics.md. */
export class ExcerptReader {
  /** The end of the last excerpt, masked. */
  position: Cursor;
  isLive = false;
  readonly #decompressor = new Decompressor();
  /** The events of the excerpts with isPartial. */
  #partial: RecordBatch | undefined;

  constructor(
    readonly subscription: Subscription,
    start: Cursor,
  ) {
    this.position = start;
  }

  /** Returns the selected events that frame completes. The result is undefined while they may end inside an atomic commit. */
  readExcerpt(frame: Frame): RecordBatch | undefined {
    this.isLive = false;
    const start = this.position;
    try {
      const { excerpt, changes, headSeq, headHash } = Update.decode(this.#decompressor.decompressData(frame));
      if (!excerpt || changes.length > 1) throw new Error("it is no excerpt");
      const { startSeq, skipCounts, topicLists, deliveryHash } = excerpt;
      // A copy, because the events outlive the buffers of the connection.
      const bytes = new Uint8Array(changes[0]?.records ?? []);
      const positions = new BinaryWriter();
      for (const value of [startSeq, ...skipCounts, headSeq]) positions.uint64(value);
      const endHash = new DataView(new ArrayBuffer(8));
      endHash.setBigUint64(0, headHash);
      const parts = [bytes, topicLists, positions.finish(), new Uint8Array(endHash.buffer)];
      const hash = getHash(parts.reduce((cursor, part) => advanceCursor(cursor, part, 0), start));
      if (Number(startSeq) !== start.seq || hash !== deliveryHash) throw new Error("it does not continue the cursor");

      const [lists, end] = [new BinaryReader(topicLists), createCursor(headSeq, headHash)];
      let { seq } = start;
      const records = decodeRecords(bytes).map((record, index) => {
        seq += Number(skipCounts[index]) + 1;
        return record.withSeq(seq, topicLists.length > 0 ? readTopicList(lists) : undefined);
      });
      if (records.length !== skipCounts.length || seq > end.seq) throw new Error("its records do not match its header");
      if (!records.every((record) => this.subscription.selectsRecord(record)))
        throw new Error("it has an unselected event");

      const earlier = this.#partial;
      const batch = { start: earlier?.start ?? start, end, records: earlier?.records.concat(records) ?? records };
      [this.position, this.isLive, this.#partial] = [end, !excerpt.isCatchUp, excerpt.isPartial ? batch : undefined];
      return excerpt.isPartial ? undefined : batch;
    } catch (error) {
      throw wrapError("corrupt", `decode the excerpt after seq ${start.seq}`, error);
    }
  }
}

function readTopicList(reader: BinaryReader): LogRecord["topics"] | undefined {
  const topics: string[] = [];
  for (let count = reader.uint32(); count > 0; count--) topics.push(decodeText(reader.bytes()));
  return topics.length > 0 ? topics : undefined;
}
