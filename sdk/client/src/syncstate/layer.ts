import type { LogRecord } from "../eventlog/record.js";
import type { Json, LogEvent, RangeOptions, Reducer, ScanOptions, Transaction } from "../types.js";
import { checkKey, createKeyRange, type KeyRange } from "./keys.js";
import { countOverlayKeys, listOverlayKeys, OrderedMap, type Source, scanSource } from "./overlay.js";
import type { StoredView, ViewChanges } from "./stored-view.js";
import { normalizeValue } from "./values.js";

interface Write {
  readonly key: string;
  /** Undefined hides the key of the layers below. */
  readonly value: Json | undefined;
  readonly number: number;
  /** The write of this layer that it hides. */
  previous: Write | undefined;
}

/** Holds writes on top of a base layer or, at the bottom, of stored values. */
export class Layer implements Transaction, Source {
  readonly #base: Source;
  readonly #latest = new OrderedMap<Write>();
  /** Is called with the prefix of each scan or count. */
  onScan: ((prefix: string) => void) | undefined;
  /** The writes that can be rolled back, numbered consecutively from firstWrite. */
  #writes: Write[] = [];
  firstWrite = 0;
  /** Whether there was a read since the last call of reduce began. */
  hasRead = false;
  /** The same for getSeq and the seq of an event with a predicted one. */
  hasReadSeq = false;
  #seq = 0;
  #isReducing = false;

  constructor(base: Source) {
    this.#base = base;
  }

  get nextWrite(): number {
    return this.firstWrite + this.#writes.length;
  }

  getSeq(): number {
    if (!this.#isReducing) throw new TypeError("getSeq is available only during a call of reduce");
    this.hasReadSeq = true;
    return this.#seq;
  }

  get(key: string): Json | undefined {
    this.hasRead = true;
    const write = this.#latest.entries.get(key);
    return write ? write.value : this.#base.get(key);
  }

  scan(prefix: string, options?: ScanOptions): never[] {
    return scanSource(this, this.#readRange(prefix, options)) as never[];
  }

  count(prefix: string, options?: RangeOptions): number {
    return this.countKeys(this.#readRange(prefix, options));
  }

  #readRange(prefix: string, options: ScanOptions | undefined): KeyRange {
    const range = createKeyRange(prefix, options);
    this.hasRead = true;
    this.onScan?.(prefix);
    return range;
  }

  listKeys(range: KeyRange): string[] {
    return listOverlayKeys(this.#base, this.#latest, range);
  }

  countKeys(range: KeyRange): number {
    return countOverlayKeys(this, this.#base, this.#latest, range);
  }

  /** The base of the bottom layer. */
  get stored(): StoredView {
    return this.#base as StoredView;
  }

  set(key: string, value: Json): void {
    this.#addWrite(key, normalizeValue(value));
  }

  delete(key: string): void {
    this.#addWrite(key, undefined);
  }

  #addWrite(key: string, value: Json | undefined): void {
    // Queries and rebase functions receive a Layer too, and no rollback or replay would cover their writes.
    if (!this.#isReducing) throw new TypeError("the view is read-only outside a call of reduce");
    const write = { key: checkKey(key), value, number: this.nextWrite, previous: this.#latest.entries.get(key) };
    this.#latest.set(key, write);
    this.#writes.push(write);
  }

  /** Returns the writes from number startWrite on. */
  listWrites(startWrite: number): readonly Write[] {
    return this.#writes.slice(startWrite - this.firstWrite);
  }

  clear(): void {
    if (this.#writes.length === 0) return;
    this.#latest.clear();
    this.#writes = [];
  }

  /** Applies record, or leaves the layer unchanged and throws what the reducer threw. */
  reduce(reducer: Reducer | undefined, record: LogRecord, predictedSeq = 0): void {
    this.hasRead = this.hasReadSeq = false;
    this.#seq = predictedSeq || record.seq;
    if (!reducer || record.isTombstone) return;
    const startWrite = this.nextWrite;
    this.#isReducing = true;
    try {
      const event = predictedSeq ? this.#createPredictedEvent(record.event, predictedSeq) : record.reducerEvent;
      if ((reducer(this, event) as unknown) instanceof Promise) {
        throw new TypeError("reduce returned a promise, but must be synchronous");
      }
    } catch (error) {
      this.rollBack(startWrite);
      throw error;
    } finally {
      this.#isReducing = false;
    }
  }

  /** Returns event with a seq whose read counts as a call of getSeq. It stays readable after the call of reduce. */
  #createPredictedEvent({ clientId, id, type, data, dataJson, conflictKeys }: LogEvent, seq: number): LogEvent {
    const layer = this;
    return Object.freeze({
      get seq() {
        layer.hasReadSeq = true;
        return seq;
      },
      clientId,
      id,
      type,
      data,
      dataJson,
      conflictKeys,
    });
  }

  /** Undoes the writes from number startWrite on. */
  rollBack(startWrite: number): void {
    while (this.nextWrite > startWrite) {
      const { key, previous } = this.#writes.pop() as Write;
      if (previous && previous.number >= this.firstWrite) this.#latest.set(key, previous);
      else this.#latest.delete(key);
    }
  }

  /** Forgets the writes before number endWrite, whose event the base now has. */
  release(endWrite: number): void {
    for (; this.firstWrite < endWrite; this.firstWrite++) {
      const write = this.#writes.shift() as Write;
      write.previous = undefined;
      if (this.#latest.entries.get(write.key) === write) this.#latest.delete(write.key);
    }
  }

  /** Moves the writes of the bottom layer to its stored values, and returns them. */
  mergeIntoStored(): ViewChanges {
    const { stored } = this;
    const changes: [string, Json | undefined][] = [];
    // On Hermes, an iterator of a Map costs eight times as much as forEach.
    this.#latest.entries.forEach(({ key, value }) => {
      changes.push([key, value]);
      stored.setValue(key, value);
    });
    this.clear();
    return changes;
  }
}
