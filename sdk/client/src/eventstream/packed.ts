// A filter makes a range of each shown event if the types alternate, and every message has a cursor.
// So a token with many ranges has them as bitmaps.
import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { type IdRange, NO_COUNTER } from "./id-list.js";

/** The number of ranges in a list beyond which a token is packed. */
export const MAX_PLAIN_RANGE_COUNT = 16;
/** The number of absent counters whose bits take about the space of another PackedRange. */
const MAX_PACKED_GAP = 256;

/** With the bitmap b, in base64, only the IDs with a set bit are present. Bit i % 8 of byte i / 8 stands for f + i. */
export interface PackedRange extends IdRange {
  readonly b?: string;
}

export function packRanges(ranges: readonly IdRange[]): PackedRange[] {
  const packed: PackedRange[] = [];
  for (let index = 0; index < ranges.length;) {
    const startIndex = index++;
    const { p, f, n } = ranges[startIndex] as IdRange;
    let end = f + n;
    for (let next = ranges[index]; next && f !== NO_COUNTER; next = ranges[++index]) {
      if (next.p !== p || next.f < end || next.f > end + MAX_PACKED_GAP) break;
      end = next.f + next.n;
    }
    const joined = ranges.slice(startIndex, index);
    packed.push(joined.length > 1 ? { p, f, n: end - f, b: encodeBitmap(joined, f, end - f) } : { p, f, n });
  }
  return packed;
}

function encodeBitmap(ranges: readonly IdRange[], firstCounter: number, bitCount: number): string {
  const bitmap = new Uint8Array(Math.ceil(bitCount / 8));
  for (const { f, n } of ranges) {
    for (let bit = f - firstCounter; bit < f + n - firstCounter; bit++)
      bitmap[bit >> 3] = (bitmap[bit >> 3] as number) | (1 << (bit & 7));
  }
  return base64Encode(bitmap);
}

/** Is the inverse of packRanges. The caller must validate the resulting ranges. */
export function unpackRanges(packed: readonly PackedRange[]): IdRange[] {
  return packed.flatMap(({ p, f, n, b }) => {
    if (!b) return { p, f, n };
    const bitmap = base64Decode(b);
    if (!(f >= 0 && n <= 8 * bitmap.length))
      throw new RangeError(`a bitmap of ${bitmap.length} bytes has f ${f} and n ${n}`);
    const ranges: { p: string; f: number; n: number }[] = [];
    for (let bit = 0; bit < n; bit++) {
      if (!(((bitmap[bit >> 3] as number) >> (bit & 7)) & 1)) continue;
      const last = ranges.at(-1);
      if (last && last.f + last.n === f + bit) last.n++;
      else ranges.push({ p, f: f + bit, n: 1 });
    }
    return ranges;
  });
}
