// The sequences section of a block: RFC 8878, sections 3.1.1.3.2 to 3.1.1.5.
import { checkFormat, findHighestBit, findStreamEnd, input, readBits } from "./block-input.js";
import { buildFseTable, type FseTable, getStateBitCount, readFseTable, readNextState } from "./fse.js";
import { literals } from "./literals.js";

/** From this size, a call of the engine's copy is faster than a loop. */
const MIN_NATIVE_COPY_SIZE = 256;
const [PREDEFINED, RLE, COMPRESSED] = [0, 1, 2];

const literalsView = new DataView(literals.buffer);

/** Decoded bytes up to offset, and room up to endOffset. Copies may overwrite PADDING_SIZE more. */
export interface Output {
  readonly bytes: Uint8Array;
  offset: number;
  readonly endOffset: number;
}

function repeatValue(count: number, value: number): number[] {
  return new Array(count).fill(value);
}

/** Each code has its number of extra bits in the low byte, and its baseline above. */
function buildLengthCodes(minLength: number, bitCounts: number[]): Int32Array {
  let baseline = minLength;
  return Int32Array.from(bitCounts, (bitCount) => {
    const code = bitCount | (baseline << 8);
    baseline += 1 << bitCount;
    return code;
  });
}

const LONG_BIT_COUNTS = [7, 8, 9, 10, 11, 12, 13, 14, 15, 16];
const LITERAL_LENGTH_CODES = buildLengthCodes(
  0,
  repeatValue(16, 0).concat(1, 1, 1, 1, 2, 2, 3, 3, 4, 6, LONG_BIT_COUNTS),
);
const MATCH_LENGTH_CODES = buildLengthCodes(
  3,
  repeatValue(32, 0).concat(1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, LONG_BIT_COUNTS),
);

/** Literal lengths, offsets and match lengths, in the order of their tables. */
const ALPHABETS = [
  {
    maxSymbol: 35,
    maxAccuracyLog: 9,
    predefined: buildFseTable(
      [4, 3].concat(repeatValue(11, 2), 1, 1, 1, repeatValue(9, 2), 3, 2, repeatValue(5, 1), repeatValue(4, -1)),
      6,
    ),
  },
  {
    maxSymbol: 31,
    maxAccuracyLog: 8,
    predefined: buildFseTable(repeatValue(6, 1).concat(2, 2, 2, repeatValue(15, 1), repeatValue(5, -1)), 5),
  },
  {
    maxSymbol: 52,
    maxAccuracyLog: 9,
    predefined: buildFseTable([1, 4, 3].concat(repeatValue(6, 2), repeatValue(37, 1), repeatValue(7, -1)), 6),
  },
];

/** Keeps the tables and the recent offsets, which a later block of the frame may use again. */
export class SequencesDecoder {
  readonly #tables: FseTable[] = [];
  #recentOffsets: [number, number, number] = [1, 4, 8];

  /** Appends the block to output, from the section at offset and the literals. */
  decodeSection(offset: number, endOffset: number, literalCount: number, output: Output): void {
    const firstByte = input[offset++] as number;
    let sequenceCount = firstByte;
    if (firstByte === 255) sequenceCount = 0x7f00 + (input[offset++] as number) + ((input[offset++] as number) << 8);
    else if (firstByte >= 128) sequenceCount = ((firstByte - 128) << 8) + (input[offset++] as number);
    checkFormat(sequenceCount > 0 || offset === endOffset, "sequence count");
    const usedCount = sequenceCount && this.#runSequences(this.#readTables(offset), endOffset, sequenceCount, output);
    checkFormat(usedCount <= literalCount && output.offset + literalCount - usedCount <= output.endOffset, "size");
    output.bytes.set(literals.subarray(usedCount, literalCount), output.offset);
    output.offset += literalCount - usedCount;
  }

  /** Returns the offset after the tables. */
  #readTables(offset: number): number {
    const modes = input[offset++] as number;
    for (const [index, { maxSymbol, maxAccuracyLog, predefined }] of ALPHABETS.entries()) {
      const mode = (modes >> (6 - 2 * index)) & 3;
      let table = mode === PREDEFINED ? predefined : this.#tables[index];
      if (mode === RLE) table = Int32Array.of(input[offset++] as number);
      if (mode === COMPRESSED) ({ table, endOffset: offset } = readFseTable(offset, maxAccuracyLog, maxSymbol));
      checkFormat(table !== undefined && ((table[0] as number) & 0xff) <= maxSymbol, "sequence table");
      this.#tables[index] = table;
    }
    return offset;
  }

  /** Returns the number of literals that the sequences used. */
  #runSequences(startOffset: number, endOffset: number, sequenceCount: number, output: Output): number {
    const [literalTable, offsetTable, matchTable] = this.#tables as [FseTable, FseTable, FseTable];
    const { bytes, endOffset: outputEndOffset } = output;
    const view = new DataView(bytes.buffer);
    let [matchOffset, secondOffset, thirdOffset] = this.#recentOffsets;
    let position = findStreamEnd(startOffset, endOffset);
    let outputOffset = output.offset;
    let literalIndex = 0;
    position -= findHighestBit(literalTable.length);
    let literalEntry = readFirstEntry(literalTable, position);
    position -= findHighestBit(offsetTable.length);
    let offsetEntry = readFirstEntry(offsetTable, position);
    position -= findHighestBit(matchTable.length);
    let matchEntry = readFirstEntry(matchTable, position);
    for (let remainingCount = sequenceCount; ;) {
      const offsetCode = offsetEntry & 0xff;
      position -= offsetCode;
      const offsetValue = (1 << offsetCode) + readBits(position, offsetCode);
      const matchCode = MATCH_LENGTH_CODES[matchEntry & 0xff] as number;
      position -= matchCode & 0xff;
      const matchLength = (matchCode >> 8) + readBits(position, matchCode & 0xff);
      const literalCode = LITERAL_LENGTH_CODES[literalEntry & 0xff] as number;
      position -= literalCode & 0xff;
      const literalLength = (literalCode >> 8) + readBits(position, literalCode & 0xff);

      // The values 1 to 3 name recent offsets, shifted by one if there are no literals.
      const choice = offsetCode > 1 ? 0 : offsetValue + (literalLength === 0 ? 1 : 0);
      if (choice !== 1) {
        let next = offsetValue - 3;
        if (choice > 0) next = choice === 2 ? secondOffset : choice === 3 ? thirdOffset : matchOffset - 1;
        if (choice !== 2) thirdOffset = secondOffset;
        secondOffset = matchOffset;
        matchOffset = next;
      }

      const matchStart = outputOffset + literalLength;
      const matchEnd = matchStart + matchLength;
      checkFormat(matchOffset > 0 && matchOffset <= matchStart && matchEnd <= outputEndOffset, "sequence");
      if (literalLength < MIN_NATIVE_COPY_SIZE) copyWords(literalsView, literalIndex, view, outputOffset, matchStart);
      else bytes.set(literals.subarray(literalIndex, literalIndex + literalLength), outputOffset);
      if (matchOffset >= 4) copyWords(view, matchStart - matchOffset, view, matchStart, matchEnd);
      else
        for (let target = matchStart; target < matchEnd; target++)
          bytes[target] = bytes[target - matchOffset] as number;
      literalIndex += literalLength;
      outputOffset = matchEnd;
      if (--remainingCount === 0) break;

      position -= getStateBitCount(literalEntry);
      literalEntry = literalTable[readNextState(literalEntry, position)] as number;
      position -= getStateBitCount(matchEntry);
      matchEntry = matchTable[readNextState(matchEntry, position)] as number;
      position -= getStateBitCount(offsetEntry);
      offsetEntry = offsetTable[readNextState(offsetEntry, position)] as number;
    }
    checkFormat(position === 8 * startOffset, "sequence stream");
    this.#recentOffsets = [matchOffset, secondOffset, thirdOffset];
    output.offset = outputOffset;
    return literalIndex;
  }
}

function readFirstEntry(table: FseTable, position: number): number {
  return table[readBits(position, findHighestBit(table.length))] as number;
}

/** Copies up to 8 bytes too many, which is faster than to stop exactly. */
function copyWords(source: DataView, sourceOffset: number, target: DataView, offset: number, endOffset: number): void {
  do {
    target.setInt32(offset, source.getInt32(sourceOffset, true), true);
    target.setInt32(offset + 4, source.getInt32(sourceOffset + 4, true), true);
    sourceOffset += 8;
    offset += 8;
  } while (offset < endOffset);
}
