/** Hermes has no JIT compiler, so it gains from native calls where compiled loops are faster elsewhere. */
export const IS_INTERPRETED = "HermesInternal" in globalThis;

// Each is created at its first use, so that an open can name the one that is missing.
let encoder: TextEncoder | undefined;
let decoder: TextDecoder | undefined;

export function encodeText(text: string): Uint8Array {
  encoder ??= new TextEncoder();
  return encoder.encode(text);
}

/**
 * Up to this size, ASCII is decoded by a loop. In Chromium a call of TextDecoder costs more,
 * and each result is an external string, which lengthens the pauses of the garbage collector.
 */
const MAX_INLINE_TEXT_SIZE = IS_INTERPRETED ? 24 : 1024;
/** One reusable array for each size. */
const codeArrays: number[][] = [];

export function decodeText(bytes: Uint8Array, startOffset = 0, endOffset = bytes.length): string {
  const size = endOffset - startOffset;
  if (size <= MAX_INLINE_TEXT_SIZE) {
    codeArrays[size] ??= Array.from({ length: size }, () => 0);
    const codes = codeArrays[size];
    let index = 0;
    for (; index < size && (bytes[startOffset + index] as number) < 0x80; index++)
      codes[index] = bytes[startOffset + index] as number;
    if (index === size) return String.fromCharCode(...codes);
  }
  // By default a decoder would remove U+FEFF from the start of an ID.
  decoder ??= new TextDecoder("utf-8", { ignoreBOM: true });
  return decoder.decode(bytes.subarray(startOffset, endOffset));
}

export function concatenateBytes(parts: readonly Uint8Array[]): Uint8Array {
  const sizes = parts.map((part) => part.length);
  const result = new Uint8Array(sizes.reduce((sum, size) => sum + size, 0));
  for (let index = 0, offset = 0; index < sizes.length; offset += sizes[index++] as number)
    result.set(parts[index] as Uint8Array, offset);
  return result;
}

export function areBytesEqual(first: Uint8Array, second: Uint8Array): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; first !== second && index < first.length; index++) {
    if (first[index] !== second[index]) return false;
  }
  return true;
}
