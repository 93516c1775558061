import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { LinealError } from "../errors.js";
import type { Json, LogEvent } from "../types.js";
import { areBytesEqual, decodeText, encodeText, IS_INTERPRETED } from "./bytes.js";
import { areValuesEqual, parseJson } from "./json.js";
import type { Scope } from "./scope.js";

/** The content of a record. A tombstone has an empty type and empty dataJson. */
export type RecordFields = Pick<LogEvent, "clientId" | "id" | "type" | "conflictKeys" | "dataJson" | "topics">;

const NO_TOPICS: readonly string[] = Object.freeze([]);

/** Returns the bytes that topics add to an empty topic list. */
export function measureTopics(topics: readonly string[]): number {
  return topics.reduce((sum, topic) => {
    const size = /^[ -~]*$/.test(topic) ? topic.length : encodeText(topic).length;
    return sum + size + (size < 0x80 ? 1 : 2);
  }, 0);
}

/** An event with its canonical encoding. It is immutable, and parses its payload on first use. */
export class LogRecord {
  #event: LogEvent | undefined;
  #dataJson: string | undefined;
  /** The bytes of the record and of its topics. Every size limit counts both. */
  readonly size: number;

  constructor(
    readonly seq: number,
    readonly clientId: string,
    readonly id: string,
    readonly type: string,
    readonly conflictKeys: Scope,
    readonly bytes: Uint8Array,
    /** The size of the payload, which ends the record. */
    readonly dataSize: number,
    /** They are not in bytes, and a device without a subscription knows only those of its own events. */
    readonly topics = NO_TOPICS,
  ) {
    this.size = bytes.length + (topics.length > 0 ? measureTopics(topics) : 0);
  }

  get isTombstone(): boolean {
    return this.dataSize === 0;
  }

  get isDecoded(): boolean {
    return this.#event !== undefined;
  }

  /** Supplies the text of the payload, so that event need not decode it. */
  setDataJson(text: string): void {
    this.#dataJson = text;
  }

  /** The form that the app sees. A tombstone has none. */
  get event(): LogEvent {
    if (!this.#event) {
      const dataJson = this.#dataJson ?? decodeText(this.bytes, this.bytes.length - this.dataSize);
      this.#event = this.#createEvent(dataJson, parseJson(dataJson));
    }
    return this.#event;
  }

  /** The form that the reducer sees. It has no topics, because not every device receives them. */
  get reducerEvent(): LogEvent {
    const { event } = this;
    return event.topics ? this.#createEvent(event.dataJson, event.data, NO_TOPICS) : event;
  }

  /** Returns this record as event seq of the log. It freezes topics. */
  withSeq(seq: number, topics = this.topics): LogRecord {
    const { clientId, id, type, conflictKeys, bytes, dataSize } = this;
    if (topics !== this.topics) Object.freeze(topics);
    const record = new LogRecord(seq, clientId, id, type, conflictKeys, bytes, dataSize, topics);
    record.#dataJson = this.#dataJson;
    record.#event = this.#event && record.#createEvent(this.#event.dataJson, this.#event.data);
    return record;
  }

  /** Returns this event as clientId would have committed it. */
  withClientId(clientId: string): LogRecord {
    return clientId === this.clientId ? this : createRecord({ ...this.event, clientId }, this.seq);
  }

  #createEvent(dataJson: string, data: Json, topics = this.topics): LogEvent {
    const { seq, clientId, id, type, conflictKeys } = this;
    if (topics.length > 0) return Object.freeze({ seq, clientId, id, type, data, dataJson, conflictKeys, topics });
    return Object.freeze({ seq, clientId, id, type, data, dataJson, conflictKeys });
  }
}

/** Growing a new writer's buffer was half the cost of a commit. One that an exception interrupts is not reused. */
let spareWriter: BinaryWriter | undefined;

export function createRecord(fields: RecordFields, seq = 0): LogRecord {
  const writer = spareWriter ?? new BinaryWriter();
  spareWriter = undefined;
  writer.string(fields.clientId).string(fields.id).string(fields.type);
  writer.uint32(fields.conflictKeys ? fields.conflictKeys.length + 1 : 0);
  for (const key of fields.conflictKeys ?? []) writer.string(key);
  const bytes = writer.string(fields.dataJson).finish();
  spareWriter = writer;
  return decodeRecord(bytes, seq, fields.topics);
}

/** Compares the bytes and the topics. */
export function areRecordsEqual(first: LogRecord, second: LogRecord): boolean {
  return areBytesEqual(first.bytes, second.bytes) && areValuesEqual(first.topics, second.topics);
}

/** Decodes concatenated records. They are numbered from afterSeq + 1 if it is given, and else have seq 0. */
export function decodeRecords(bytes: Uint8Array, afterSeq?: number, isInterpreted = IS_INTERPRETED): LogRecord[] {
  const reader = new RecordReader(bytes, isInterpreted ? new RecordReader(bytes).decodeFields() : undefined);
  const records: LogRecord[] = [];
  while (reader.offset < reader.size) {
    records.push(reader.readRecord(afterSeq === undefined ? 0 : afterSeq + records.length + 1));
  }
  return records;
}

/** Decodes the first record of bytes. */
export function decodeRecord(bytes: Uint8Array, seq = 0, topics?: readonly string[]): LogRecord {
  const record = new RecordReader(bytes).readRecord(seq);
  return topics?.length ? record.withSeq(seq, [...topics]) : record;
}

class RecordReader {
  offset = 0;
  readonly size: number;
  #fieldIndex = 0;

  /** fields is the result of decodeFields. */
  constructor(
    readonly bytes: Uint8Array,
    readonly fields?: readonly string[] | undefined,
  ) {
    this.size = bytes.length;
  }

  /**
   * Returns the strings and payloads of all records, unless one has a NUL. It needs one call of TextDecoder, on a copy
   * with NULs in place of the lengths. V8 would keep all of that text for each result; Hermes copies them.
   */
  decodeFields(): string[] | undefined {
    const masked = this.bytes.slice();
    /** The start and the end of each field. */
    const offsets: number[] = [];
    let maskedOffset = 0;
    while (this.offset < this.size) {
      // The scope's tag follows three fields, and adds the keys and the payload.
      for (let index = 0, fieldCount = 4; index < fieldCount; index++) {
        if (index === 3) fieldCount += Math.max(this.#readLength() - 1, 0);
        const size = this.#readLength();
        while (maskedOffset < this.offset) masked[maskedOffset++] = 0;
        offsets.push(maskedOffset, maskedOffset + size);
        this.offset = maskedOffset += size;
      }
    }
    const text = decodeText(masked);
    const isAscii = text.length === this.size;
    const fields: string[] = [];
    // shift is the number of bytes so far that are not the first of a code unit.
    for (let index = 0, shift = 0; index < offsets.length; index += 2) {
      const startOffset = offsets[index] as number;
      const endOffset = offsets[index + 1] as number;
      const endIndex = isAscii ? endOffset : text.indexOf("\0", startOffset - shift);
      const field = text.slice(startOffset - shift, endIndex < 0 ? undefined : endIndex);
      if (field.length < endOffset - startOffset && this.bytes.subarray(startOffset, endOffset).includes(0)) return;
      shift += endOffset - startOffset - field.length;
      fields.push(field);
    }
    return fields;
  }

  readRecord(seq: number): LogRecord {
    const startOffset = this.offset;
    const clientId = this.#readString();
    const id = this.#readString();
    const type = this.#readString();
    const scopeTag = this.#readLength();
    const keys: string[] = [];
    while (keys.length < scopeTag - 1) keys.push(this.#readString());
    const dataSize = this.#readLength();
    this.offset += dataSize;
    const scope = scopeTag === 0 ? null : Object.freeze(keys);
    const record = new LogRecord(
      seq,
      clientId,
      id,
      type,
      scope,
      this.bytes.subarray(startOffset, this.offset),
      dataSize,
    );
    if (this.fields) record.setDataJson(this.fields[this.#fieldIndex++] as string);
    return record;
  }

  /** Reads a varint that is minimal and does not exceed the number of remaining bytes. */
  #readLength(): number {
    for (let length = 0, shift = 0; shift < 28; shift += 7) {
      const byte = this.bytes[this.offset++];
      if (byte === undefined || (byte === 0 && shift > 0)) break;
      length |= (byte & 0x7f) << shift;
      if (length > this.size - this.offset) break;
      if (byte < 0x80) return length;
    }
    throw new LinealError(
      "corrupt",
      `record has a malformed length before byte ${this.offset} of ${this.bytes.length}`,
    );
  }

  #readString(): string {
    const size = this.#readLength();
    const startOffset = this.offset;
    this.offset += size;
    return this.fields ? (this.fields[this.#fieldIndex++] as string) : decodeText(this.bytes, startOffset, this.offset);
  }
}
