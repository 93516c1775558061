import { expect, test } from "vitest";
import { getStartCursor } from "../src/eventlog/cursor.js";
import { IdList } from "../src/eventstream/id-list.js";
import { createPosition, formatPosition, parsePosition } from "../src/eventstream/token.js";

/** Returns a position in which each open ID is a range, as in a recovery after an atomic commit. */
function createSparsePosition(idCount: number) {
  const position = createPosition(getStartCursor("store"));
  const ids = Array.from({ length: idCount }, (_, index) => `täb${Math.floor(index / 1500)}.${2 * (index % 1500)}`);
  for (const id of ids) position.open.append(id);
  return { position, ids };
}

test("a list with many ranges and its token match an array", () => {
  const { position, ids } = createSparsePosition(6000);
  for (let step = 0; ids.length > 20; step++) {
    const id = step % 50 === 0 ? "x" : `täb${step % 5}.${(step * 7919) % 3000}`;
    const index = ids.indexOf(id);
    expect(position.open.has(id)).toBe(index >= 0);
    if (index >= 0) ids.splice(index, 1);
    else ids.push(id);
    position.open[index >= 0 ? "remove" : "append"](id);
    for (const resolvedId of ids.splice(0, 10)) position.open.remove(resolvedId);
    expect(position.open.size).toBe(ids.length);
    if (step % 20 > 0) continue;
    expect(parsePosition(formatPosition(position)).open.toArray()).toEqual(ids);
    const copy = new IdList(position.open.ranges);
    expect([copy.truncate(3 * step), copy.toArray()]).toEqual([ids.slice(3 * step), ids.slice(0, 3 * step)]);
  }
});

test("a change, a search and a token read no range of an unrelated segment", () => {
  const { position, ids } = createSparsePosition(6000);
  formatPosition(position);
  let readCount = 0;
  for (const range of position.open.ranges.slice(2000, 4000)) {
    const { f } = range;
    const get = () => {
      readCount++;
      return f;
    };
    Object.defineProperty(range, "f", { get });
  }
  position.open.remove(ids[0] as string);
  expect(position.open.has("täb3.3000")).toBe(false);
  position.open.append("täb3.3000");
  formatPosition(position);
  expect(readCount).toBe(0);
});
