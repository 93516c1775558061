// An interpreter such as Hermes takes as long to copy four bytes in a loop as for one native copy of any field. So the
// tables, the message and the output share one array, within which copyWithin needs no subarray; see
// journal/react-native.md.
import { wrapError } from "../errors.js";
import { IS_INTERPRETED } from "../eventlog/bytes.js";
import { ByteReader } from "./buffers.js";
import * as format from "./format.js";

const REGISTER_ROW_COUNT = 512;
const REGISTER_COLUMN_COUNT = 128;
const [MINUS, HYPHEN, POINT, ZERO] = [0x2d, 0x2d, 0x2e, 0x30];
/** Has a bit for each pair of bytes of a UUID that follows a hyphen. */
const UUID_HYPHEN_MASK = 0b11_1100;
const ALPHABET_CODES = format.ALPHABETS.map((alphabet) => Array.from(alphabet, (text) => text.charCodeAt(0)));
/** The two hex digits of each byte, by packing. */
const HEX_PAIRS = ALPHABET_CODES.slice(0, format.PACKING_LOWER_HEX).map((codes) =>
  Array.from(
    { length: codes.length ** 2 },
    (_, byte) => ((codes[byte >> 4] as number) << 8) | (codes[byte & 15] as number),
  ),
);
const MAX_TABLE_SIZE = format.AUTHOR_LIMIT.size + format.FIELD_LIMIT.size + format.VALUE_LIMIT.size;
/** A decoder keeps no more memory than this beyond its tables between two messages. */
const MAX_SPARE_SIZE = 2 << 20;
const MAX_LOOP_COPY_SIZE = IS_INTERPRETED ? 1 : 24;
/** The output of one step of decodeInSteps. */
const STEP_SIZE = 32 << 10;
const EMPTY_READER = new ByteReader(new Uint8Array());

// Locals are faster than the members of a module in Metro's bundles.
const { OP_LENGTH_PREFIX, OP_UVARINT, OP_KNOWN_AUTHOR, OP_CURRENT_AUTHOR, OP_BYTES, OP_NEW_VALUE, OP_CONSTANT } =
  format;
const { OP_REFERENCE, OP_NUMBER, OP_FIELD_DELTA, OP_AUTHOR_DELTA, OP_AUTHOR_INCREMENT, MAX_NUMBER } = format;
const { FIRST_PATTERN_ARGUMENT } = format;

/** An append-only list of ranges of the decoder's memory. */
class Table {
  /** The start and the end of each entry. */
  readonly offsets: number[] = [];
  size = 0;

  constructor(readonly limit: format.TableLimit) {}
}

/** Decodes the structured messages of one stream, in order. It is unusable after an error. */
export class StructureDecoder {
  /** Holds the tables' bytes, room for new ones, the message and the output. Writes beyond its end have no effect. */
  #memory = new Uint8Array();
  #view = new DataView(this.#memory.buffer);
  #tableEndOffset = 0;
  readonly #authors = new Table(format.AUTHOR_LIMIT);
  readonly #fields = new Table(format.FIELD_LIMIT);
  readonly #values = new Table(format.VALUE_LIMIT);
  /** The opcode, field and argument of each instruction. */
  readonly #templates: number[][] = [];
  #templateSize = 0;
  readonly #fieldRegisters = new Float64Array(format.FIELD_LIMIT.entryCount);
  readonly #authorRegisters = new Float64Array(REGISTER_ROW_COUNT * REGISTER_COLUMN_COUNT);
  #authorRow = 0;

  #text = EMPTY_READER;
  #numbers = EMPTY_READER;
  #binary = EMPTY_READER;
  /** The current author's position in the output. */
  #authorStartOffset = 0;
  #authorEndOffset = 0;

  constructor() {
    this.#addEntry(this.#fields, 0, 0);
  }

  /** Takes time and memory that are linear in message.length and plainSize, which the caller must bound. */
  decodeMessage(message: Uint8Array, plainSize: number): Uint8Array {
    for (const steps = this.decodeInSteps(message, plainSize); ;) {
      const step = steps.next();
      if (step.done) return step.value;
    }
  }

  /** Is decodeMessage with a pause after each few milliseconds of an interpreter's work. */
  *decodeInSteps(message: Uint8Array, plainSize: number): Generator<void, Uint8Array> {
    const messageOffset = Math.min(this.#tableEndOffset + message.length + plainSize, MAX_TABLE_SIZE);
    const startOffset = messageOffset + message.length;
    const endOffset = startOffset + plainSize;
    if (this.#memory.length < endOffset) this.#resizeMemory(endOffset + (endOffset >> 2));
    this.#memory.set(message, messageOffset);
    this.#authorStartOffset = this.#authorEndOffset = 0;
    let offset = startOffset;
    try {
      this.#binary = new ByteReader(this.#memory, messageOffset, startOffset);
      const templates = this.#binary.readRange();
      this.#text = this.#binary.readRange();
      this.#numbers = this.#binary.readRange();
      for (; !this.#numbers.isAtEnd; yield) offset = this.#decodeItems(templates, offset, endOffset);
      if (offset < endOffset) throw new RangeError("the output is incomplete");
      if (!templates.isAtEnd || !this.#text.isAtEnd || !this.#binary.isAtEnd)
        throw new RangeError("a section has unused bytes");
    } catch (error) {
      const operation = `decode a structured message with plain_size=${plainSize} after byte ${offset - startOffset}`;
      throw wrapError("corrupt", operation, error);
    }
    const plain = this.#memory.slice(startOffset, endOffset);
    this.#text = this.#numbers = this.#binary = EMPTY_READER;
    if (this.#memory.length > MAX_TABLE_SIZE + MAX_SPARE_SIZE) this.#resizeMemory(this.#tableEndOffset);
    return plain;
  }

  #resizeMemory(size: number): void {
    const tables = this.#memory.subarray(0, this.#tableEndOffset);
    this.#memory = new Uint8Array(size);
    this.#memory.set(tables);
    this.#view = new DataView(this.#memory.buffer);
  }

  /** This and the other methods that write take the end of the output, and return the new one. */
  #decodeItems(templates: ByteReader, offset: number, endOffset: number): number {
    const numbers = this.#numbers;
    for (const stepEndOffset = offset + STEP_SIZE; offset < stepEndOffset && !numbers.isAtEnd;) {
      const code = numbers.readOperand();
      if (code === format.ITEM_FIELD) {
        const textOffset = this.#text.skipBytes(numbers.readOperand());
        this.#addEntry(this.#fields, textOffset, this.#text.offset);
        continue;
      }
      const template =
        code === format.ITEM_NEW_TEMPLATE
          ? this.#addTemplate(templates.readRange())
          : this.#templates[code - format.ITEM_FIRST_TEMPLATE];
      if (!template) throw new RangeError(`template ${code - format.ITEM_FIRST_TEMPLATE} is unknown`);
      offset = this.#runTemplate(template, offset, endOffset);
    }
    return offset;
  }

  #addTemplate(reader: ByteReader): number[] {
    const template: number[] = [];
    const size = this.#templateSize + reader.endOffset - reader.offset;
    while (!reader.isAtEnd) template.push(reader.readOperand(), reader.readOperand(), reader.readOperand());
    if (this.#templates.length < format.TEMPLATE_LIMIT.entryCount && size <= format.TEMPLATE_LIMIT.size) {
      this.#templates.push(template);
      this.#templateSize = size;
    }
    return template;
  }

  /** Returns the index of the new entry, or -1 if it would exceed the limit. */
  #addEntry(table: Table, startOffset: number, endOffset: number): number {
    const { offsets, limit } = table;
    const size = table.size + endOffset - startOffset;
    if (offsets.length >= 2 * limit.entryCount || size > limit.size) return -1;
    table.size = size;
    const offset = this.#tableEndOffset;
    this.#tableEndOffset = this.#copyRange(offset, startOffset, endOffset);
    return offsets.push(offset, this.#tableEndOffset) / 2 - 1;
  }

  #copyRange(offset: number, startOffset: number, endOffset: number): number {
    const memory = this.#memory;
    if (endOffset - startOffset > MAX_LOOP_COPY_SIZE) {
      memory.copyWithin(offset, startOffset, endOffset);
      return offset + endOffset - startOffset;
    }
    while (startOffset < endOffset) memory[offset++] = memory[startOffset++] as number;
    return offset;
  }

  #copyEntry(offset: number, offsets: readonly number[], index: number): number {
    if (index < 0 || 2 * index >= offsets.length)
      throw new RangeError(`a table of ${offsets.length / 2} has no entry ${index}`);
    return this.#copyRange(offset, offsets[2 * index] as number, offsets[2 * index + 1] as number);
  }

  #copyText(offset: number, size: number): number {
    const textOffset = this.#text.skipBytes(size);
    return this.#copyRange(offset, textOffset, textOffset + size);
  }

  #runTemplate(template: readonly number[], offset: number, endOffset: number): number {
    const numbers = this.#numbers;
    const fields = this.#fields.offsets;
    const values = this.#values.offsets;
    const authorRegisters = this.#authorRegisters;
    let rowIndex = this.#authorRow * REGISTER_COLUMN_COUNT;
    let markOffset = offset;
    for (let index = 0, length = template.length; index < length; index += 3) {
      const startOffset = offset;
      const opcode = template[index] as number;
      const field = template[index + 1] as number;
      const argument = template[index + 2] as number;
      const register = rowIndex + (field & (REGISTER_COLUMN_COUNT - 1));
      if (field > 0) offset = this.#copyEntry(offset, fields, field);
      if (opcode >= OP_NUMBER) {
        let number: number;
        if (opcode === OP_NUMBER) number = numbers.readVarint();
        else if (opcode === OP_FIELD_DELTA) number = (this.#fieldRegisters[field] as number) + numbers.readVarint();
        else if (opcode === OP_AUTHOR_DELTA) number = (authorRegisters[register] as number) + numbers.readVarint();
        else if (opcode === OP_AUTHOR_INCREMENT) number = (authorRegisters[register] as number) + 1;
        else throw new RangeError(`opcode ${opcode} is unknown`);
        this.#fieldRegisters[field] = authorRegisters[register] = number;
        offset = this.#writeNumber(offset, number, argument);
      } else if (opcode > OP_NEW_VALUE) {
        let valueIndex = argument;
        if (opcode === OP_REFERENCE) valueIndex = values.length / 2 - 1 - numbers.readOperand();
        else if (opcode !== OP_CONSTANT) valueIndex += authorRegisters[register] as number;
        offset = this.#copyEntry(offset, values, valueIndex);
        authorRegisters[register] = valueIndex;
      } else if (opcode === OP_NEW_VALUE) {
        const valueOffset = offset;
        offset = this.#writeNewValue(offset, argument);
        const isListed = offset - valueOffset <= format.MAX_VALUE_SIZE;
        authorRegisters[register] = isListed ? this.#addEntry(this.#values, valueOffset, offset) : -1;
      } else if (opcode === OP_LENGTH_PREFIX) {
        markOffset = offset = this.#insertLengthPrefix(offset, markOffset);
      } else if (opcode === OP_UVARINT) {
        markOffset = offset = this.#writeUvarint(offset, argument);
      } else if (opcode === OP_CURRENT_AUTHOR) {
        offset = this.#copyRange(offset, this.#authorStartOffset, this.#authorEndOffset);
      } else if (opcode === OP_BYTES) {
        offset = this.#copyText(offset, numbers.readOperand());
      } else {
        markOffset = offset = this.#writeAuthor(offset, markOffset, opcode === OP_KNOWN_AUTHOR);
        rowIndex = this.#authorRow * REGISTER_COLUMN_COUNT;
      }
      // Each instruction must produce output, so plainSize bounds their number.
      if (offset === startOffset || offset > endOffset)
        throw new RangeError(`opcode ${opcode} produced ${offset - startOffset} bytes`);
    }
    return offset;
  }

  #writeUvarint(offset: number, value: number): number {
    const memory = this.#memory;
    for (; value >= 0x80; value >>>= 7) memory[offset++] = value | 0x80;
    memory[offset] = value;
    return offset + 1;
  }

  #insertLengthPrefix(offset: number, markOffset: number): number {
    let prefixSize = 1;
    for (let rest = offset - markOffset; rest >= 0x80; rest >>>= 7) prefixSize++;
    this.#memory.copyWithin(markOffset + prefixSize, markOffset, offset);
    this.#writeUvarint(markOffset, offset - markOffset);
    return offset + prefixSize;
  }

  #writeAuthor(startOffset: number, markOffset: number, isKnown: boolean): number {
    const operand = this.#numbers.readOperand();
    const offset = isKnown
      ? this.#copyEntry(startOffset, this.#authors.offsets, operand)
      : this.#copyText(startOffset, operand);
    const index = isKnown ? operand : this.#addEntry(this.#authors, startOffset, offset);
    this.#authorRow = index < 0 ? 0 : index & (REGISTER_ROW_COUNT - 1);
    this.#authorEndOffset = this.#insertLengthPrefix(offset, markOffset);
    this.#authorStartOffset = this.#authorEndOffset - (offset - startOffset);
    return this.#authorEndOffset;
  }

  #writeNewValue(offset: number, packing: number): number {
    if (packing === format.PACKING_TEXT) {
      const text = this.#text;
      const endOffset = this.#copyText(offset, this.#memory.indexOf(0, text.offset) - text.offset);
      text.skipBytes(1);
      return endOffset;
    }
    if (packing < format.PACKING_LOWER_HEX) return this.#writeUuid(offset, HEX_PAIRS[packing] as number[]);
    const alphabet = ALPHABET_CODES[packing];
    if (!alphabet) throw new RangeError(`packing ${packing} is unknown`);
    return this.#writeSymbols(offset, alphabet, format.getSymbolWidth(packing), this.#numbers.readOperand());
  }

  /** A DataView throws a RangeError beyond the memory's end. */
  #writeUuid(offset: number, hexPairs: readonly number[]): number {
    const memory = this.#memory;
    const view = this.#view;
    let sourceOffset = this.#binary.skipBytes(16);
    for (let mask = UUID_HYPHEN_MASK | 0x100; mask > 1; mask >>= 1, offset += 4, sourceOffset += 2) {
      if (mask & 1) memory[offset++] = HYPHEN;
      const first = hexPairs[memory[sourceOffset] as number] as number;
      view.setInt32(offset, (first << 16) | (hexPairs[memory[sourceOffset + 1] as number] as number));
    }
    return offset;
  }

  #writeSymbols(offset: number, alphabet: readonly number[], width: number, symbolCount: number): number {
    const memory = this.#memory;
    const mask = alphabet.length - 1;
    let sourceOffset = this.#binary.skipBytes(Math.ceil((symbolCount * width) / 8));
    for (let endOffset = offset + symbolCount, bits = 0, bitCount = 0; offset < endOffset; offset++) {
      if (bitCount < width) {
        bits = (bits << 8) | (memory[sourceOffset++] as number);
        bitCount += 8;
      }
      bitCount -= width;
      memory[offset] = alphabet[(bits >> bitCount) & mask] as number;
    }
    return offset;
  }

  #writeNumber(startOffset: number, number: number, argument: number): number {
    const memory = this.#memory;
    let magnitude = number < 0 ? -number : number;
    if (magnitude > MAX_NUMBER) throw new RangeError(`the number ${number} has more than 15 digits`);
    if (number < 0) memory[startOffset++] = MINUS;
    if (argument >= FIRST_PATTERN_ARGUMENT) return this.#fillPattern(startOffset, magnitude, argument);
    let digitCount = 1;
    for (let bound = 10; bound <= magnitude || digitCount <= argument; bound *= 10) digitCount++;
    const endOffset = startOffset + digitCount + (argument > 0 ? 1 : 0);
    const pointOffset = argument > 0 ? endOffset - argument - 1 : -1;
    for (let offset = endOffset - 1; offset >= startOffset; offset--) {
      if (offset === pointOffset) memory[offset--] = POINT;
      const quotient = magnitude < 2 ** 31 ? (magnitude / 10) | 0 : Math.floor(magnitude / 10);
      memory[offset] = ZERO + (magnitude - 10 * quotient);
      magnitude = quotient;
    }
    return endOffset;
  }

  #fillPattern(startOffset: number, magnitude: number, argument: number): number {
    const memory = this.#memory;
    const endOffset = this.#copyEntry(startOffset, this.#fields.offsets, argument - FIRST_PATTERN_ARGUMENT);
    for (let offset = endOffset - 1; offset >= startOffset && magnitude > 0; offset--) {
      if (memory[offset] !== ZERO) continue;
      const quotient = Math.floor(magnitude / 10);
      memory[offset] = ZERO + (magnitude - 10 * quotient);
      magnitude = quotient;
    }
    return endOffset;
  }
}
