import type { Json } from "../types.js";
import type { KeyRange } from "./keys.js";
import { OrderedMap, type Source } from "./overlay.js";

/** Lists keys with their new values. A key without a value is deleted. */
export type ViewChanges = Iterable<readonly [key: string, value?: Json | undefined]>;

/** changedKeys may exceed the number of values by this many. Beyond that, the app has stopped its queries. */
const CHANGED_KEY_SLACK = 1 << 16;

/** The values of the confirmed view. */
export class StoredView implements Source {
  readonly values: ReadonlyMap<string, Json>;
  /**
   * Collects the keys that may have changed in the app's view, for the reader that has assigned it.
   * It becomes undefined when any key may have.
   */
  changedKeys: Set<string> | undefined;
  readonly #map: OrderedMap<Json>;

  constructor(values = new Map<string, Json>()) {
    this.values = values;
    this.#map = new OrderedMap(values);
  }

  get(key: string): Json | undefined {
    return this.values.get(key);
  }

  listKeys(range: KeyRange): string[] {
    return this.#map.sorted.listKeys(range);
  }

  countKeys(range: KeyRange): number {
    return this.#map.sorted.countKeys(range);
  }

  applyChanges(changes: ViewChanges): void {
    for (const change of changes) this.setValue(change[0], change[1]);
  }

  setValue(key: string, value: Json | undefined): void {
    if (value === undefined) this.#map.delete(key);
    else this.#map.set(key, value);
    if (this.changedKeys) this.markChanged(key);
  }

  markChanged(key: string): void {
    if ((this.changedKeys?.add(key).size ?? 0) > this.values.size + CHANGED_KEY_SLACK) this.changedKeys = undefined;
  }

  clear(): void {
    this.#map.clear();
    this.changedKeys = undefined;
  }
}
