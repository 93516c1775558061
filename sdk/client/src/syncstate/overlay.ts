import type { Json } from "../types.js";
import { fromSortKey, type KeyRange, toSortKey } from "./keys.js";
import { SortedKeys } from "./sorted-keys.js";

/** What a layer reads the keys from that it has not written. */
export interface Source {
  get(key: string): Json | undefined;
  /** Returns the sort keys that range selects from a superset of the keys, which may have deleted ones. */
  listKeys(range: KeyRange): string[];
  /** Returns the exact number of keys in range, whatever its limit. */
  countKeys(range: KeyRange): number;
}

/** A map whose first search by range sorts its keys, so that apps without scans pay nothing for the order. */
export class OrderedMap<Value> {
  /** Reads, and writes to existing keys, may use it directly. */
  readonly entries: Map<string, Value>;
  #sorted: SortedKeys | undefined;

  constructor(entries = new Map<string, Value>()) {
    this.entries = entries;
  }

  get sorted(): SortedKeys {
    this.#sorted ??= new SortedKeys(Array.from(this.entries.keys(), toSortKey));
    return this.#sorted;
  }

  set(key: string, value: Value): void {
    if (this.#sorted && !this.entries.has(key)) this.#sorted.add(toSortKey(key));
    this.entries.set(key, value);
  }

  delete(key: string): void {
    if (this.entries.delete(key)) this.#sorted?.delete(toSortKey(key));
  }

  clear(): void {
    this.entries.clear();
    this.#sorted = undefined;
  }
}

/** Implements Source.listKeys for the keys of overlay on top of base. */
export function listOverlayKeys(base: Source, overlay: OrderedMap<unknown>, range: KeyRange): string[] {
  const [baseKeys, ownKeys] = [base.listKeys(range), overlay.sorted.listKeys(range)];
  if (ownKeys.length === 0) return baseKeys;
  const keys = [...new Set(baseKeys.concat(ownKeys))].sort();
  return (range.isReverse ? keys.reverse() : keys).slice(0, range.limit);
}

/** Implements Source.countKeys for view, which differs from base only in the keys of overlay. */
export function countOverlayKeys(view: Source, base: Source, overlay: OrderedMap<unknown>, range: KeyRange): number {
  let keyCount = base.countKeys(range);
  for (const key of overlay.sorted.listKeys({ ...range, limit: Infinity }).map(fromSortKey))
    keyCount += Number(view.get(key) !== undefined) - Number(base.get(key) !== undefined);
  return keyCount;
}

/** Returns the entries of source that range selects. */
export function scanSource(source: Source, range: KeyRange): [string, Json][] {
  const entries: [string, Json][] = [];
  // Each further page passes over deleted keys.
  for (let page = range; entries.length < range.limit;) {
    const sortKeys = source.listKeys(page);
    for (const sortKey of sortKeys) {
      const key = fromSortKey(sortKey);
      const value = source.get(key);
      if (value !== undefined && entries.push([key, value]) === range.limit) break;
    }
    if (sortKeys.length < page.limit) break;
    const lastKey = sortKeys.at(-1) as string;
    page = { ...page, ...(page.isReverse ? { end: lastKey } : { start: `${lastKey}\0` }), limit: 2 * page.limit };
  }
  return entries;
}
