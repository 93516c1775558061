// The only module that knows the zstd library. The prefix hash verifies all output.
import { Decompress, decompress } from "fzstd";
import { wrapError } from "../errors.js";
import { concatenateBytes } from "./bytes.js";

/** Bounds the decompressed size of a block or a frame. */
export const MAX_PLAIN_SIZE = 16 << 20;

function runDecoder(plainSize: number, decode: () => Uint8Array): Uint8Array {
  try {
    if (plainSize > MAX_PLAIN_SIZE) throw new RangeError(`plain_size is ${plainSize}, maximum ${MAX_PLAIN_SIZE}`);
    const plain = decode();
    if (plain.length !== plainSize) throw new RangeError(`the result has ${plain.length} bytes, expected ${plainSize}`);
    return plain;
  } catch (error) {
    throw wrapError("corrupt", "decompress", error);
  }
}

/** Decodes one complete zstd frame. */
export function decompressFrame(data: Uint8Array, plainSize: number): Uint8Array {
  // Given an output buffer, fzstd compares it with a number, which converts all of it to a string.
  return runDecoder(plainSize, () => decompress(data));
}

/** Decodes a zstd frame that never ends, from chunks of whole blocks. */
export class ZstdStream {
  #blocks: Uint8Array[] = [];
  #decoder = new Decompress((block) => this.#blocks.push(block));

  decompressChunk(chunk: Uint8Array, plainSize: number): Uint8Array {
    return runDecoder(plainSize, () => {
      this.#decoder.push(chunk);
      return concatenateBytes(this.#blocks.splice(0));
    });
  }
}
