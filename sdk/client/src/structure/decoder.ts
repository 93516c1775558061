import { wrapError } from "../errors.js";
import { ByteReader, ByteTable, ByteWriter } from "./buffers.js";
import * as format from "./format.js";

const REGISTER_ROW_COUNT = 512;
const REGISTER_COLUMN_COUNT = 128;
const HYPHEN = 0x2d;
const POINT = 0x2e;
const ZERO = 0x30;
/** Has a bit for each byte of a UUID that follows a hyphen. */
const UUID_HYPHEN_MASK = 0b101_0101_0000;
const ALPHABET_CODES = format.ALPHABETS.map((alphabet) => Uint8Array.from(alphabet, (text) => text.charCodeAt(0)));
const EMPTY_READER = new ByteReader(new Uint8Array());

/** Decodes the structured messages of one stream, in order. It is unusable after an error. */
export class StructureDecoder {
  readonly #authors = new ByteTable(format.AUTHOR_LIMIT);
  readonly #fields = new ByteTable(format.FIELD_LIMIT);
  readonly #templates = new ByteTable(format.TEMPLATE_LIMIT);
  readonly #values = new ByteTable(format.VALUE_LIMIT);
  readonly #fieldRegisters = new Float64Array(format.FIELD_LIMIT.entryCount);
  readonly #authorRegisters = new Float64Array(REGISTER_ROW_COUNT * REGISTER_COLUMN_COUNT);
  #authorRow = 0;

  #text = EMPTY_READER;
  #numbers = EMPTY_READER;
  #binary = EMPTY_READER;
  #plain = new ByteWriter(0);
  #markOffset = 0;
  /** The current author's position in #plain. */
  #authorStartOffset = 0;
  #authorEndOffset = 0;

  constructor() {
    this.#fields.addEntry(EMPTY_READER.bytes, 0, 0);
  }

  /** Takes time and memory that are linear in message.length and plainSize, which the caller must bound. */
  decodeMessage(message: Uint8Array, plainSize: number): Uint8Array {
    this.#plain = new ByteWriter(plainSize);
    this.#authorStartOffset = this.#authorEndOffset = 0;
    try {
      this.#binary = new ByteReader(message);
      const templates = this.#binary.readRange();
      this.#text = this.#binary.readRange();
      this.#numbers = this.#binary.readRange();
      while (!this.#numbers.isAtEnd) this.#decodeItem(templates, plainSize);
      if (this.#plain.size < plainSize) throw new RangeError("the output is incomplete");
      if (!templates.isAtEnd || !this.#text.isAtEnd || !this.#binary.isAtEnd)
        throw new RangeError("a section has unused bytes");
      return this.#plain.bytes;
    } catch (error) {
      throw wrapError(
        "corrupt",
        `decode byte ${this.#plain.size} of a structured message with plain_size=${plainSize}`,
        error,
      );
    }
  }

  #decodeItem(templates: ByteReader, plainSize: number): void {
    const code = this.#numbers.readOperand();
    if (code === format.ITEM_FIELD) {
      const offset = this.#text.skipBytes(this.#numbers.readOperand());
      this.#fields.addEntry(this.#text.bytes, offset, this.#text.offset);
      return;
    }
    const isNew = code === format.ITEM_NEW_TEMPLATE;
    const template = isNew ? templates.readRange() : this.#templates.readEntry(code - format.ITEM_FIRST_TEMPLATE);
    if (isNew) this.#templates.addEntry(template.bytes, template.offset, template.endOffset);
    const plain = this.#plain;
    this.#markOffset = plain.size;
    while (!template.isAtEnd) {
      const startOffset = plain.size;
      const opcode = template.readOperand();
      const field = template.readOperand();
      if (field > 0) this.#fields.copyEntry(field, plain);
      this.#runInstruction(opcode, field, template.readOperand());
      // Each instruction must produce output, so plainSize bounds their number.
      if (plain.size === startOffset || plain.size > plainSize) {
        throw new RangeError(`opcode ${opcode} produced ${plain.size - startOffset} bytes`);
      }
    }
  }

  #runInstruction(opcode: number, field: number, argument: number): void {
    const plain = this.#plain;
    const register = this.#authorRow * REGISTER_COLUMN_COUNT + (field % REGISTER_COLUMN_COUNT);
    const previous = this.#authorRegisters[register] as number;
    if (opcode >= format.OP_NUMBER) {
      const number = this.#readNumber(opcode, this.#fieldRegisters[field] as number, previous);
      this.#fieldRegisters[field] = this.#authorRegisters[register] = number;
      this.#writeNumber(number, argument);
    } else if (opcode > format.OP_NEW_VALUE) {
      let index = argument;
      if (opcode === format.OP_AUTHOR_VALUE) index += previous;
      else if (opcode !== format.OP_CONSTANT) index = this.#values.entryCount - 1 - this.#numbers.readOperand();
      this.#values.copyEntry(index, plain);
      this.#authorRegisters[register] = index;
    } else if (opcode === format.OP_NEW_VALUE) {
      this.#authorRegisters[register] = this.#writeNewValue(argument);
    } else if (opcode === format.OP_LENGTH_PREFIX) {
      this.#insertLengthPrefix();
    } else if (opcode === format.OP_UVARINT) {
      plain.writeUvarint(argument);
      this.#markOffset = plain.size;
    } else if (opcode === format.OP_CURRENT_AUTHOR) {
      plain.writeRange(plain.bytes, this.#authorStartOffset, this.#authorEndOffset);
    } else if (opcode === format.OP_BYTES) {
      this.#copyText(this.#numbers.readOperand());
    } else {
      this.#writeAuthor(opcode === format.OP_KNOWN_AUTHOR);
    }
  }

  #copyText(size: number): void {
    const offset = this.#text.skipBytes(size);
    this.#plain.writeRange(this.#text.bytes, offset, offset + size);
  }

  #insertLengthPrefix(): void {
    const plain = this.#plain;
    const size = plain.size - this.#markOffset;
    const prefixSize = Math.ceil((32 - Math.clz32(size | 1)) / 7);
    const endOffset = plain.reserveBytes(prefixSize);
    plain.bytes.copyWithin(this.#markOffset + prefixSize, this.#markOffset, endOffset);
    plain.size = this.#markOffset;
    plain.writeUvarint(size);
    this.#markOffset = plain.size = endOffset + prefixSize;
  }

  #writeAuthor(isKnown: boolean): void {
    const plain = this.#plain;
    const startOffset = plain.size;
    const operand = this.#numbers.readOperand();
    if (isKnown) this.#authors.copyEntry(operand, plain);
    else this.#copyText(operand);
    const index = isKnown ? operand : this.#authors.addEntry(plain.bytes, startOffset, plain.size);
    const size = plain.size - startOffset;
    this.#authorRow = Math.max(index, 0) % REGISTER_ROW_COUNT;
    this.#insertLengthPrefix();
    this.#authorStartOffset = plain.size - size;
    this.#authorEndOffset = plain.size;
  }

  /** Returns the index of the value, or -1. */
  #writeNewValue(packing: number): number {
    const plain = this.#plain;
    const startOffset = plain.size;
    const alphabet = ALPHABET_CODES[packing];
    if (!alphabet) throw new RangeError(`packing ${packing} is unknown`);
    if (packing === format.PACKING_TEXT) {
      this.#copyText(this.#text.bytes.indexOf(0, this.#text.offset) - this.#text.offset);
      this.#text.skipBytes(1);
    } else if (packing < format.PACKING_LOWER_HEX) {
      this.#writeUuid(alphabet);
    } else {
      this.#writeSymbols(alphabet, format.getSymbolWidth(packing), this.#numbers.readOperand());
    }
    if (plain.size - startOffset > format.MAX_VALUE_SIZE) return -1;
    return this.#values.addEntry(plain.bytes, startOffset, plain.size);
  }

  #writeUuid(alphabet: Uint8Array): void {
    const sourceOffset = this.#binary.skipBytes(16);
    let offset = this.#plain.reserveBytes(36);
    const bytes = this.#plain.bytes;
    for (let index = 0; index < 16; index++) {
      const byte = this.#binary.bytes[sourceOffset + index] as number;
      if ((UUID_HYPHEN_MASK >> index) & 1) bytes[offset++] = HYPHEN;
      bytes[offset++] = alphabet[byte >> 4] as number;
      bytes[offset++] = alphabet[byte & 15] as number;
    }
  }

  #writeSymbols(alphabet: Uint8Array, width: number, symbolCount: number): void {
    let sourceOffset = this.#binary.skipBytes(Math.ceil((symbolCount * width) / 8));
    const offset = this.#plain.reserveBytes(symbolCount);
    for (let index = 0, bits = 0, bitCount = 0; index < symbolCount; index++) {
      if (bitCount < width) {
        bits = (bits << 8) | (this.#binary.bytes[sourceOffset++] as number);
        bitCount += 8;
      }
      bitCount -= width;
      this.#plain.bytes[offset + index] = alphabet[(bits >> bitCount) & (alphabet.length - 1)] as number;
    }
  }

  #readNumber(opcode: number, fieldRegister: number, authorRegister: number): number {
    if (opcode === format.OP_NUMBER) return this.#numbers.readVarint();
    if (opcode === format.OP_FIELD_DELTA) return fieldRegister + this.#numbers.readVarint();
    if (opcode === format.OP_AUTHOR_DELTA) return authorRegister + this.#numbers.readVarint();
    if (opcode === format.OP_AUTHOR_INCREMENT) return authorRegister + 1;
    throw new RangeError(`opcode ${opcode} is unknown`);
  }

  #writeNumber(number: number, argument: number): void {
    const plain = this.#plain;
    let magnitude = Math.abs(number);
    if (magnitude > format.MAX_NUMBER) throw new RangeError(`the number ${number} has more than 15 digits`);
    if (number < 0) plain.writeByte(HYPHEN);
    const startOffset = plain.size;
    if (argument >= format.FIRST_PATTERN_ARGUMENT) {
      this.#fields.copyEntry(argument - format.FIRST_PATTERN_ARGUMENT, plain);
    } else {
      let digitCount = 1;
      for (let bound = 10; bound <= magnitude || digitCount <= argument; bound *= 10) digitCount++;
      for (; digitCount > 0; digitCount--) {
        if (digitCount === argument) plain.writeByte(POINT);
        plain.writeByte(ZERO);
      }
    }
    for (let offset = plain.size - 1; offset >= startOffset && magnitude > 0; offset--) {
      if (plain.bytes[offset] !== ZERO) continue;
      const quotient = Math.floor(magnitude / 10);
      plain.bytes[offset] = ZERO + (magnitude - 10 * quotient);
      magnitude = quotient;
    }
  }
}
