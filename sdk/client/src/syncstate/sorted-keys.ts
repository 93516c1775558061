import type { KeyRange } from "./keys.js";

/** A larger chunk splits in two. An insertion moves half of a chunk on average. */
const MAX_CHUNK_LENGTH = 256;

/** An ordered set of strings with ranks, as a list of sorted, non-empty chunks. */
export class SortedKeys {
  readonly #chunks: string[][] = [];
  /** For each chunk but the last, a string from its last key up to and excluding the next chunk's first. */
  readonly #separators: string[] = [];
  /** The number of keys before each chunk, and then of all. A change discards it. */
  #offsets: number[] | undefined;

  constructor(keys: string[] = []) {
    keys.sort();
    for (let index = 0; index < keys.length; index += MAX_CHUNK_LENGTH / 2) {
      if (index > 0) this.#separators.push(keys[index - 1] as string);
      this.#chunks.push(keys.slice(index, index + MAX_CHUNK_LENGTH / 2));
    }
  }

  add(key: string): void {
    if (this.#chunks.length === 0) this.#chunks.push([]);
    const chunkIndex = findLowerBound(this.#separators, key);
    const chunk = this.#chunks[chunkIndex] as string[];
    const index = findLowerBound(chunk, key);
    if (chunk[index] === key) return;
    chunk.splice(index, 0, key);
    this.#offsets = undefined;
    if (chunk.length <= MAX_CHUNK_LENGTH) return;
    this.#chunks.splice(chunkIndex + 1, 0, chunk.splice(MAX_CHUNK_LENGTH / 2));
    this.#separators.splice(chunkIndex, 0, chunk[chunk.length - 1] as string);
  }

  delete(key: string): void {
    const chunkIndex = findLowerBound(this.#separators, key);
    const chunk = this.#chunks[chunkIndex] ?? [];
    const index = findLowerBound(chunk, key);
    if (chunk[index] !== key) return;
    chunk.splice(index, 1);
    this.#offsets = undefined;
    if (chunk.length > 0) return;
    this.#chunks.splice(chunkIndex, 1);
    this.#separators.splice(Math.min(chunkIndex, this.#separators.length - 1), 1);
  }

  listKeys({ start, end, limit, isReverse }: KeyRange): string[] {
    const keys: string[] = [];
    const [step, bound] = isReverse ? [-1, end] : [1, start];
    let chunkIndex = findLowerBound(this.#separators, bound);
    let chunk = this.#chunks[chunkIndex];
    let index = findLowerBound(chunk ?? [], bound) - (isReverse ? 1 : 0);
    while (chunk && keys.length < limit) {
      if (index < 0 || index === chunk.length) {
        chunkIndex += step;
        chunk = this.#chunks[chunkIndex];
        index = chunk && isReverse ? chunk.length - 1 : 0;
        continue;
      }
      const key = chunk[index] as string;
      if (isReverse ? key < start : key >= end) break;
      keys.push(key);
      index += step;
    }
    return keys;
  }

  /** Ignores the limit of range. */
  countKeys({ start, end }: KeyRange): number {
    return Math.max(this.#countKeysBefore(end) - this.#countKeysBefore(start), 0);
  }

  #countKeysBefore(key: string): number {
    if (!this.#offsets) {
      let keyCount = 0;
      this.#offsets = [0];
      for (const chunk of this.#chunks) {
        keyCount += chunk.length;
        this.#offsets.push(keyCount);
      }
    }
    const chunkIndex = findLowerBound(this.#separators, key);
    return (this.#offsets[chunkIndex] as number) + findLowerBound(this.#chunks[chunkIndex] ?? [], key);
  }
}

/** Returns the index of the first element that is not less than key. A callback would double its time on Hermes. */
function findLowerBound(sorted: readonly string[], key: string): number {
  let low = 0;
  for (let high = sorted.length; low < high;) {
    const middle = (low + high) >>> 1;
    if ((sorted[middle] as string) < key) low = middle + 1;
    else high = middle;
  }
  return low;
}
