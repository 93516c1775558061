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
