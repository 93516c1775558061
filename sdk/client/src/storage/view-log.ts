import { yieldToEventLoop } from "../async.js";
import { formatJson, parseJson } from "../eventlog/json.js";
import type { StoredView, ViewChanges } from "../syncstate/stored-view.js";
import type { Json } from "../types.js";
import type { Batch, LogName, Row, RowValue } from "./database.js";

/** Bounds the time that encoding or decoding one row blocks the page. */
const VIEW_ROW_KEY_COUNT = 2048;
/** A row ends once it has this many characters. Browsers limit the size of a row and of a read. */
const VIEW_ROW_SIZE = 1 << 19;
/** What loading a row costs besides its bytes. It bounds the number of small rows. */
const ROW_OVERHEAD_SIZE = 1024;
/** The view log is rewritten when it exceeds twice the size of its last full copy by this much. */
const VIEW_SLACK_SIZE = 1 << 20;

export interface ViewRow<Header> {
  /** Marks the rows of a full copy of the view. Those with 0 start one. */
  readonly copyIndex?: number | undefined;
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

export function applyViewRows(view: StoredView, rows: readonly ViewRow<unknown>[]): void {
  for (const { copyIndex, changes } of rows) {
    if (copyIndex === 0) view.clear();
    view.applyChanges(changes);
  }
}

export async function encodeViewRows<Header>(
  entries: (readonly [string, (Json | undefined)?])[],
  isCopy: boolean,
  header: Header,
): Promise<string[]> {
  const rows: string[] = [];
  for (let index = 0; ; await yieldToEventLoop()) {
    const changes: string[] = [];
    for (let size = 0; index < entries.length && changes.length < VIEW_ROW_KEY_COUNT && size < VIEW_ROW_SIZE; index++) {
      const entry = entries[index] as (typeof entries)[number];
      const change = formatJson(entry[1] === undefined ? [entry[0]] : [entry[0], entry[1]]);
      changes.push(change);
      size += change.length;
    }
    const isLast = index === entries.length;
    const row: ViewRow<Header> = {
      changes: [],
      copyIndex: isCopy ? rows.length : undefined,
      header: isLast ? header : undefined,
    };
    rows.push(JSON.stringify(row).replace("[]", () => `[${changes.join()}]`));
    if (isLast) return rows;
  }
}

/** A log of ViewRows, whose changes add up to a view. */
export class ViewLog<Header> {
  lastKey = 0;
  #totalWeight = 0;
  #copyWeight = 0;

  constructor(readonly name: LogName) {}

  clone(): ViewLog<Header> {
    const copy = new ViewLog<Header>(this.name);
    [copy.lastKey, copy.#totalWeight, copy.#copyWeight] = [this.lastKey, this.#totalWeight, this.#copyWeight];
    return copy;
  }

  /** Adds the rows of update to batch, and returns their size. */
  async addUpdate(
    { append, deleteThrough }: Batch,
    { view, viewChanges }: ViewUpdate,
    header: Header,
  ): Promise<number> {
    const isCopy = !viewChanges || this.#totalWeight > 2 * this.#copyWeight + VIEW_SLACK_SIZE;
    const rows = await encodeViewRows([...(isCopy ? view : viewChanges)], isCopy, header);
    append[this.name] = rows;
    if (isCopy) deleteThrough[this.name] = this.lastKey;
    for (const [index, value] of rows.entries())
      this.#recordRow({ key: this.lastKey + 1, value }, isCopy ? index : undefined);
    return rows.reduce((size, value) => size + value.length, 0);
  }

  async decodeRows(rows: readonly Row[] = []): Promise<ViewRow<Header>[]> {
    const decoded: ViewRow<Header>[] = [];
    for (const { key, value } of rows) {
      const row = parseJson(value as string) as unknown as ViewRow<Header>;
      if (row.copyIndex !== 0 && key !== this.lastKey + 1)
        throw new Error(`the ${this.name} log has key ${key}, expected ${this.lastKey + 1}`);
      this.#recordRow({ key, value }, row.copyIndex);
      decoded.push(row);
      if (row.changes.length >= VIEW_ROW_KEY_COUNT / 8 || value.length >= VIEW_ROW_SIZE) await yieldToEventLoop();
    }
    return decoded;
  }

  #recordRow({ key, value }: Row, copyIndex: number | undefined): void {
    this.lastKey = key;
    this.#totalWeight = (copyIndex === 0 ? 0 : this.#totalWeight) + weighRow(value);
    if (copyIndex !== undefined) this.#copyWeight = this.#totalWeight;
  }
}
