// A view holds each value as the storage would return it, so a restart changes nothing.
import { NormalizedMark } from "../eventlog/normalized-mark.js";
import type { Json } from "../types.js";
import { checkKey } from "./keys.js";

/** JSON.stringify overflows the stack at a few thousand levels, which would fail every checkpoint. */
const MAX_VALUE_DEPTH = 1000;

/**
 * Returns a frozen copy of value that formatJson preserves, or throws if value is not JSON data.
 * It shares the parts that are earlier results or payloads, so an update costs only its new objects.
 */
export function normalizeValue(value: unknown, parentCount = 0): Json {
  if (typeof value !== "object" || value === null) return normalizePrimitive(value);
  const knownDepth = NormalizedMark.getDepth(value);
  if (parentCount + (knownDepth || 1) > MAX_VALUE_DEPTH)
    throw new TypeError(`view value is cyclic or nested deeper than ${MAX_VALUE_DEPTH} levels`);
  if (knownDepth > 0) return value as Json;

  const copy = copyContainer(value) as Record<string, unknown>;
  let memberDepth = 0;
  for (const key of Array.isArray(copy) ? copy.keys() : Object.keys(copy)) {
    const member = copy[key];
    if (typeof member === "string") continue;
    if (member === undefined && typeof key === "string") {
      delete copy[key];
    } else {
      const normalized = normalizeValue(member, parentCount + 1);
      if (!Object.is(normalized, member)) copy[key] = normalized;
      memberDepth = Math.max(memberDepth, NormalizedMark.getDepth(normalized));
    }
  }
  return Object.freeze(new NormalizedMark(copy, memberDepth + 1)) as unknown as Json;
}

/** Checks and copies a view that the app supplies. */
export function normalizeEntries(
  entries: Iterable<readonly [string, unknown]> | undefined,
): (readonly [string, Json])[] {
  return Array.from(entries ?? [], ([key, value]) => [checkKey(key), normalizeValue(value)] as const);
}

function normalizePrimitive(value: unknown): Json {
  // JSON.stringify writes -0 as 0.
  if (value === 0) return 0;
  // A valid payload can hold 1e999, which parses as Infinity; see formatJson.
  const isNumber = typeof value === "number" && !Number.isNaN(value);
  if (value === null || typeof value === "string" || typeof value === "boolean" || isNumber) return value as Json;
  throw new TypeError(`${typeof value === "number" ? value : typeof value} is not a JSON value`);
}

/** Returns an ordinary array or object with the members that JSON.stringify reads. */
function copyContainer(value: object): object {
  if (Array.isArray(value)) return [...value];
  const prototype = Object.getPrototypeOf(value);
  // The second test accepts the plain objects of other realms.
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null)
    throw new TypeError(`an instance of ${value.constructor?.name} is not a JSON value`);
  const copy: Record<symbol, unknown> = { ...value };
  for (const symbol of Object.getOwnPropertySymbols(copy)) delete copy[symbol];
  return copy;
}

/** Compares JSON data, or arrays of it. A reducer can observe the order of an object's members, so that counts too. */
export function areIndistinguishable(first: unknown, second: unknown): boolean {
  if (first === second) return true;
  if (!first || !second || typeof first !== "object" || typeof second !== "object") return false;
  if (Array.isArray(first) || Array.isArray(second)) {
    if (!Array.isArray(first) || !Array.isArray(second) || first.length !== second.length) return false;
    for (let index = 0; index < first.length; index++)
      if (!areIndistinguishable(first[index], second[index])) return false;
    return true;
  }
  const names = Object.keys(first);
  const otherNames = Object.keys(second);
  if (names.length !== otherNames.length) return false;
  for (let index = 0; index < names.length; index++) {
    const name = names[index] as never;
    if (name !== otherNames[index] || !areIndistinguishable(first[name], second[name])) return false;
  }
  return true;
}
