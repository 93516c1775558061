/** Deeper results count as different, so that the comparison of two cyclic ones ends. */
const MAX_DEPTH = 100;

/**
 * Compares arrays and plain objects by their content, and everything else by identity. The order of an object's members
 * counts, because a query may have sorted them.
 */
export function areResultsEqual(first: unknown, second: unknown, depth = 0): boolean {
  if (Object.is(first, second)) return true;
  if (typeof first !== "object" || typeof second !== "object" || !first || !second || depth > MAX_DEPTH) return false;
  const prototype = Object.getPrototypeOf(first);
  if (prototype !== Object.getPrototypeOf(second) || !(Array.isArray(first) || prototype === Object.prototype))
    return false;
  const [entries, otherNames] = [Object.entries(first), Object.keys(second)];
  return (
    entries.length === otherNames.length &&
    entries.every(
      ([name, member], index) =>
        name === otherNames[index] && areResultsEqual(member, Reflect.get(second, name), depth + 1),
    )
  );
}

/** Copies what areResultsEqual compares by content. The view's values are frozen, and need no copy. */
function copyResult(value: unknown, copies = new Map<object, object>()): unknown {
  if (typeof value !== "object" || !value || Object.isFrozen(value)) return value;
  const isArray = Array.isArray(value);
  if (Object.getPrototypeOf(value) !== (isArray ? Array.prototype : Object.prototype)) return value;
  if (copies.has(value)) return copies.get(value);
  const copy = (isArray ? value.slice() : { ...value }) as Record<string, unknown>;
  copies.set(value, copy);
  for (const name of Object.keys(copy)) copy[name] = copyResult(copy[name], copies);
  return copy;
}

/** Keeps the identity of a result while its successors are equal. It compares with a copy, because the app may modify the result. */
export class ResultCache<Result> {
  result = undefined as Result;
  #copy: unknown;

  update(next: Result): void {
    if (Object.is(next, this.result) || areResultsEqual(this.#copy, next)) return;
    this.result = next;
    this.#copy = copyResult(next);
  }
}
