// CRC-32C and CRC-32 (IEEE) of the same bytes. One loop lets the processor overlap the two dependency chains.
import { IS_INTERPRETED } from "./bytes.js";

export interface Crcs {
  /** CRC-32C */
  readonly high: number;
  /** CRC-32 (IEEE) */
  readonly low: number;
}

/** An interpreter uses the wide tables from this size on, and builds them the first time. */
const MIN_WIDE_SIZE = 64;

/** Returns 8 tables of 256 entries. Table n is for a byte that n more bytes follow. */
function buildTables(polynomial: number): Int32Array {
  const tables = new Int32Array(8 * 256);
  for (let index = 0; index < 8 * 256; index++) {
    let crc = index < 256 ? index : (tables[index - 256] as number);
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? polynomial : 0);
    tables[index] = crc;
  }
  return tables;
}

/** Returns the share of the 4 bytes of word, the last of which belongs to the table at offset. */
function lookUpWord(tables: Int32Array, offset: number, word: number): number {
  return (
    (tables[offset + 768 + (word & 0xff)] as number) ^
    (tables[offset + 512 + ((word >>> 8) & 0xff)] as number) ^
    (tables[offset + 256 + ((word >>> 16) & 0xff)] as number) ^
    (tables[offset + (word >>> 24)] as number)
  );
}

const castagnoliTables = buildTables(0x82f63b78);
const ieeeTables = buildTables(0xedb88320);
let wideTables: Int32Array[] | undefined;

/** high and low are the registers, which are the inverse of the CRCs. */
function addBytes(high: number, low: number, bytes: Uint8Array, index: number, endIndex: number): Crcs {
  for (; index < endIndex; index++) {
    const byte = bytes[index] as number;
    high = (castagnoliTables[(high ^ byte) & 0xff] as number) ^ (high >>> 8);
    low = (ieeeTables[(low ^ byte) & 0xff] as number) ^ (low >>> 8);
  }
  return { high, low };
}

function addWithNarrowTables(high: number, low: number, bytes: Uint8Array, size: number): Crcs {
  const view = new DataView(bytes.buffer, bytes.byteOffset, size);
  let index = 0;
  for (; index + 8 <= size; index += 8) {
    const first = view.getInt32(index, true);
    const second = view.getInt32(index + 4, true);
    high = lookUpWord(castagnoliTables, 1024, high ^ first) ^ lookUpWord(castagnoliTables, 0, second);
    low = lookUpWord(ieeeTables, 1024, low ^ first) ^ lookUpWord(ieeeTables, 0, second);
  }
  return addBytes(high, low, bytes, index, size);
}

/**
 * Needs half of the instructions, but has a longer dependency chain, which limits compiled code.
 * Like Hermes, it assumes a little-endian processor.
 */
function addWithWideTables(initialHigh: number, initialLow: number, bytes: Uint8Array, size: number): Crcs {
  wideTables ??= [castagnoliTables, ieeeTables].flatMap((tables) =>
    [0, 11, 22].map((shift) => Int32Array.from({ length: 1 << 11 }, (_, bits) => lookUpWord(tables, 0, bits << shift))),
  );
  const high0 = wideTables[0] as Int32Array;
  const high11 = wideTables[1] as Int32Array;
  const high22 = wideTables[2] as Int32Array;
  const low0 = wideTables[3] as Int32Array;
  const low11 = wideTables[4] as Int32Array;
  const low22 = wideTables[5] as Int32Array;
  const { byteOffset } = bytes;
  const headSize = -byteOffset & 3;
  const wordCount = (size - headSize) >> 2;
  const words = new Int32Array(bytes.buffer, byteOffset + headSize, wordCount);
  let { high, low } = addBytes(initialHigh, initialLow, bytes, 0, headSize);
  for (let index = 0; index < wordCount; index++) {
    const word = words[index] as number;
    high ^= word;
    low ^= word;
    high =
      (high0[high & 0x7ff] as number) ^ (high11[(high >>> 11) & 0x7ff] as number) ^ (high22[high >>> 22] as number);
    low = (low0[low & 0x7ff] as number) ^ (low11[(low >>> 11) & 0x7ff] as number) ^ (low22[low >>> 22] as number);
  }
  return addBytes(high, low, bytes, headSize + 4 * wordCount, size);
}

/** Returns the CRCs of the bytes that previous covers, followed by bytes. */
export function extendCrcs(previous: Crcs, bytes: Uint8Array, isInterpreted = IS_INTERPRETED): Crcs {
  const size = bytes.length;
  const addAll = isInterpreted && size >= MIN_WIDE_SIZE ? addWithWideTables : addWithNarrowTables;
  const { high, low } = addAll(~previous.high, ~previous.low, bytes, size);
  return { high: ~high >>> 0, low: ~low >>> 0 };
}
