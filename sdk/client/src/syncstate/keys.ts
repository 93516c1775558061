// View keys are sequences of code points, in which a lone surrogate counts as its own value. Their order
// is thus that of their UTF-8 bytes, as in Go. The operator < would put U+1F600 before U+FF21, so ordered
// structures hold sort keys, for which < gives that order.
import type { ScanOptions } from "../types.js";

const HIGH_UNIT_PATTERN = /[\ud800-\uffff]/;
/** Sorts after every continuation of a sort key. */
const PREFIX_END = "\uffff\uffff";

/** Selects the first limit sort keys from start up to and excluding end or, with isReverse, the last ones. */
export interface KeyRange {
  readonly start: string;
  readonly end: string;
  readonly limit: number;
  readonly isReverse: boolean;
}

export function checkKey(key: unknown): string {
  if (typeof key !== "string") throw new TypeError(`view key is a ${typeof key}, expected a string`);
  return key;
}

/** U+FFFF escapes itself and the surrogate pairs. Half of a pair is thus no prefix of the pair. */
export function toSortKey(key: string): string {
  if (!HIGH_UNIT_PATTERN.test(key)) return key;
  return key.replace(/[\ud800-\udbff][\udc00-\udfff]|\uffff/g, (match) => `\uffff${match === "\uffff" ? "\0" : match}`);
}

export function fromSortKey(sortKey: string): string {
  if (!sortKey.includes("\uffff")) return sortKey;
  return sortKey.replace(/\uffff(.)/gs, (_, unit: string) => (unit === "\0" ? "\uffff" : unit));
}

export function sortKeys(keys: Iterable<string>): string[] {
  return Array.from(keys, toSortKey).sort().map(fromSortKey);
}

/** Returns the range of a scan. getSpan returns the first sort key of a bound, and the first one after it. */
export function createRange<Bound>(
  prefix: string,
  options: ScanOptions<Bound> | undefined,
  getSpan: (bound: Bound) => readonly [start: string, end: string],
): KeyRange {
  const { from, after, before, limit = Infinity, reverse } = options ?? {};
  if (!(limit === Infinity || (Number.isInteger(limit) && limit >= 0)))
    throw new TypeError(`limit is ${limit}, expected a non-negative integer`);
  let [start, end] = [prefix, prefix + PREFIX_END];
  for (const bound of [from === undefined ? "" : getSpan(from)[0], after === undefined ? "" : getSpan(after)[1]])
    if (bound > start) start = bound;
  if (before !== undefined && getSpan(before)[0] < end) end = getSpan(before)[0];
  return { start, end, limit, isReverse: Boolean(reverse) };
}

export function createKeyRange(prefix: string, options?: ScanOptions): KeyRange {
  return createRange(toSortKey(checkKey(prefix)), options, (key) => {
    const sortKey = toSortKey(checkKey(key));
    return [sortKey, `${sortKey}\0`];
  });
}
