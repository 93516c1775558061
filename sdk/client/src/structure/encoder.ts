// An encoder for snapshots and for uploads, which have one author and no zstd after them. It
// therefore keeps templates few, and uses fewer instructions than a node does. Strings here
// have one character for each byte.
import { ByteReader, ByteWriter } from "./buffers.js";
import * as format from "./format.js";

/** The values for packings 1 and up. The last two require a digit, to exclude words. */
const PACKING_PATTERNS = [
  /^[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12}$/,
  /^[\dA-F]{8}(?:-[\dA-F]{4}){3}-[\dA-F]{12}$/,
  /^[\da-f]+$/,
  /^[\dA-F]+$/,
  /^(?=\D*\d)[A-Za-z\d+/]+$/,
  /^(?=\D*\d)[\w-]+$/,
];
const MIN_PACKED_SIZE = 12;
/** Matches a string with its colon if it is a key, or a bare token. An escaped quote costs only size. */
const JSON_TOKEN = /"([^"]*)"?(:?)|[^",:[\]{}\s]+/g;
const DECIMAL = /^-?(?:0|[1-9]\d{0,14})(?:\.(\d{1,14}))?$/;
const TIMESTAMP = /^(\d\d)(\d\d-\d\d-\d\dT\d\d:\d\d:\d\d(?:\.\d{1,3})?Z)$/;
const PREFIXED_ID = /^(.{0,64}[./:_#])([1-9]\d{0,14}|[\da-f]{8}-[\da-f-]{27})$/;
const KEY_SEGMENT = /[/:]+|[^/:]+/g;
const LATIN1_CHUNK_SIZE = 8192;

function decodeLatin1({ bytes, offset, endOffset }: ByteReader): string {
  let text = "";
  for (let start = offset; start < endOffset; start += LATIN1_CHUNK_SIZE) {
    text += Reflect.apply(
      String.fromCharCode,
      null,
      bytes.subarray(start, Math.min(start + LATIN1_CHUNK_SIZE, endOffset)),
    );
  }
  return text;
}

/** Mirrors one of the decoder's tables. */
class IndexTable {
  readonly indexes = new Map<string, number>();
  entryCount = 0;
  #size = 0;

  constructor(readonly limit: format.TableLimit) {}

  addEntry(key: string, size = key.length): number | undefined {
    if (this.entryCount >= this.limit.entryCount || this.#size + size > this.limit.size) return undefined;
    this.#size += size;
    this.indexes.set(key, this.entryCount);
    return this.entryCount++;
  }
}

/** Encodes one structured message, from the initial state. */
export class StructureEncoder {
  readonly #authors = new IndexTable(format.AUTHOR_LIMIT);
  readonly #fields = new IndexTable(format.FIELD_LIMIT);
  readonly #templates = new IndexTable(format.TEMPLATE_LIMIT);
  readonly #values = new IndexTable(format.VALUE_LIMIT);
  readonly #fieldRegisters: number[] = [];
  #author = "";

  /** The definitions of fields precede all other items. */
  readonly #fieldText = new ByteWriter();
  readonly #fieldNumbers = new ByteWriter();
  readonly #newTemplates = new ByteWriter();
  readonly #text = new ByteWriter();
  readonly #numbers = new ByteWriter();
  readonly #binary = new ByteWriter();
  /** The instructions of the current item, and its operands, which follow the item's code. */
  readonly #template = new ByteWriter();
  readonly #operands = new ByteWriter();

  constructor() {
    this.#fields.addEntry(" ", 0);
  }

  addBytes(bytes: Uint8Array): void {
    if (bytes.length === 0) return;
    this.#encodeText(format.OP_BYTES, 0, decodeLatin1(new ByteReader(bytes)));
    this.#finishItem();
  }

  /** Adds exactly one record in its canonical encoding. */
  addRecord(record: Uint8Array): void {
    const reader = new ByteReader(record);
    const encodeName = (context: string) => {
      const name = decodeLatin1(reader.readRange());
      if (name) this.#encodeString(this.#findField("", context), name);
      this.#addInstruction(format.OP_LENGTH_PREFIX, 0);
    };
    this.#encodeAuthor(decodeLatin1(reader.readRange()));
    encodeName("id");
    encodeName("type");
    const scopeTag = reader.readOperand();
    this.#addInstruction(format.OP_UVARINT, 0, scopeTag);
    for (let index = 1; index < scopeTag; index++) encodeName("key");
    this.#encodeJson(decodeLatin1(reader.readRange()));
    this.#finishItem();
  }

  /** Adds the next entry of a view: a key and a value, each with its size. */
  addEntry(entries: ByteReader): void {
    for (const [index, segment] of (decodeLatin1(entries.readRange()).match(KEY_SEGMENT) ?? []).entries())
      this.#encodeString(this.#findField("", `key${index}`), segment);
    this.#addInstruction(format.OP_LENGTH_PREFIX, 0);
    this.#encodeJson(decodeLatin1(entries.readRange()));
    this.#finishItem();
  }

  finishMessage(): Uint8Array {
    const message = new ByteWriter();
    for (const parts of [[this.#newTemplates], [this.#fieldText, this.#text], [this.#fieldNumbers, this.#numbers]]) {
      message.writeUvarint(parts.reduce((size, part) => size + part.size, 0));
      for (const part of parts) message.writeRange(part.bytes, 0, part.size);
    }
    message.writeRange(this.#binary.bytes, 0, this.#binary.size);
    return message.bytes.subarray(0, message.size);
  }

  #addInstruction(opcode: number, field: number, argument = 0): void {
    this.#template.writeByte(opcode);
    this.#template.writeUvarint(field);
    this.#template.writeUvarint(argument);
  }

  #finishItem(): void {
    const template = decodeLatin1(new ByteReader(this.#template.bytes, 0, this.#template.size));
    const index = this.#templates.indexes.get(template);
    this.#numbers.writeUvarint(index === undefined ? format.ITEM_NEW_TEMPLATE : format.ITEM_FIRST_TEMPLATE + index);
    if (index === undefined) {
      this.#templates.addEntry(template);
      this.#newTemplates.writeUvarint(template.length);
      this.#newTemplates.writeLatin1(template);
    }
    this.#numbers.writeRange(this.#operands.bytes, 0, this.#operands.size);
    this.#template.size = this.#operands.size = 0;
  }

  /** Returns undefined if the table is full. context distinguishes fields with the same literal. */
  #defineField(literal: string, context = ""): number | undefined {
    const key = `${context} ${literal}`;
    if (this.#fields.indexes.has(key)) return this.#fields.indexes.get(key);
    const field = this.#fields.addEntry(key, literal.length);
    if (field !== undefined) {
      this.#fieldNumbers.writeByte(format.ITEM_FIELD);
      this.#fieldNumbers.writeUvarint(literal.length);
      this.#fieldText.writeLatin1(literal);
    }
    return field;
  }

  /** Returns the field for the next instruction, whose output must start with literal. */
  #findField(literal: string, context = ""): number {
    const field = this.#defineField(literal, context);
    if (field === undefined && literal) this.#encodeText(format.OP_BYTES, 0, literal);
    return field ?? 0;
  }

  #encodeText(opcode: number, field: number, text: string): void {
    this.#addInstruction(opcode, field);
    this.#operands.writeUvarint(text.length);
    this.#text.writeLatin1(text);
  }

  #encodeAuthor(author: string): void {
    this.#author = author;
    const index = this.#authors.indexes.get(author);
    if (index === undefined) {
      this.#authors.addEntry(author);
      this.#encodeText(format.OP_NEW_AUTHOR, 0, author);
    } else {
      this.#addInstruction(format.OP_KNOWN_AUTHOR, 0);
      this.#operands.writeUvarint(index);
    }
  }

  #encodeJson(data: string): void {
    let literalOffset = 0;
    for (const { 0: token, 1: content, 2: colon, index } of data.matchAll(JSON_TOKEN)) {
      // The padding of base64 joins the next literal.
      const value = content?.replace(/==?$/, "") ?? token;
      if (colon || !value) continue;
      const startOffset = content ? index + 1 : index;
      this.#encodeString(this.#findField(data.slice(literalOffset, startOffset)), value);
      literalOffset = startOffset + value.length;
    }
    this.#addInstruction(format.OP_LENGTH_PREFIX, this.#findField(data.slice(literalOffset)));
  }

  #encodeString(field: number, value: string): void {
    const [, prefix, suffix] = PREFIXED_ID.exec(value) ?? [];
    if (value === this.#author) {
      this.#addInstruction(format.OP_CURRENT_AUTHOR, field);
    } else if (!this.#tryEncodeDecimal(field, value) && !this.#tryEncodeTimestamp(field, value)) {
      this.#encodeValue(field, prefix ?? value);
      if (suffix) this.#encodeString(this.#findField("", `${field}`), suffix);
    }
  }

  #tryEncodeDecimal(field: number, value: string): boolean {
    const match = DECIMAL.exec(value);
    const number = match ? Number(value.replace(".", "")) : Infinity;
    if (Math.abs(number) > format.MAX_NUMBER || Object.is(number, -0)) return false;
    this.#encodeNumber(field, match?.[1]?.length ?? 0, number);
    return true;
  }

  #tryEncodeTimestamp(field: number, value: string): boolean {
    const [, century, rest] = TIMESTAMP.exec(value) ?? [];
    const pattern = rest && this.#defineField(century + rest.replace(/\d/g, "0"));
    if (!rest || !pattern) return false;
    this.#encodeNumber(field, format.FIRST_PATTERN_ARGUMENT + pattern, Number(rest.replace(/\D/g, "")));
    return true;
  }

  #encodeNumber(field: number, argument: number, number: number): void {
    const delta = number - (this.#fieldRegisters[field] ?? 0);
    this.#fieldRegisters[field] = number;
    this.#addInstruction(format.OP_FIELD_DELTA, field, argument);
    this.#operands.writeUvarint(delta < 0 ? -2 * delta - 1 : 2 * delta);
  }

  #encodeValue(field: number, value: string): void {
    const index = this.#values.indexes.get(value);
    if (index !== undefined) {
      this.#addInstruction(format.OP_REFERENCE, field);
      this.#operands.writeUvarint(this.#values.entryCount - 1 - index);
    } else if (value.includes("\0")) {
      this.#encodeText(format.OP_BYTES, field, value);
    } else {
      const packing =
        1 + PACKING_PATTERNS.findIndex((pattern) => value.length >= MIN_PACKED_SIZE && pattern.test(value));
      this.#addInstruction(format.OP_NEW_VALUE, field, packing);
      if (packing === format.PACKING_TEXT) this.#text.writeLatin1(`${value}\0`);
      else this.#packValue(value, packing);
      if (value.length <= format.MAX_VALUE_SIZE) this.#values.addEntry(value);
    }
  }

  #packValue(value: string, packing: number): void {
    const isUuid = packing < format.PACKING_LOWER_HEX;
    if (!isUuid) this.#operands.writeUvarint(value.length);
    const width = format.getSymbolWidth(packing);
    let bits = 0;
    let bitCount = 0;
    for (const character of isUuid ? value.replaceAll("-", "") : value) {
      bits = (bits << width) | (format.ALPHABETS[packing] as string).indexOf(character);
      bitCount += width;
      if (bitCount >= 8) {
        bitCount -= 8;
        this.#binary.writeByte(bits >> bitCount);
      }
    }
    if (bitCount > 0) this.#binary.writeByte(bits << (8 - bitCount));
  }
}
