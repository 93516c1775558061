// Encodes the entries of a secondary index as strings that sort like their tuples, so that one ordered set
// serves the view and its indexes. An entry is the tagged elements, a NUL and the escaped view key.
import { createRange, fromSortKey, type KeyRange, toSortKey } from "../syncstate/keys.js";
import type { IndexKey, ScanOptions } from "../types.js";

const [NULL_TAG, FALSE_TAG, TRUE_TAG, NUMBER_TAG, STRING_TAG, END_TAG] = ["0", "1", "2", "3", "4", "5"];
// biome-ignore lint/suspicious/noControlCharactersInRegex: NUL ends a string, and U+0001 escapes it.
const ESCAPED_PATTERN = /[\x00\x01]/g;
const numberBits = new DataView(new ArrayBuffer(8));

/** Returns a string without NUL that sorts like text. */
function encodeString(text: string): string {
  return toSortKey(text).replace(ESCAPED_PATTERN, (unit) => (unit === "\0" ? "\x01\x01" : "\x01\x02"));
}

/** Uses seven bits of each character, because engines store ASCII in half the space. */
function encodeWord(word: number): string {
  return String.fromCharCode(word >>> 28, (word >>> 21) & 127, (word >>> 14) & 127, (word >>> 7) & 127, word & 127);
}

function encodeElement(element: unknown): string {
  if (typeof element === "string") return `${STRING_TAG}${encodeString(element)}\0`;
  if (typeof element === "boolean") return element ? TRUE_TAG : FALSE_TAG;
  if (element === null) return NULL_TAG;
  if (typeof element !== "number" || Number.isNaN(element)) {
    const found = typeof element === "number" ? "NaN" : typeof element;
    throw new TypeError(`index key has an element ${found}, expected a string, number, boolean or null`);
  }
  // The addition turns -0 into 0. The bits of a negative number descend.
  numberBits.setFloat64(0, element + 0);
  const mask = element < 0 ? -1 : 0;
  return (
    NUMBER_TAG + encodeWord(numberBits.getInt32(0) ^ (mask | (1 << 31))) + encodeWord(numberBits.getInt32(4) ^ mask)
  );
}

function encodeTuple(indexKey: IndexKey): string {
  if (!Array.isArray(indexKey)) throw new TypeError(`index key is a ${typeof indexKey}, expected an array`);
  let text = "";
  for (let index = 0; index < indexKey.length; index++) text += encodeElement(indexKey[index]);
  return text;
}

export function encodeIndexEntry(indexKey: IndexKey, key: string): string {
  return `${encodeTuple(indexKey)}\0${encodeString(key)}`;
}

export function decodeViewKey(entry: string): string {
  const escaped = entry.slice(entry.lastIndexOf("\0") + 1);
  // biome-ignore lint/suspicious/noControlCharactersInRegex: See ESCAPED_PATTERN.
  return fromSortKey(escaped.replace(/\x01(.)/g, (_, unit) => (unit === "\x01" ? "\0" : "\x01")));
}

/** A bound is an entry, or a tuple that stands for all entries that start with it. */
export function createIndexRange(prefix: IndexKey, options?: ScanOptions<IndexKey | string>): KeyRange {
  return createRange(encodeTuple(prefix), options, (bound) => {
    if (typeof bound !== "string") return [encodeTuple(bound), encodeTuple(bound) + END_TAG];
    if (!bound.includes("\0")) throw new TypeError(`bound "${bound}" is neither an array nor a cursor of scanIndex`);
    return [bound, `${bound}\0`];
  });
}
