// The only module that uses the zstd decoder. The prefix hash verifies all output.
import { wrapError } from "../errors.js";
import { PADDING_SIZE } from "../zstd/block-input.js";
import { FrameDecoder } from "../zstd/frame.js";

/** Bounds the decompressed size of a block or a frame. */
export const MAX_PLAIN_SIZE = 16 << 20;

function runDecoder(plainSize: number, decode: () => Uint8Array): Uint8Array {
  try {
    if (plainSize > MAX_PLAIN_SIZE) throw new RangeError(`plain_size is ${plainSize}, maximum ${MAX_PLAIN_SIZE}`);
    return decode();
  } catch (error) {
    throw wrapError("corrupt", `decompress to ${plainSize} bytes`, error);
  }
}

/** Decodes one complete zstd frame. */
export function decompressFrame(data: Uint8Array, plainSize: number): Uint8Array {
  return runDecoder(plainSize, () => {
    const bytes = new Uint8Array(plainSize + PADDING_SIZE);
    new FrameDecoder().decodeChunk(data, { bytes, offset: 0, endOffset: plainSize });
    return bytes.subarray(0, plainSize);
  });
}

/** Decodes a zstd frame that never ends, from chunks of whole blocks. */
export class ZstdStream {
  readonly #decoder = new FrameDecoder();
  /** Up to historySize, it holds the latest output. */
  #history = new Uint8Array(0);
  #historySize = 0;

  decompressChunk(chunk: Uint8Array, plainSize: number): Uint8Array {
    return runDecoder(plainSize, () => {
      if (this.#historySize + plainSize + PADDING_SIZE > this.#history.length) this.#slideWindow(plainSize);
      const offset = this.#historySize;
      this.#historySize += plainSize;
      this.#decoder.decodeChunk(chunk, { bytes: this.#history, offset, endOffset: this.#historySize });
      return this.#history.slice(offset, this.#historySize);
    });
  }

  /** Keeps only the window, and leaves room for as much again, so that each byte is moved about once. */
  #slideWindow(plainSize: number): void {
    const keptSize = Math.min(this.#historySize, this.#decoder.windowSize, MAX_PLAIN_SIZE);
    const kept = this.#history.subarray(this.#historySize - keptSize, this.#historySize);
    const minLength = 2 * keptSize + plainSize + PADDING_SIZE;
    if (this.#history.length < minLength) this.#history = new Uint8Array(minLength + keptSize);
    this.#history.set(kept);
    this.#historySize = keptSize;
  }
}
