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
    const { bytes, endOffset } = this;
    let { offset } = this;
    for (let value = 0, weight = 1; offset < endOffset && weight < 2 ** 56; weight *= 0x80) {
      const byte = bytes[offset++] as number;
      value += (byte & 0x7f) * weight;
      if (byte >= 0x80) continue;
      if (value >= 2 ** 53) break;
      this.offset = offset;
      return value;
    }
    throw new RangeError(`the varint before byte ${offset} exceeds its section or 53 bits`);
  }

  readVarint(): number {
    const value = this.readUvarint();
    return (value & 1) === 0 ? value / 2 : -(value + 1) / 2;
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
