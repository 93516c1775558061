import type { Json } from "../types.js";
import { NormalizedMark } from "./normalized-mark.js";

/** Parses text into a frozen value. Its mark lets a reducer store it without a copy. */
export function parseJson(text: string): Json {
  const value: Json = JSON.parse(text);
  if (typeof value !== "object" || value === null) return value;
  const depth = freezeMembers(value) + 1;
  return Object.freeze(Number.isFinite(depth) ? (new NormalizedMark(value, depth) as unknown as Json) : value);
}

/** Is like JSON.stringify, but writes an infinite number as 1e999 or -1e999 instead of null. */
export function formatJson(value: Json): string {
  const text = JSON.stringify(value);
  return text.includes("null") && hasInfinity(value) ? formatWithInfinity(value) : text;
}

function hasInfinity(value: Json | undefined): boolean {
  if (typeof value === "object" && value !== null) return Object.values(value).some(hasInfinity);
  return value === Infinity || value === -Infinity;
}

function formatWithInfinity(value: Json): string {
  if (typeof value === "number") return String(value).replace("Infinity", "1e999");
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(formatWithInfinity).join()}]`;
  const members = Object.entries(value).flatMap(([key, member]) =>
    member === undefined ? [] : `${JSON.stringify(key)}:${formatWithInfinity(member)}`,
  );
  return `{${members.join()}}`;
}

/** Returns the depth of value, or Infinity if it holds -0, which formatJson would change. */
function freezeParsed(value: Json): number {
  if (typeof value === "number") return Object.is(value, -0) ? Infinity : 0;
  if (typeof value !== "object" || value === null) return 0;
  const depth = freezeMembers(value) + 1;
  Object.freeze(value);
  return depth;
}

function freezeMembers(container: object): number {
  let depth = 0;
  if (Array.isArray(container)) {
    for (const element of container) depth = Math.max(depth, freezeParsed(element));
    return depth;
  }
  // Object.values would allocate an array for each object.
  for (const key in container) {
    const member = (container as Record<string, Json>)[key] as Json;
    if (typeof member === "number" || (typeof member === "object" && Object.hasOwn(container, key)))
      depth = Math.max(depth, freezeParsed(member));
  }
  return depth;
}

/** Compares arrays and plain objects by their content, and everything else by identity. */
export function areValuesEqual(first: unknown, second: unknown): boolean {
  if (Object.is(first, second)) return true;
  if (typeof first !== "object" || typeof second !== "object" || first === null || second === null) return false;
  const prototype = Object.getPrototypeOf(first);
  if (prototype !== Object.getPrototypeOf(second) || !(Array.isArray(first) || prototype === Object.prototype))
    return false;
  const entries = Object.entries(first);
  return (
    entries.length === Object.keys(second).length &&
    entries.every(([key, member]) => Object.hasOwn(second, key) && areValuesEqual(member, Reflect.get(second, key)))
  );
}

/** Returns the index of the quote that closes the string at startIndex, or the length of text. */
function findStringEnd(text: string, startIndex: number): number {
  for (let index = text.indexOf('"', startIndex + 1); index >= 0; index = text.indexOf('"', index + 1)) {
    let backslashCount = 0;
    while (text[index - 1 - backslashCount] === "\\") backslashCount++;
    if (backslashCount % 2 === 0) return index;
  }
  return text.length;
}

/** Calls visit for each of `[]{},:` outside the strings of text. The outermost brackets have depth 1. */
function visitPunctuation(text: string, visit: (index: number, depth: number) => void): void {
  let depth = 0;
  for (let index = 0; index < text.length; index++) {
    const character = text[index];
    if (character === '"') {
      index = findStringEnd(text, index);
    } else if (character === "{" || character === "[") visit(index, ++depth);
    else if (character === "}" || character === "]") visit(index, depth--);
    else if (character === "," || character === ":") visit(index, depth);
  }
}

/** Returns how deeply the arrays and objects of valid JSON are nested. */
export function measureDepth(text: string): number {
  let maxDepth = 0;
  visitPunctuation(text, (_, depth) => {
    maxDepth = Math.max(maxDepth, depth);
  });
  return maxDepth;
}

/** Returns the source text of the elements of an array, or of the alternating keys and values of an object. */
export function splitElements(text: string): string[] {
  const elements: string[] = [];
  let startIndex = -1;
  visitPunctuation(text, (index, depth) => {
    if (depth !== 1) return;
    const element = startIndex < 0 ? "" : text.slice(startIndex, index).trim();
    if (element !== "") elements.push(element);
    startIndex = index + 1;
  });
  return elements;
}

/** Returns the source text of each member of an object, which JSON.parse would not preserve. */
export function splitMembers(text: string): Map<string, string> {
  const elements = splitElements(text);
  const members = new Map<string, string>();
  for (let index = 1; index < elements.length; index += 2) {
    members.set(JSON.parse(elements[index - 1] as string), elements[index] as string);
  }
  return members;
}
