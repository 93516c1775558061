// The literals section of a block: RFC 8878, sections 3.1.1.3.1 and 4.2.
import {
  checkFormat,
  findHighestBit,
  findStreamEnd,
  input,
  MAX_BLOCK_SIZE,
  PADDING_SIZE,
  readBits,
} from "./block-input.js";
import { getStateBitCount, readFseTable, readNextState } from "./fse.js";

const MAX_CODE_LENGTH = 11;
const MAX_WEIGHT_COUNT = 255;
const [RAW, RLE, COMPRESSED] = [0, 1, 2];

/** The literals of the block that is being decoded. */
export const literals = new Uint8Array(MAX_BLOCK_SIZE + PADDING_SIZE);

/** Maps the next MAX_CODE_LENGTH bits to a code length, in the low byte, and a symbol. */
type HuffmanTable = Uint16Array;

/** Keeps the Huffman table, which a later block of the frame may use again. */
export class LiteralsDecoder {
  #table: HuffmanTable | undefined;

  /** Decodes the section at offset into literals. */
  decodeSection(offset: number): { literalCount: number; endOffset: number } {
    const [type, sizeFormat] = [readBits(8 * offset, 2), readBits(8 * offset + 2, 2)];
    if (type === RAW || type === RLE) return copyLiterals(offset, type === RLE, sizeFormat);
    const bitCount = sizeFormat < 2 ? 10 : 6 + 4 * sizeFormat;
    const literalCount = readBits(8 * offset + 4, bitCount);
    checkFormat(literalCount <= MAX_BLOCK_SIZE, "literal count");
    let startOffset = offset + (4 + 2 * bitCount) / 8;
    const endOffset = startOffset + readBits(8 * offset + 4 + bitCount, bitCount);
    if (type === COMPRESSED) {
      const description = readWeights(startOffset);
      this.#table = buildHuffmanTable(description.weights);
      startOffset = description.endOffset;
    }
    checkFormat(this.#table !== undefined, "reference to a Huffman table");
    if (sizeFormat === 0)
      finishStream(this.#table, startOffset, findStreamEnd(startOffset, endOffset), 0, literalCount);
    else decodeFourStreams(this.#table, startOffset, endOffset, literalCount);
    return { literalCount, endOffset };
  }
}

function copyLiterals(offset: number, isRun: boolean, sizeFormat: number) {
  const headerSize = sizeFormat % 2 === 0 ? 1 : (sizeFormat + 3) / 2;
  const literalCount = headerSize === 1 ? readBits(8 * offset + 3, 5) : readBits(8 * offset + 4, 8 * headerSize - 4);
  checkFormat(literalCount <= MAX_BLOCK_SIZE, "literal count");
  const startOffset = offset + headerSize;
  if (isRun) literals.fill(input[startOffset] as number, 0, literalCount);
  else literals.set(input.subarray(startOffset, startOffset + literalCount));
  return { literalCount, endOffset: startOffset + (isRun ? 1 : literalCount) };
}

/** Returns the weights of all symbols but the last. */
function readWeights(offset: number): { weights: number[]; endOffset: number } {
  const header = input[offset] as number;
  if (header >= 128) {
    const weights = Array.from({ length: header - 127 }, (_, index) => readBits(8 * (offset + 1) + 4 * (index ^ 1), 4));
    return { weights, endOffset: offset + 1 + ((weights.length + 1) >> 1) };
  }
  const { table, endOffset: startOffset } = readFseTable(offset + 1, 6, MAX_WEIGHT_COUNT);
  const [endOffset, accuracyLog] = [offset + 1 + header, findHighestBit(table.length)];
  let position = findStreamEnd(startOffset, endOffset) - 2 * accuracyLog;
  // Two states take turns until one reads past the start of the stream.
  let [state, otherState] = [readBits(position + accuracyLog, accuracyLog), readBits(position, accuracyLog)];
  const weights: number[] = [];
  while (position >= 8 * startOffset && weights.length < MAX_WEIGHT_COUNT) {
    const entry = table[state] as number;
    weights.push(entry & 0xff);
    position -= getStateBitCount(entry);
    [state, otherState] = [otherState, readNextState(entry, position)];
  }
  checkFormat(weights.push((table[state] as number) & 0xff) <= MAX_WEIGHT_COUNT, "weight count");
  return { weights, endOffset };
}

function buildHuffmanTable(weights: number[]): HuffmanTable {
  const total = weights.reduce((sum, weight) => sum + Math.floor(2 ** (weight - 1)), 0);
  const maxLength = findHighestBit(total) + 1;
  checkFormat(total > 0 && total < 2 ** MAX_CODE_LENGTH, "sum of weights");
  // The last symbol completes the sum to a power of two.
  const rest = (1 << maxLength) - total;
  checkFormat((rest & (rest - 1)) === 0, "last weight");
  weights.push(findHighestBit(rest) + 1);
  const table = new Uint16Array(1 << MAX_CODE_LENGTH);
  for (let length = maxLength, index = 0; length > 0; length--) {
    const [weight, entryCount] = [maxLength + 1 - length, 1 << (MAX_CODE_LENGTH - length)];
    for (let symbol = weights.indexOf(weight); symbol >= 0; symbol = weights.indexOf(weight, symbol + 1)) {
      table.fill(length | (symbol << 8), index, index + entryCount);
      index += entryCount;
    }
  }
  return table;
}

/** Decodes the literals at index and index + 1 from one read, and returns the new position. */
function decodePair(table: HuffmanTable, position: number, index: number): number {
  const bits = readBits(position - 2 * MAX_CODE_LENGTH, 2 * MAX_CODE_LENGTH);
  const first = table[bits >> MAX_CODE_LENGTH] as number;
  const second = table[(bits >> (MAX_CODE_LENGTH - (first & 0xff))) & ((1 << MAX_CODE_LENGTH) - 1)] as number;
  literals[index] = first >> 8;
  literals[index + 1] = second >> 8;
  return position - ((first + second) & 0xff);
}

/** Decodes the literals from startIndex to endIndex, which must use up the stream that starts at startOffset. */
function finishStream(
  table: HuffmanTable,
  startOffset: number,
  position: number,
  startIndex: number,
  endIndex: number,
) {
  for (let index = startIndex; index < endIndex; index++) {
    const entry = table[readBits(position - MAX_CODE_LENGTH, MAX_CODE_LENGTH)] as number;
    literals[index] = entry >> 8;
    position -= entry & 0xff;
  }
  checkFormat(position === 8 * startOffset, "Huffman stream");
}

/** One loop lets the processor overlap the four dependency chains. */
function decodeFourStreams(table: HuffmanTable, offset: number, endOffset: number, literalCount: number): void {
  const start0 = offset + 6;
  const start1 = start0 + readBits(8 * offset, 16);
  const start2 = start1 + readBits(8 * offset + 16, 16);
  const start3 = start2 + readBits(8 * offset + 32, 16);
  let position0 = findStreamEnd(start0, start1);
  let position1 = findStreamEnd(start1, start2);
  let position2 = findStreamEnd(start2, start3);
  let position3 = findStreamEnd(start3, endOffset);
  const stride = (literalCount + 3) >> 2;
  let index = 0;
  for (; 3 * stride + index + 2 <= literalCount; index += 2) {
    position0 = decodePair(table, position0, index);
    position1 = decodePair(table, position1, stride + index);
    position2 = decodePair(table, position2, 2 * stride + index);
    position3 = decodePair(table, position3, 3 * stride + index);
  }
  finishStream(table, start0, position0, index, stride);
  finishStream(table, start1, position1, stride + index, 2 * stride);
  finishStream(table, start2, position2, 2 * stride + index, 3 * stride);
  finishStream(table, start3, position3, 3 * stride + index, literalCount);
}
