// View keys are sequences of code points, in which a lone surrogate counts as its own value. Their order
// is thus that of their UTF-8 bytes, as in Go. The operator < would put U+1F600 before U+FF21.

const SURROGATE_PATTERN = /[\ud800-\udfff]/;

export function checkKey(key: unknown): string {
  if (typeof key !== "string") throw new TypeError(`view key is a ${typeof key}, expected a string`);
  return key;
}

export function compareKeys(first: string, second: string): number {
  const length = Math.min(first.length, second.length);
  for (let index = 0; index < length; index++) {
    const difference = (first.codePointAt(index) as number) - (second.codePointAt(index) as number);
    if (difference !== 0) return difference;
  }
  return first.length - second.length;
}

export function sortKeys(keys: Iterable<string>): string[] {
  const list = [...keys];
  // Without surrogates, the faster default order is the same.
  return list.sort(list.some((key) => SURROGATE_PATTERN.test(key)) ? compareKeys : undefined);
}

/** Half of a surrogate pair is no prefix of the pair. */
export function hasPrefix(key: string, prefix: string): boolean {
  return key.startsWith(prefix) && (key.codePointAt(prefix.length - 1) ?? 0) <= 0xffff;
}
