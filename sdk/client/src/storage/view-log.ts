import { yieldToEventLoop } from "../async.js";
import { IS_INTERPRETED } from "../eventlog/bytes.js";
import { formatJson, parseJson } from "../eventlog/json.js";
import type { StoredView, ViewChanges } from "../syncstate/stored-view.js";
import type { Json } from "../types.js";
import type { Batch, LogName, Row, RowValue } from "./database.js";

/** Bounds the time that encoding or decoding one row blocks the page. */
const VIEW_ROW_KEY_COUNT = IS_INTERPRETED ? 1024 : 2048;
/** A row ends once it has this many characters. Browsers limit the size of a row and of a read. */
const VIEW_ROW_SIZE = 1 << 19;
/** What loading a row costs besides its bytes. It bounds the number of small rows. */
const ROW_OVERHEAD_SIZE = 1024;
/** The view log is rewritten when it exceeds twice the size of its last full copy by this much. */
const VIEW_SLACK_SIZE = 1 << 20;
/** A rolling copy ends once the changes beside it have this share of the weight that it supersedes. */
const ROLLING_CHANGE_SHARE = 0.25;
/**
 * A rolling copy that is behind ends at once when the log has grown by this factor. Its product with
 * 1 + ROLLING_CHANGE_SHARE must be below 2, or each copy could leave a larger log than it supersedes.
 */
const OVERDUE_GROWTH_FACTOR = 1.4;
/** A log of up to this multiple of the slack is copied at once. */
const MAX_SMALL_LOG_RATIO = 4;
/** A checkpoint copies at most this many keys for each that it changes, or one row's, whatever its predecessors wrote. */
const MAX_COPIES_PER_CHANGE = 4;

type Entry = readonly [key: string, value?: Json | undefined];

export interface ViewRow<Header> {
  /** Marks the rows of a full copy of the view. Those with 0 start one. */
  readonly copyIndex?: number | undefined;
  /** Marks the first row of a rolling copy. It is the first of the log only once that copy is complete. */
  readonly startsRollingCopy?: boolean | undefined;
  /** Follows the last row of a rolling copy: the weight of the rows since its first, and that of its own. */
  readonly weights?: readonly [total: number, copy: number] | undefined;
  /** A key without a value is deleted. */
  readonly changes: readonly (readonly [key: string, value?: Json])[];
  /** Is set on the last row of a checkpoint. */
  readonly header?: Header | undefined;
}

export interface ViewUpdate {
  /** The complete view. It is read before the transaction first yields. */
  readonly view: ViewChanges;
  /** Is undefined if view replaces the stored one. */
  readonly viewChanges: ViewChanges | undefined;
}

export function weighRow(value: RowValue): number {
  return value.length + ROW_OVERHEAD_SIZE;
}

function listEntries(changes: ViewChanges): Entry[] {
  if (!(changes instanceof Map)) return [...changes];
  const entries: Entry[] = [];
  // On Hermes, an iterator of a Map costs eight times as much as forEach.
  changes.forEach((value, key) => void entries.push([key, value]));
  return entries;
}

export function applyViewRows(view: StoredView, rows: readonly ViewRow<unknown>[]): void {
  for (const { copyIndex, changes } of rows) {
    if (copyIndex === 0) view.clear();
    view.applyChanges(changes);
  }
}

export async function encodeViewRows<Header>(
  entries: readonly Entry[],
  isCopy: boolean,
  header: Header,
  firstRowFields?: Pick<ViewRow<Header>, "startsRollingCopy" | "weights">,
): Promise<string[]> {
  const rows: string[] = [];
  for (let index = 0; ; await yieldToEventLoop()) {
    const changes: string[] = [];
    for (let size = 0; index < entries.length && changes.length < VIEW_ROW_KEY_COUNT && size < VIEW_ROW_SIZE; index++) {
      const entry = entries[index] as Entry;
      const change = formatJson(entry[1] === undefined ? [entry[0]] : [entry[0], entry[1]]);
      changes.push(change);
      size += change.length;
    }
    const isLast = index === entries.length;
    const row: ViewRow<Header> = {
      changes: [],
      ...(rows.length === 0 && firstRowFields),
      copyIndex: isCopy ? rows.length : undefined,
      header: isLast ? header : undefined,
    };
    rows.push(JSON.stringify(row).replace("[]", () => `[${changes.join()}]`));
    if (isLast) return rows;
  }
}

/**
 * A copy that many checkpoints write, as ordinary changes beside their own. A key is in it, or has changed since its
 * start. A large view would take seconds to copy at once, for which commits would wait.
 */
interface RollingCopy {
  readonly view: ViewChanges;
  /** A Map's iterator visits the keys of its start before any later one, with their current values. */
  readonly iterator: Iterator<Entry, undefined>;
  readonly keyCount: number;
  /** The last key and the total weight of the rows that it supersedes. */
  readonly supersededKey: number;
  readonly supersededWeight: number;
  /** Ends the limit on each checkpoint's part, under which a few large values could outgrow the log. */
  overdueWeight?: number;
  copiedCount: number;
  weight: number;
}

/** A log of ViewRows, whose changes add up to a view. */
export class ViewLog<Header> {
  lastKey = 0;
  #totalWeight = 0;
  #copyWeight = 0;
  /** Whether the last rolling copy is incomplete. If it was abandoned, the next copy is made at once, or short sessions would finish none. */
  #hasPartialCopy = false;
  #rollingCopy: RollingCopy | undefined;

  constructor(
    readonly name: LogName,
    readonly slackSize = VIEW_SLACK_SIZE,
  ) {}

  /** The result has no rolling copy, whose rows the storage may have refused. */
  clone(): ViewLog<Header> {
    const copy = new ViewLog<Header>(this.name, this.slackSize);
    [copy.lastKey, copy.#totalWeight, copy.#copyWeight] = [this.lastKey, this.#totalWeight, this.#copyWeight];
    copy.#hasPartialCopy = this.#hasPartialCopy;
    return copy;
  }

  /** Adds the rows of update to batch, and returns their size. */
  async addUpdate(
    { append, deleteThrough }: Batch,
    { view, viewChanges }: ViewUpdate,
    header: Header,
  ): Promise<number> {
    if (!viewChanges || this.#rollingCopy?.view !== view) this.#rollingCopy = undefined;
    const isDue = !this.#rollingCopy && this.#totalWeight > 2 * this.#copyWeight + this.slackSize;
    const mayRoll = !this.#hasPartialCopy && this.#totalWeight > MAX_SMALL_LOG_RATIO * this.slackSize;
    if (isDue && mayRoll && viewChanges && view instanceof Map) this.#startRollingCopy(view);
    const [rolling, isCopy] = [this.#rollingCopy, !viewChanges || (isDue && !this.#rollingCopy)];
    const entries = listEntries(isCopy ? view : (viewChanges ?? []));
    // A commit waits for the whole transaction.
    const maxCount = append.pending?.length ? 0 : Math.max(MAX_COPIES_PER_CHANGE * entries.length, VIEW_ROW_KEY_COUNT);
    const rows = rolling ? await this.#continueRollingCopy(rolling, maxCount) : [];
    const isComplete = rolling !== undefined && rolling.copiedCount === rolling.keyCount;
    const weights = isComplete ? ([this.#totalWeight - rolling.supersededWeight, rolling.weight] as const) : undefined;
    if (isCopy) deleteThrough[this.name] = this.lastKey;
    if (isComplete) [deleteThrough[this.name], this.#rollingCopy] = [rolling.supersededKey, undefined];
    for (const [index, value] of (await encodeViewRows(entries, isCopy, header, { weights })).entries()) {
      const row = { copyIndex: isCopy ? index : undefined, weights: index === 0 ? weights : undefined };
      this.#recordRow({ key: this.lastKey + 1, value }, row);
      rows.push(value);
    }
    append[this.name] = rows;
    return rows.reduce((size, value) => size + value.length, 0);
  }

  #startRollingCopy(view: ReadonlyMap<string, Json>): void {
    const [supersededKey, supersededWeight] = [this.lastKey, this.#totalWeight];
    const iterator = view.entries();
    this.#rollingCopy = {
      view,
      iterator,
      keyCount: view.size,
      supersededKey,
      supersededWeight,
      copiedCount: 0,
      weight: 0,
    };
  }

  /** Returns and records the rows that keep rolling in step with the changes so far. */
  async #continueRollingCopy(rolling: RollingCopy, maxCount: number): Promise<string[]> {
    const changeWeight = this.#totalWeight - rolling.supersededWeight - rolling.weight;
    const share = Math.min(changeWeight / (ROLLING_CHANGE_SHARE * rolling.supersededWeight), 1);
    if (share === 1) rolling.overdueWeight ??= OVERDUE_GROWTH_FACTOR * this.#totalWeight;
    const isOverdue = this.#totalWeight - rolling.weight > (rolling.overdueWeight ?? Infinity);
    const entries: Entry[] = [];
    for (
      ;
      rolling.copiedCount < share * rolling.keyCount && (isOverdue || entries.length < maxCount);
      rolling.copiedCount++
    ) {
      const { value } = rolling.iterator.next();
      if (value) entries.push(value);
    }
    const startsRollingCopy = this.lastKey === rolling.supersededKey || undefined;
    if (entries.length === 0 && !startsRollingCopy) return [];
    const rows = await encodeViewRows(entries, false, undefined, { startsRollingCopy });
    for (const value of rows) {
      this.#recordRow({ key: this.lastKey + 1, value }, { startsRollingCopy });
      rolling.weight += weighRow(value);
    }
    return rows;
  }

  async decodeRows(rows: readonly Row[] = []): Promise<ViewRow<Header>[]> {
    const decoded: ViewRow<Header>[] = [];
    for (const { key, value } of rows) {
      let row = parseJson(value as string) as unknown as ViewRow<Header>;
      if (row.startsRollingCopy && key !== this.lastKey + 1) row = { ...row, copyIndex: 0 };
      // Another owner has written the row.
      this.#rollingCopy = undefined;
      if (row.copyIndex !== 0 && key !== this.lastKey + 1)
        throw new Error(`the ${this.name} log has key ${key}, expected ${this.lastKey + 1}`);
      this.#recordRow({ key, value }, row);
      decoded.push(row);
      if (row.changes.length >= VIEW_ROW_KEY_COUNT / 8 || value.length >= VIEW_ROW_SIZE) await yieldToEventLoop();
    }
    return decoded;
  }

  #recordRow({ key, value }: Row, { copyIndex, startsRollingCopy, weights }: Partial<ViewRow<Header>>): void {
    this.lastKey = key;
    if (startsRollingCopy || weights || copyIndex === 0) this.#hasPartialCopy = Boolean(startsRollingCopy);
    if (weights) [this.#totalWeight, this.#copyWeight] = weights;
    this.#totalWeight = (copyIndex === 0 ? 0 : this.#totalWeight) + weighRow(value);
    if (copyIndex !== undefined) this.#copyWeight = this.#totalWeight;
  }
}
