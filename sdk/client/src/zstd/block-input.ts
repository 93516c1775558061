// The compressed block that is being decoded. It is a copy, because wide reads need padding
// at both ends. Decoding a block is synchronous, so all decoders share it.

export const MAX_BLOCK_SIZE = 128 << 10;
export const PADDING_SIZE = 16;

export const input = new Uint8Array(MAX_BLOCK_SIZE + 2 * PADDING_SIZE);
const inputView = new DataView(input.buffer);

export function checkFormat(isValid: boolean, subject: string): asserts isValid {
  if (!isValid) throw new RangeError(`the zstd data has an invalid ${subject}`);
}

/** Returns bitCount bits of the input, at most 25, from bit number position upward. */
export function readBits(position: number, bitCount: number): number {
  return (inputView.getInt32(position >> 3, true) >> (position & 7)) & ((1 << bitCount) - 1);
}

export function findHighestBit(value: number): number {
  return 31 - Math.clz32(value);
}

/** Returns the bit position from which the stream that ends at endOffset is read backward. */
export function findStreamEnd(startOffset: number, endOffset: number): number {
  const lastByte = input[endOffset - 1] as number;
  checkFormat(startOffset < endOffset && lastByte > 0, "bit stream");
  return 8 * (endOffset - 1) + findHighestBit(lastByte);
}
