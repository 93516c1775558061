/** The `f` of an ID that does not end in a counter. */
export const NO_COUNTER = -1;

/** The IDs p + f to p + (f + n - 1), or only p if f is NO_COUNTER. The names are those of the cursor token. */
export interface IdRange {
  readonly p: string;
  readonly f: number;
  readonly n: number;
}

/** Matches the event IDs that commit assigns, which no other device draws. */
export const GENERATED_EVENT_ID_PATTERN = /^[\w-]{12}\.\d+$/;

export function splitId(id: string): [prefix: string, counter: number] {
  const startIndex = id.lastIndexOf(".") + 1;
  const suffix = id.slice(startIndex);
  const isCounter = /^(0|[1-9]\d*)$/.test(suffix) && Number(suffix) < 2 ** 48;
  return isCounter ? [id.slice(0, startIndex), Number(suffix)] : [id, NO_COUNTER];
}

/** Reports whether id has the prefix of earlierId and a higher counter. */
export function isLaterId(id: string, earlierId: string): boolean {
  const [[prefix, counter], [earlierPrefix, earlierCounter]] = [splitId(id), splitId(earlierId)];
  return prefix === earlierPrefix && counter > earlierCounter;
}

/** An ordered list of distinct event IDs. Consecutive IDs of the form <prefix>.<counter> take constant space. */
export class IdList {
  readonly ranges: IdRange[];

  constructor(ranges: readonly IdRange[] = []) {
    this.ranges = [...ranges];
  }

  get size(): number {
    return this.ranges.reduce((idCount, range) => idCount + range.n, 0);
  }

  append(id: string): void {
    const [prefix, counter] = splitId(id);
    const last = this.ranges.at(-1);
    if (last && last.f !== NO_COUNTER && last.f + last.n === counter && last.p === prefix) {
      this.ranges[this.ranges.length - 1] = { ...last, n: last.n + 1 };
    } else {
      this.ranges.push({ p: prefix, f: counter, n: 1 });
    }
  }

  remove(id: string): void {
    const [index, counter] = this.#findRange(id);
    const range = this.ranges[index];
    if (!range) return;
    const parts = [
      { ...range, n: counter - range.f },
      { ...range, f: counter + 1, n: range.f + range.n - counter - 1 },
    ];
    this.ranges.splice(index, 1, ...parts.filter((part) => part.n > 0));
  }

  has(id: string): boolean {
    return this.#findRange(id)[0] >= 0;
  }

  #findRange(id: string): [index: number, counter: number] {
    const [prefix, counter] = splitId(id);
    return [this.ranges.findIndex(({ p, f, n }) => f <= counter && counter < f + n && p === prefix), counter];
  }

  /** Keeps the first idCount IDs and returns the others. */
  truncate(idCount: number): string[] {
    const removed = this.toArray().slice(idCount);
    let remainingCount = idCount;
    for (const range of this.ranges.splice(0)) {
      if (remainingCount > 0) this.ranges.push({ ...range, n: Math.min(range.n, remainingCount) });
      remainingCount -= range.n;
    }
    return removed;
  }

  toArray(): string[] {
    return this.ranges.flatMap(({ p, f, n }) =>
      f === NO_COUNTER ? [p] : Array.from({ length: n }, (_, offset) => p + (f + offset)),
    );
  }
}
