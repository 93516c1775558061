// Finite State Entropy tables: RFC 8878, section 4.1.
import { checkFormat, findHighestBit, readBits } from "./block-input.js";

/** Each state has its symbol in bits 0 to 7, its bit count in bits 8 to 15, and the baseline of the next state above. */
export type FseTable = Int32Array;

export function getStateBitCount(entry: number): number {
  return (entry >> 8) & 0xff;
}

/** Returns the state after entry, whose bits start at position. */
export function readNextState(entry: number, position: number): number {
  return (entry >> 16) + readBits(position, getStateBitCount(entry));
}

/** A probability of -1 means "less than 1". */
export function buildFseTable(probabilities: readonly number[], accuracyLog: number): FseTable {
  const stateCount = 1 << accuracyLog;
  const table = new Int32Array(stateCount);
  let spreadCount = stateCount;
  for (const [symbol, probability] of probabilities.entries()) if (probability < 0) table[--spreadCount] = symbol;
  let state = 0;
  for (const [symbol, probability] of probabilities.entries()) {
    for (let index = 0; index < probability; index++) {
      table[state] = symbol;
      do state = (state + (stateCount >> 1) + (stateCount >> 3) + 3) & (stateCount - 1);
      while (state >= spreadCount);
    }
  }
  const nextNumbers = probabilities.map(Math.abs);
  for (state = 0; state < stateCount; state++) {
    const symbol = table[state] as number;
    const number = (nextNumbers[symbol] as number)++;
    const bitCount = accuracyLog - findHighestBit(number);
    table[state] = symbol | (bitCount << 8) | (((number << bitCount) - stateCount) << 16);
  }
  return table;
}

/** Reads the table description at offset. */
export function readFseTable(offset: number, maxAccuracyLog: number, maxSymbol: number) {
  const accuracyLog = readBits(8 * offset, 4) + 5;
  checkFormat(accuracyLog <= maxAccuracyLog, "accuracy log");
  const probabilities: number[] = [];
  let position = 8 * offset + 4;
  for (let remaining = 1 << accuracyLog; remaining > 0;) {
    // The first shortCount values are one bit shorter.
    const bitCount = findHighestBit(remaining + 1);
    const shortCount = (2 << bitCount) - 2 - remaining;
    let value = readBits(position, bitCount);
    if (value >= shortCount && readBits(position + bitCount, 1) === 1) value += (1 << bitCount) - shortCount;
    position += value < shortCount ? bitCount : bitCount + 1;
    probabilities.push(value - 1);
    remaining -= Math.abs(value - 1);
    for (let zeroCount = 3; value === 1 && zeroCount === 3; position += 2) {
      zeroCount = readBits(position, 2);
      for (let index = 0; index < zeroCount; index++) probabilities.push(0);
    }
    checkFormat(probabilities.length <= maxSymbol + 1, "symbol count");
  }
  return { table: buildFseTable(probabilities, accuracyLog), endOffset: (position + 7) >> 3 };
}
