// A naive model of scans and indexes, for seeded properties.
import type { IndexKey, Json, ScanOptions, ViewIndex } from "../../src/index.js";

export class Random {
  #state: number;

  constructor(seed: number) {
    this.#state = seed * 7919;
  }

  drawInteger(count: number): number {
    this.#state = (this.#state * 48271) % (2 ** 31 - 1);
    return this.#state % count;
  }

  drawItem<Item>(items: readonly Item[]): Item {
    return items[this.drawInteger(items.length)] as Item;
  }

  /** Its characters include those that the encodings escape, and halves that may form a surrogate pair. */
  drawKey(maxLength = 3): string {
    const units = ["a", "b", "\0", "\x01", "\x02", "\ud83d", "\ude00", "\uff21", "\uffff"];
    return Array.from({ length: this.drawInteger(maxLength + 1) }, () => this.drawItem(units)).join("");
  }

  drawElement(): IndexKey[number] {
    const numbers = [0, 1, -1, 0.5, -0.5, 1 + 2 ** -52, -1 - 2 ** -52, 2 ** 53, 5e-324, 1e308, -1e308];
    return this.drawItem([this.drawKey(2), this.drawItem(numbers), this.drawItem([null, false, true])]);
  }

  drawOptions<Bound>(drawBound: () => Bound): ScanOptions<Bound> {
    const drawOptional = <Value>(value: Value) => (this.drawInteger(3) === 0 ? value : undefined);
    return {
      from: drawOptional(drawBound()),
      after: drawOptional(drawBound()),
      before: drawOptional(drawBound()),
      limit: this.drawItem([undefined, 0, 1, 3, 200]),
      reverse: drawOptional(true),
    };
  }
}

const codePointsByText = new Map<string, number[]>();

function listCodePoints(text: string): number[] {
  const codePoints = codePointsByText.get(text) ?? Array.from(text, (character) => character.codePointAt(0) as number);
  codePointsByText.set(text, codePoints);
  return codePoints;
}

function compareLists<Item>(first: readonly Item[], second: readonly Item[], compare: (a: Item, b: Item) => number) {
  for (let index = 0; index < Math.min(first.length, second.length); index++) {
    const order = compare(first[index] as Item, second[index] as Item);
    if (order !== 0) return order;
  }
  return first.length - second.length;
}

const compareKeys = (first: string, second: string) =>
  compareLists(listCodePoints(first), listCodePoints(second), (a, b) => a - b);

export const hasPrefix = (key: string, prefix: string) =>
  listCodePoints(prefix).every((codePoint, index) => listCodePoints(key)[index] === codePoint);

function compareElements(first: IndexKey[number], second: IndexKey[number]): number {
  const getRank = (element: unknown) => ["object", "boolean", "number", "string"].indexOf(typeof element);
  if (typeof first === "string" && typeof second === "string") return compareKeys(first, second);
  return getRank(first) - getRank(second) || Math.sign(Number(first) - Number(second));
}

function selectRange<Entry, Bound>(
  sorted: Entry[],
  { from, after, before, limit, reverse }: ScanOptions<Bound>,
  compare: (entry: Entry, bound: Bound) => number,
): Entry[] {
  const entries = sorted
    .filter((entry) => from === undefined || compare(entry, from) >= 0)
    .filter((entry) => after === undefined || compare(entry, after) > 0)
    .filter((entry) => before === undefined || compare(entry, before) < 0);
  return (reverse ? entries.reverse() : entries).slice(0, limit);
}

export function scanModel(values: ReadonlyMap<string, Json>, prefix: string, options: ScanOptions = {}) {
  const sorted = [...values].filter(([key]) => hasPrefix(key, prefix)).sort(([a], [b]) => compareKeys(a, b));
  return selectRange(sorted, options, ([key], bound) => compareKeys(key, bound));
}

export function scanIndexModel(
  values: ReadonlyMap<string, Json>,
  index: ViewIndex,
  prefix: IndexKey,
  options: ScanOptions<IndexKey> = {},
): [string, Json][] {
  const compareToBound = ({ indexKey }: { indexKey: IndexKey }, bound: IndexKey) =>
    compareLists(indexKey.slice(0, bound.length), bound, compareElements);
  const sorted = scanModel(values, index.prefix)
    .flatMap(([key, value]) => {
      const indexKeys = new Map(index.getKeys(value, key).map((indexKey) => [JSON.stringify(indexKey), indexKey]));
      return [...indexKeys.values()].map((indexKey) => ({ indexKey, key, value }));
    })
    .filter((entry) => compareToBound(entry, prefix) === 0)
    .sort((first, second) => compareLists(first.indexKey, second.indexKey, compareElements));
  return selectRange(sorted, options, compareToBound).map(({ key, value }) => [key, value]);
}
