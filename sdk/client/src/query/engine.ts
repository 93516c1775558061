// Queries on the app's view: the confirmed events plus the pending ones.
//
// A memoized query records a check for each of its reads, and runs again only if one fails. The checks are pulled, so
// the store holds no list of queries, and one that React discards during a render needs no cleanup.
import { sleep, TIME_SLICE_MS } from "../async.js";
import { LinealError } from "../errors.js";
import { createKeyRange, fromSortKey, type KeyRange, toSortKey } from "../syncstate/keys.js";
import type { LocalView } from "../syncstate/local-view.js";
import { areIndistinguishable } from "../syncstate/values.js";
import type { Json, KeyChange, QueryView, ViewIndex } from "../types.js";
import { createIndexRange, decodeViewKey } from "./index-keys.js";
import { createPauseMeter } from "./pause.js";
import { type Ordering, Projection } from "./projection.js";
import { ResultCache } from "./results.js";

/** Reports whether a read would still have the same result. */
type ReadCheck = () => boolean;

export interface QuerySource {
  readonly machine: { readonly localView: LocalView };
  readonly isViewOutdated: boolean;
}

/** Collects the changes below a prefix for one consumer. */
export interface KeyFeed {
  /** Returns the changes since the last call. The first call returns all entries. */
  takeChanges(): KeyChange[];
  close(): void;
}

export function validateIndexes(indexes: unknown = []): readonly ViewIndex<Json>[] {
  const isValid = (index?: ViewIndex<Json>) => typeof index?.prefix === "string" && typeof index.getKeys === "function";
  if (Array.isArray(indexes) && indexes.every(isValid)) return indexes;
  throw new LinealError("invalid", "indexes must be an array of objects with a string prefix and a function getKeys");
}

export class QueryEngine {
  readonly view: QueryView;
  readonly #source: QuerySource;
  readonly #projection: Projection;
  /** Receives the reads of the memoized query that is running. */
  #checks: ReadCheck[] | undefined;
  /** Subscriptions wait until then. */
  #resumeTime = 0;
  readonly #measurePause = createPauseMeter();

  constructor(source: QuerySource, indexes: readonly ViewIndex<Json>[]) {
    this.#source = source;
    this.#projection = new Projection(() => source.machine.localView, indexes);
    const getLayer = () => source.machine.localView.updateView();
    const [refuseWrite, refuseSeq] = [() => getLayer().delete(""), () => getLayer().getSeq()];
    this.view = {
      get: (key) => this.#getValue(key),
      scan: (prefix, options) => this.#scanRange(undefined, createKeyRange(prefix, options)) as never[],
      count: (prefix, options) => this.#countRange(undefined, createKeyRange(prefix, options)),
      scanIndex: (index, prefix = [], options) =>
        this.#scanRange(index ?? {}, createIndexRange(prefix, options)) as never[],
      countIndex: (index, prefix = [], options) => this.#countRange(index ?? {}, createIndexRange(prefix, options)),
      // JavaScript callers get the errors of a Layer.
      ...{ set: refuseWrite, delete: refuseWrite, getSeq: refuseSeq },
    };
  }

  #getValue(key: string): Json | undefined {
    const readValue = () => this.#source.machine.localView.updateView().get(key);
    let value = readValue();
    this.#checks?.push(() => {
      const previous = value;
      value = readValue();
      return areIndistinguishable(previous, value);
    });
    return value;
  }

  /** Returns the current ordering of index or, without one, of the view's keys. */
  #getOrdering(index: object | undefined): Ordering {
    this.#projection.update();
    if (!index) return this.#projection.keys;
    const ordering = this.#projection.indexes.get(index);
    if (!ordering) throw new LinealError("invalid", "the index is not an element of the store's option indexes");
    // An outdated view has values that the current getKeys is not written for.
    if (!this.#source.isViewOutdated) for (const error of ordering.failures.values()) throw error;
    return ordering;
  }

  #countRange(index: object | undefined, range: KeyRange): number {
    const countKeys = () => this.#getOrdering(index).sorted.countKeys(range);
    const keyCount = this.#runRead(countKeys);
    this.#checks?.push(() => countKeys() === keyCount);
    return keyCount;
  }

  #scanRange(index: object | undefined, range: KeyRange): unknown[] {
    const ordering = this.#runRead(() => this.#getOrdering(index));
    const sortKeys = ordering.sorted.listKeys(range);
    const keys = sortKeys.map(index ? decodeViewKey : fromSortKey);
    const readValues = () => keys.map((key) => this.#projection.values.get(key));
    let [values, version] = [readValues(), ordering.version];
    // It costs the smaller of the result and the changes since the last check.
    this.#checks?.push(() => {
      const isUnchanged = this.#getOrdering(index).isUnchanged(range, version, 4 * keys.length);
      version = ordering.version;
      if (isUnchanged) return true;
      const previous = values;
      values = readValues();
      return areIndistinguishable(sortKeys, ordering.sorted.listKeys(range)) && areIndistinguishable(previous, values);
    });
    return keys.map((key, position) => (index ? [key, values[position], sortKeys[position]] : [key, values[position]]));
  }

  /** The query may catch the error of read, whose cause a later change can remove. */
  #runRead<Result>(read: () => Result): Result {
    try {
      return read();
    } catch (error) {
      this.recordRead(() => false);
      throw error;
    }
  }

  /** Adds a read to the memoized query that is running, if there is one. */
  recordRead(check: ReadCheck): void {
    this.#checks?.push(check);
  }

  /** Implements Store.memoizeQuery. */
  memoizeQuery<Result>(query: (view: QueryView) => Result): () => Result {
    let checks: ReadCheck[] | undefined;
    const cache = new ResultCache<Result>();
    const isCurrent = () => {
      try {
        // A check adopts the state that it has seen, so a failure must be remembered.
        if (!checks?.every((check) => check())) checks = undefined;
      } catch {
        checks = undefined;
      }
      return checks !== undefined;
    };
    return () => {
      const [outerChecks, startTime] = [this.#checks, performance.now()];
      try {
        this.#checks = undefined;
        if (!isCurrent()) {
          const ownChecks: ReadCheck[] = [];
          this.#checks = ownChecks;
          cache.update(query(this.view));
          checks = ownChecks;
        }
        return cache.result;
      } finally {
        this.#checks = outerChecks;
        const usedChecks = checks;
        if (outerChecks) outerChecks.push(() => checks === usedChecks && isCurrent());
        else this.#chargeTime(startTime);
      }
    };
  }

  /** Counts the time since startTime as taken by subscriptions. */
  #chargeTime(startTime: number): void {
    this.#resumeTime = performance.now() + Math.max(this.#resumeTime - startTime, 0) + this.#measurePause(startTime);
  }

  /** Implements Store.prepareQueries. */
  prepareQueries(): Promise<void> | undefined {
    const updateProjection = () => (this.#projection.isInUse ? this.#projection.updateInSlices() : undefined);
    const pauseMs = this.#resumeTime - performance.now();
    return pauseMs > TIME_SLICE_MS ? sleep(pauseMs).then(updateProjection) : updateProjection();
  }

  async openFeed(prefix: string): Promise<KeyFeed> {
    const [projection, range] = [this.#projection, createKeyRange(prefix)];
    await projection.updateInSlices();
    // The consumer's value of each changed key. A key that comes and goes leaves no entry, which bounds the size.
    const previousValues = new Map<string, Json | undefined>();
    for (const sortKey of projection.keys.sorted.listKeys(range)) previousValues.set(fromSortKey(sortKey), undefined);
    const observer = (key: string, previous: Json | undefined) => {
      if (!toSortKey(key).startsWith(range.start)) return;
      if (!previousValues.has(key)) previousValues.set(key, previous);
      else if (areIndistinguishable(previousValues.get(key), projection.values.get(key))) previousValues.delete(key);
    };
    projection.observers.add(observer);
    return {
      takeChanges() {
        projection.update();
        const changes = Array.from(previousValues, ([key, previous]) => {
          return { key, value: projection.values.get(key), previous };
        });
        previousValues.clear();
        return changes;
      },
      close: () => void projection.observers.delete(observer),
    };
  }
}
