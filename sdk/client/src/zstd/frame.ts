// A Zstandard decoder (RFC 8878) without dictionaries. Browsers have none, WebAssembly builds
// exceed the size limit of the SDK, and the JavaScript library was the largest cost of a
// catch-up; see journal/typescript-sdk.md. It ignores checksums, because the prefix hash
// verifies all output. Malformed data throws a RangeError or gives wrong output.
import { checkFormat, input, MAX_BLOCK_SIZE, PADDING_SIZE } from "./block-input.js";
import { LiteralsDecoder } from "./literals.js";
import { type Output, SequencesDecoder } from "./sequences.js";

const FRAME_MAGIC = 0xfd2fb528;
const SKIPPABLE_FRAME_MAGIC = 0x184d2a50;
const [RAW, RLE, COMPRESSED] = [0, 1, 2];

/** Reads a little-endian integer. */
function readInteger(data: Uint8Array, offset: number, size: number): number {
  checkFormat(offset + size <= data.length, "length");
  let value = 0;
  for (let index = size - 1; index >= 0; index--) value = 256 * value + (data[offset + index] as number);
  return value;
}

interface Frame {
  readonly checksumSize: number;
  readonly literals: LiteralsDecoder;
  readonly sequences: SequencesDecoder;
}

/** Decodes consecutive frames, in chunks that end between blocks. After an error it must not be used again. */
export class FrameDecoder {
  /** How far back in the output the current frame may refer. */
  windowSize = 0;
  /** Is undefined between frames. */
  #frame: Frame | undefined;

  /** Fills output exactly. Its bytes must start with their buffer. */
  decodeChunk(data: Uint8Array, output: Output): void {
    let offset = 0;
    while (offset < data.length)
      offset = this.#frame ? this.#decodeBlock(this.#frame, data, offset, output) : this.#readHeader(data, offset);
    checkFormat(offset === data.length && output.offset === output.endOffset, "size");
  }

  /** Returns the offset after the header, or after a skippable frame. */
  #readHeader(data: Uint8Array, offset: number): number {
    const magic = readInteger(data, offset, 4);
    if ((magic & ~0xf) === SKIPPABLE_FRAME_MAGIC) return offset + 8 + readInteger(data, offset + 4, 4);
    const flags = readInteger(data, offset + 4, 1);
    const isSingleSegment = (flags & 0x20) !== 0;
    const dictionaryOffset = offset + (isSingleSegment ? 5 : 6);
    const dictionaryIdSize = (1 << (flags & 3)) >> 1;
    const hasDictionary = readInteger(data, dictionaryOffset, dictionaryIdSize) !== 0;
    checkFormat(magic === FRAME_MAGIC && (flags & 8) === 0 && !hasDictionary, "frame header");
    const descriptor = readInteger(data, offset + 5, 1);
    this.windowSize = isSingleSegment ? Infinity : 2 ** (7 + (descriptor >> 3)) * (8 + (descriptor & 7));
    this.#frame = { checksumSize: flags & 4, literals: new LiteralsDecoder(), sequences: new SequencesDecoder() };
    const contentSizeSize = flags >> 6 > 0 || isSingleSegment ? 1 << (flags >> 6) : 0;
    return dictionaryOffset + dictionaryIdSize + contentSizeSize;
  }

  /** Returns the offset after the block. */
  #decodeBlock(frame: Frame, data: Uint8Array, offset: number, output: Output): number {
    const header = readInteger(data, offset, 3);
    const [isLast, type, size] = [(header & 1) === 1, (header >> 1) & 3, header >> 3];
    const endOffset = offset + 3 + (type === RLE ? 1 : size);
    checkFormat(type <= COMPRESSED && size <= MAX_BLOCK_SIZE && endOffset <= data.length, "block header");
    const content = data.subarray(offset + 3, endOffset);
    if (type === COMPRESSED) {
      input.set(content, PADDING_SIZE);
      const { literalCount, endOffset: sequencesOffset } = frame.literals.decodeSection(PADDING_SIZE);
      frame.sequences.decodeSection(sequencesOffset, PADDING_SIZE + size, literalCount, output);
    } else {
      checkFormat(output.offset + size <= output.endOffset, "size");
      if (type === RAW) output.bytes.set(content, output.offset);
      else output.bytes.fill(content[0] as number, output.offset, output.offset + size);
      output.offset += size;
    }
    if (!isLast) return endOffset;
    this.#frame = undefined;
    return endOffset + frame.checksumSize;
  }
}
