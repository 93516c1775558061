import type { LogRecord } from "../eventlog/record.js";
import type { Json, LogEvent, Reducer, Transaction } from "../types.js";
import { checkKey, hasPrefix, sortKeys } from "./keys.js";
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

/** What a layer reads the keys from that it has not written. */
export interface Source {
  get(key: string): Json | undefined;
  /** Adds to keys all that start with prefix, and maybe deleted ones. */
  collectKeys(prefix: string, keys: Set<string>): void;
}

/** Holds writes on top of a base layer or, at the bottom, of stored values. */
export class Layer implements Transaction {
  readonly #base: Source;
  readonly #latest = new Map<string, Write>();
  /** The writes that can be rolled back, numbered consecutively from firstWrite. */
  #writes: Write[] = [];
  firstWrite = 0;
  /** Whether there was a get or scan since the last call of reduce began. */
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
    const write = this.#latest.get(key);
    return write ? write.value : this.#base.get(key);
  }

  scan(prefix: string): never[] {
    this.hasRead = true;
    const keys = new Set<string>();
    this.collectKeys(checkKey(prefix), keys);
    const entries = sortKeys(keys).map((key) => [key, this.get(key)]);
    return entries.filter(([, value]) => value !== undefined) as never[];
  }

  collectKeys(prefix: string, keys: Set<string>): void {
    this.#base.collectKeys(prefix, keys);
    for (const key of this.#latest.keys()) if (hasPrefix(key, prefix)) keys.add(key);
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
    const write = { key: checkKey(key), value, number: this.nextWrite, previous: this.#latest.get(key) };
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
      const event = predictedSeq ? this.#createPredictedEvent(record.event, predictedSeq) : record.event;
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
      if (this.#latest.get(write.key) === write) this.#latest.delete(write.key);
    }
  }

  /** Moves the writes of the bottom layer to its stored values, and returns them. */
  mergeIntoStored(): ViewChanges {
    const changes = Array.from(this.#latest.values(), ({ key, value }) => [key, value] as const);
    (this.#base as StoredView).applyChanges(changes);
    this.clear();
    return changes;
  }
}
