import { TIME_SLICE_MS, yieldToEventLoop } from "../async.js";
import { getMessage, LinealError } from "../errors.js";
import { type KeyRange, toSortKey } from "../syncstate/keys.js";
import type { LocalView } from "../syncstate/local-view.js";
import { SortedKeys } from "../syncstate/sorted-keys.js";
import type { StoredView } from "../syncstate/stored-view.js";
import { areIndistinguishable } from "../syncstate/values.js";
import type { Json, ViewIndex } from "../types.js";
import { encodeIndexEntry } from "./index-keys.js";

/** An ordering remembers between this many and twice as many changes. */
const RECENT_CHANGE_COUNT = 2048;
const KEYS_PER_CLOCK_READ = 64;
const NO_ENTRIES: readonly string[] = [];

/** The sort keys of the view or of one index, and which of them have changed lately. */
export class Ordering {
  readonly sorted = new SortedKeys();
  /** Counts the changes. */
  version = 0;
  readonly #recentChanges: string[] = [];

  /** Follows the addition or removal of sortKey, or a change of its value. */
  recordChange(sortKey: string): void {
    this.version++;
    if (this.#recentChanges.push(sortKey) > 2 * RECENT_CHANGE_COUNT) this.#recentChanges.splice(0, RECENT_CHANGE_COUNT);
  }

  /** Reports whether at most maxChangeCount changes have followed version, and none is in range. */
  isUnchanged({ start, end }: KeyRange, version: number, maxChangeCount: number): boolean {
    const changeCount = this.version - version;
    if (changeCount === 0) return true;
    if (changeCount > Math.min(maxChangeCount, this.#recentChanges.length)) return false;
    return !this.#recentChanges.slice(-changeCount).some((sortKey) => sortKey >= start && sortKey < end);
  }
}

export class IndexOrdering extends Ordering {
  /** The values on which getKeys has failed. */
  readonly failures = new Map<string, LinealError>();
  /** Calling getKeys on the old value instead would leave wrong entries if it is not deterministic. */
  readonly #entriesByKey = new Map<string, string | readonly string[]>();

  constructor(readonly definition: ViewIndex<Json>) {
    super();
  }

  updateKey(key: string, value: Json | undefined): void {
    if (!key.startsWith(this.definition.prefix)) return;
    const stored = this.#entriesByKey.get(key) ?? NO_ENTRIES;
    const previous = typeof stored === "string" ? [stored] : stored;
    this.failures.delete(key);
    const entries = value === undefined ? NO_ENTRIES : this.#encodeEntries(key, value);
    for (let index = 0; index < previous.length; index++) {
      const entry = previous[index] as string;
      if (entry === entries[index]) continue;
      this.sorted.delete(entry);
      this.recordChange(entry);
    }
    for (let index = 0; index < entries.length; index++) {
      const entry = entries[index] as string;
      if (entry !== previous[index]) this.sorted.add(entry);
      this.recordChange(entry);
    }
    if (entries.length === 0) this.#entriesByKey.delete(key);
    else if (entries.length > 1) this.#entriesByKey.set(key, entries);
    else if (entries[0] !== stored) this.#entriesByKey.set(key, entries[0] as string);
  }

  #encodeEntries(key: string, value: Json): readonly string[] {
    try {
      const entries = this.definition.getKeys(value, key).map((indexKey) => encodeIndexEntry(indexKey, key));
      return entries.length > 1 ? [...new Set(entries)] : entries;
    } catch (cause) {
      this.failures.set(
        key,
        new LinealError("invalid", `getKeys of view key "${key}": ${getMessage(cause)}`, { cause }),
      );
      return NO_ENTRIES;
    }
  }
}

/**
 * A copy of the app's view, with its orderings. It follows the view by comparing values, so it needs no knowledge of
 * rebases, snapshots, recoveries or other tabs: they only differ in the keys that it has to compare. It shares the
 * values, and is empty until its first update.
 */
export class Projection {
  readonly values = new Map<string, Json>();
  readonly keys = new Ordering();
  readonly indexes: ReadonlyMap<unknown, IndexOrdering>;
  /** Each learns of a changed key and its previous value. */
  readonly observers = new Set<(key: string, previous: Json | undefined) => void>();
  readonly #indexList: readonly IndexOrdering[];
  readonly #getView: () => LocalView;
  #view: LocalView | undefined;
  #stored: StoredView | undefined;
  /** The keys that remain to be compared from an earlier changedKeys. */
  #backlog: string[] = [];
  #slicedUpdate: Promise<void> | undefined;

  constructor(getView: () => LocalView, definitions: readonly ViewIndex<Json>[]) {
    this.#getView = getView;
    this.indexes = new Map(definitions.map((definition) => [definition, new IndexOrdering(definition)]));
    this.#indexList = [...this.indexes.values()];
  }

  /** Whether it has had an update, or has indexes. */
  get isInUse(): boolean {
    return this.#view !== undefined || this.indexes.size > 0;
  }

  /** Follows the view until deadline, and returns the number of keys that remain. Only with 0 may it be read. */
  update(deadline = Infinity): number {
    const view = this.#getView();
    view.updateView();
    const { stored } = view;
    if (view !== this.#view) this.#view?.forEachPendingKey((key) => stored.markChanged(key));
    this.#view = view;
    if (stored !== this.#stored || !stored.changedKeys) {
      this.#backlog = [...stored.values.keys()].concat([...this.values.keys()]);
      view.forEachPendingKey((key) => this.#backlog.push(key));
      this.#stored = stored;
      stored.changedKeys = new Set();
    }
    const { changedKeys } = stored;
    for (let keyCount = 1; this.#backlog.length + changedKeys.size > 0; keyCount++) {
      if (this.#backlog.length === 0) {
        this.#backlog = [...changedKeys];
        changedKeys.clear();
      }
      const key = this.#backlog.pop() as string;
      this.#updateKey(key, view.get(key));
      if (keyCount % KEYS_PER_CLOCK_READ === 0 && performance.now() >= deadline) break;
    }
    return this.#backlog.length + changedKeys.size;
  }

  /** Is like update, and lets other tasks run. It returns undefined if one time slice has sufficed. */
  updateInSlices(): Promise<void> | undefined {
    if (this.#slicedUpdate) return this.#slicedUpdate;
    let remainingCount = this.update(performance.now() + TIME_SLICE_MS);
    const finishUpdate = async () => {
      for (let sliceMs = TIME_SLICE_MS; remainingCount > 0;) {
        await yieldToEventLoop();
        const previousCount = remainingCount;
        remainingCount = this.update(performance.now() + sliceMs);
        // A catch-up changes keys faster than these slices compare them.
        if (remainingCount >= previousCount) sliceMs *= 1.5;
      }
      this.#slicedUpdate = undefined;
    };
    if (remainingCount > 0) this.#slicedUpdate = finishUpdate();
    return this.#slicedUpdate;
  }

  #updateKey(key: string, value: Json | undefined): void {
    const previous = this.values.get(key);
    if (value === previous) return;
    if (value === undefined) this.values.delete(key);
    else this.values.set(key, value);
    if (areIndistinguishable(previous, value)) return;
    const sortKey = toSortKey(key);
    if (value === undefined) this.keys.sorted.delete(sortKey);
    else if (previous === undefined) this.keys.sorted.add(sortKey);
    this.keys.recordChange(sortKey);
    for (const index of this.#indexList) index.updateKey(key, value);
    if (this.observers.size > 0) for (const observer of this.observers) observer(key, previous);
  }
}
