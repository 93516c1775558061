import type { TableLimit } from "./format.js";

/** Consumes a range of bytes, and throws a RangeError at its end. */
export class ByteReader {
  constructor(
    readonly bytes: Uint8Array,
    public offset = 0,
    readonly endOffset = bytes.length,
  ) {}

  get isAtEnd(): boolean {
    return this.offset >= this.endOffset;
  }

  /** Returns the offset of the skipped bytes. */
  skipBytes(size: number): number {
    const offset = this.offset;
    if (size < 0 || size > this.endOffset - offset) throw new RangeError(`a section ends at byte ${this.endOffset}`);
    this.offset += size;
    return offset;
  }

  readUvarint(): number {
    let value = this.bytes[this.skipBytes(1)] as number;
    if (value < 0x80) return value;
    value -= 0x80;
    for (let weight = 0x80; weight < 2 ** 56; weight *= 0x80) {
      const byte = this.bytes[this.skipBytes(1)] as number;
      value += (byte & 0x7f) * weight;
      if (byte < 0x80 && value < 2 ** 53) return value;
    }
    throw new RangeError(`the varint before byte ${this.offset} exceeds 53 bits`);
  }

  readVarint(): number {
    const value = this.readUvarint();
    return value % 2 === 0 ? value / 2 : -(value + 1) / 2;
  }

  /** Reads a size, an index or an argument. */
  readOperand(): number {
    const value = this.readUvarint();
    if (value >= 1 << 28) throw new RangeError(`the operand ${value} exceeds 28 bits`);
    return value | 0;
  }

  /** Reads a size and that many bytes. */
  readRange(): ByteReader {
    const offset = this.skipBytes(this.readOperand());
    return new ByteReader(this.bytes, offset, this.offset);
  }
}

/** Below this size, a loop is faster than creating a subarray. */
const MAX_LOOP_COPY_SIZE = 64;

/** A growing array of bytes. */
export class ByteWriter {
  bytes: Uint8Array;
  size = 0;

  constructor(capacity = 256) {
    this.bytes = new Uint8Array(capacity);
  }

  /** Returns the offset of the added bytes. It may replace this.bytes. */
  reserveBytes(size: number): number {
    const offset = this.size;
    this.size += size;
    if (this.size > this.bytes.length) {
      const previous = this.bytes;
      this.bytes = new Uint8Array(Math.max(this.size, 2 * previous.length));
      this.bytes.set(previous);
    }
    return offset;
  }

  writeByte(byte: number): void {
    const offset = this.reserveBytes(1);
    this.bytes[offset] = byte;
  }

  writeUvarint(value: number): void {
    let rest = value;
    for (; rest >= 0x80; rest = Math.floor(rest / 0x80)) this.writeByte((rest & 0x7f) | 0x80);
    this.writeByte(rest);
  }

  writeRange(source: Uint8Array, startOffset: number, endOffset: number): void {
    let offset = this.reserveBytes(endOffset - startOffset);
    const bytes = this.bytes;
    if (endOffset - startOffset > MAX_LOOP_COPY_SIZE) bytes.set(source.subarray(startOffset, endOffset), offset);
    else for (let index = startOffset; index < endOffset; index++) bytes[offset++] = source[index] as number;
  }

  /** Writes a string that has one character for each byte. */
  writeLatin1(text: string): void {
    const offset = this.reserveBytes(text.length);
    for (let index = 0; index < text.length; index++) this.bytes[offset + index] = text.charCodeAt(index);
  }
}

/** An append-only list of byte strings. */
export class ByteTable {
  readonly #data = new ByteWriter();
  /** The start of each entry, and the end of the last. */
  readonly #offsets = [0];

  constructor(readonly limit: TableLimit) {}

  get entryCount(): number {
    return this.#offsets.length - 1;
  }

  /** Returns the index of the new entry, or -1 if it would exceed the limit. */
  addEntry(source: Uint8Array, startOffset: number, endOffset: number): number {
    const size = this.#data.size + endOffset - startOffset;
    if (this.entryCount >= this.limit.entryCount || size > this.limit.size) return -1;
    this.#data.writeRange(source, startOffset, endOffset);
    return this.#offsets.push(size) - 2;
  }

  readEntry(index: number): ByteReader {
    return new ByteReader(this.#data.bytes, this.#getOffset(index), this.#offsets[index + 1]);
  }

  copyEntry(index: number, output: ByteWriter): void {
    output.writeRange(this.#data.bytes, this.#getOffset(index), this.#offsets[index + 1] as number);
  }

  #getOffset(index: number): number {
    if (index < 0 || index >= this.entryCount)
      throw new RangeError(`a table of ${this.entryCount} has no entry ${index}`);
    return this.#offsets[index] as number;
  }
}
