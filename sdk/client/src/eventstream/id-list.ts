/** The `f` of an ID that does not end in a counter. */
export const NO_COUNTER = -1;

/** The IDs p + f to p + (f + n - 1), or only p if f is NO_COUNTER. The names are those of the cursor token. */
export interface IdRange {
  readonly p: string;
  readonly f: number;
  readonly n: number;
}

function splitId(id: string): [prefix: string, counter: number] {
  const startIndex = id.lastIndexOf(".") + 1;
  const suffix = id.slice(startIndex);
  const isCounter = /^(0|[1-9]\d*)$/.test(suffix) && Number(suffix) < 2 ** 48;
  return isCounter ? [id.slice(0, startIndex), Number(suffix)] : [id, NO_COUNTER];
}

export function listIds({ p, f, n }: IdRange): string[] {
  return f === NO_COUNTER ? [p] : Array.from({ length: n }, (_, offset) => p + (f + offset));
}

/** Bounds the ranges that a message searches and packs. Each segment adds about 70 bytes to a token. */
const MAX_SEGMENT_RANGE_COUNT = 512;

/** Adjacent ranges of an IdList. A filter or a recovery can make a range of each pending event. */
export interface IdSegment {
  readonly ranges: IdRange[];
  /** For each prefix, limits of its counters in ranges. */
  readonly bounds: Map<string, readonly [first: number, end: number]>;
  /** Where the last search ended and the next begins, because most follow the order of the list. */
  searchIndex: number;
  /** Caches this segment's part of a token until ranges changes. */
  encoded?: string | undefined;
}

/** An ordered list of distinct event IDs. Consecutive IDs of the form <prefix>.<counter> take constant space. */
export class IdList {
  /** None is empty. */
  readonly segments: IdSegment[] = [];
  size = 0;

  constructor(ranges: readonly IdRange[] = []) {
    for (const range of ranges) this.#appendRange(range);
  }

  /** Returns a copy. */
  get ranges(): IdRange[] {
    return ([] as IdRange[]).concat(...this.segments.map(({ ranges }) => ranges));
  }

  append(id: string): void {
    const [prefix, counter] = splitId(id);
    const ranges = this.segments.at(-1)?.ranges ?? [];
    const last = ranges.at(-1);
    if (last && last.f !== NO_COUNTER && last.f + last.n === counter && last.p === prefix) {
      ranges.pop();
      this.size -= last.n;
      this.#appendRange({ ...last, n: last.n + 1 });
    } else {
      this.#appendRange({ p: prefix, f: counter, n: 1 });
    }
  }

  #appendRange(range: IdRange): void {
    let segment = this.segments.at(-1);
    if (!segment || segment.ranges.length >= MAX_SEGMENT_RANGE_COUNT) {
      segment = { ranges: [], bounds: new Map(), searchIndex: 0 };
      this.segments.push(segment);
    }
    const { f, n } = range;
    // Equal strings are compared faster if they are one object.
    const lastPrefix = segment.ranges.at(-1)?.p;
    const p = lastPrefix === range.p ? lastPrefix : range.p;
    const [first, end] = segment.bounds.get(p) ?? [f, f];
    segment.bounds.set(p, [Math.min(first, f), Math.max(end, f + n)]);
    segment.ranges.push({ p, f, n });
    segment.encoded = undefined;
    this.size += n;
  }

  remove(id: string): void {
    const [prefix, counter] = splitId(id);
    const segment = this.#findSegment(prefix, counter);
    if (!segment) return;
    const range = segment.ranges[segment.searchIndex] as IdRange;
    const parts = [
      { ...range, n: counter - range.f },
      { ...range, f: counter + 1, n: range.f + range.n - counter - 1 },
    ];
    segment.ranges.splice(segment.searchIndex, 1, ...parts.filter((part) => part.n > 0));
    segment.encoded = undefined;
    this.size--;
    if (segment.ranges.length === 0) this.segments.splice(this.segments.indexOf(segment), 1);
  }

  has(id: string): boolean {
    return this.#findSegment(...splitId(id)) !== undefined;
  }

  /** Returns the segment that has the ID, with searchIndex at its range. */
  #findSegment(prefix: string, counter: number): IdSegment | undefined {
    return this.segments.find((segment) => {
      const { ranges, bounds, searchIndex } = segment;
      const bound = bounds.get(prefix);
      if (!bound || counter < bound[0] || counter >= bound[1]) return false;
      return ranges.some((_, offset) => {
        segment.searchIndex = (searchIndex + offset) % ranges.length;
        const { p, f, n } = ranges[segment.searchIndex] as IdRange;
        return f <= counter && counter < f + n && p === prefix;
      });
    });
  }

  /** Keeps the first idCount IDs and returns the others. */
  truncate(idCount: number): string[] {
    const [removed, { ranges }] = [this.toArray().slice(idCount), this];
    this.segments.length = this.size = 0;
    for (const range of ranges)
      if (this.size < idCount) this.#appendRange({ ...range, n: Math.min(range.n, idCount - this.size) });
    return removed;
  }

  toArray(): string[] {
    return this.ranges.flatMap(listIds);
  }
}
