import type { Json } from "../types.js";
import { compareKeys, hasPrefix, sortKeys } from "./keys.js";
import { findPartitionPoint } from "./search.js";

/** Lists keys with their new values. A key without a value is deleted. */
export type ViewChanges = Iterable<readonly [key: string, value?: Json | undefined]>;

/** The values of the confirmed view. The first search by prefix builds an index, so other apps pay nothing for it. */
export class StoredView {
  readonly values: Map<string, Json>;
  /** Together these lists have every key, and maybe deleted ones. */
  #sortedKeys: string[] | undefined;
  #changedKeys: string[] = [];

  constructor(values = new Map<string, Json>()) {
    this.values = values;
  }

  get(key: string): Json | undefined {
    return this.values.get(key);
  }

  applyChanges(changes: ViewChanges): void {
    const { values } = this;
    for (const [key, value] of changes) {
      const previousSize = values.size;
      if (value === undefined) values.delete(key);
      else values.set(key, value);
      if (this.#sortedKeys && values.size !== previousSize) this.#changedKeys.push(key);
    }
    // The app has stopped searching.
    if (this.#changedKeys.length > values.size) this.#dropIndex();
  }

  clear(): void {
    this.values.clear();
    this.#dropIndex();
  }

  #dropIndex(): void {
    this.#sortedKeys = undefined;
    this.#changedKeys = [];
  }

  /** Adds to keys all that start with prefix, and maybe deleted ones. */
  collectKeys(prefix: string, keys: Set<string>): void {
    const sorted = this.#updateIndex();
    for (let index = findLowerBound(sorted, prefix); index < sorted.length; index++) {
      const key = sorted[index] as string;
      if (!hasPrefix(key, prefix)) break;
      keys.add(key);
    }
    for (const key of this.#changedKeys) if (hasPrefix(key, prefix)) keys.add(key);
  }

  /** Balances the cost of a merge against that of searching the changed keys one by one. */
  #updateIndex(): string[] {
    this.#sortedKeys ??= sortKeys(this.values.keys());
    if (this.#changedKeys.length ** 2 <= this.values.size) return this.#sortedKeys;
    const [previous, merged] = [this.#sortedKeys, [] as string[]];
    let index = 0;
    for (const key of sortKeys(new Set(this.#changedKeys))) {
      for (const endIndex = findLowerBound(previous, key); index < endIndex; index++)
        merged.push(previous[index] as string);
      if (previous[index] === key) index++;
      if (this.values.has(key)) merged.push(key);
    }
    this.#sortedKeys = merged.concat(previous.slice(index));
    this.#changedKeys = [];
    return this.#sortedKeys;
  }
}

/** Returns the index of the first element that is not less than key. */
function findLowerBound(sorted: readonly string[], key: string): number {
  return findPartitionPoint(sorted, (element) => compareKeys(element, key) < 0);
}
