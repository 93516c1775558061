// The layout is that of https://www.sqlite.org/fileformat.html#the_write_ahead_log.
import { closeSync, openSync, readSync } from "node:fs";

const HEADER_SIZE = 32;
const FRAME_HEADER_SIZE = 24;
/** Reads are synchronous, so all readers share it. */
const buffer = Buffer.alloc(128 << 10);
const view = new DataView(buffer.buffer, buffer.byteOffset, buffer.length);

/** Reads a WAL as SQLite's recovery does after a crash. */
export class WalReader {
  /** It stays open, so that a commit needs no free descriptor. */
  #descriptor: number | undefined;

  constructor(readonly path: string) {}

  /** Returns the number of frames up to the last valid commit, or 0 if none of them contains nonce. */
  countRecoverableFrames(nonce: Buffer): number {
    this.#descriptor ??= openSync(this.path, "r");
    if (readSync(this.#descriptor, buffer, 0, HEADER_SIZE, 0) < HEADER_SIZE) return 0;
    const checksum = new WalChecksum((view.getUint32(0) & 1) === 0);
    checksum.addWords(0, 24);
    if (!checksum.isStoredAt(24)) return 0;
    const [frameSize, salt] = [FRAME_HEADER_SIZE + view.getUint32(8), view.getBigUint64(16)];
    let [validCount, committedCount, hasNonce] = [0, 0, false];
    while (true) {
      const size = readSync(this.#descriptor, buffer, 0, buffer.length, HEADER_SIZE + validCount * frameSize);
      if (size < frameSize) return committedCount;
      for (let offset = 0; offset + frameSize <= size; offset += frameSize) {
        if (view.getBigUint64(offset + 8) !== salt) return committedCount;
        checksum.addWords(offset, offset + 8);
        checksum.addWords(offset + FRAME_HEADER_SIZE, offset + frameSize);
        if (!checksum.isStoredAt(offset + 16)) return committedCount;
        validCount++;
        hasNonce ||= buffer.subarray(offset, offset + frameSize).includes(nonce);
        const isCommit = view.getUint32(offset + 4) !== 0;
        if (isCommit && hasNonce) committedCount = validCount;
      }
    }
  }

  close(): void {
    if (this.#descriptor !== undefined) closeSync(this.#descriptor);
  }
}

/** The offsets refer to buffer. */
class WalChecksum {
  #first = 0;
  #second = 0;

  constructor(readonly isLittleEndian: boolean) {}

  addWords(startOffset: number, endOffset: number): void {
    const { isLittleEndian } = this;
    let first = this.#first;
    let second = this.#second;
    for (let offset = startOffset; offset < endOffset; offset += 8) {
      first = (first + view.getInt32(offset, isLittleEndian) + second) | 0;
      second = (second + view.getInt32(offset + 4, isLittleEndian) + first) | 0;
    }
    this.#first = first;
    this.#second = second;
  }

  isStoredAt(offset: number): boolean {
    return view.getInt32(offset) === this.#first && view.getInt32(offset + 4) === this.#second;
  }
}
