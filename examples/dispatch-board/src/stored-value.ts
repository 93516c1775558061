/** A JSON value in localStorage, which survives reloads and is shared by tabs. It fits useSyncExternalStore. */
export class StoredValue<Value> {
  readonly #listeners = new Set<() => void>();
  #cached: { text: string | null; value: Value };

  constructor(
    readonly key: string,
    readonly defaultValue: Value,
  ) {
    this.#cached = { text: null, value: defaultValue };
  }

  readonly get = (): Value => {
    const text = localStorage.getItem(this.key);
    if (text !== this.#cached.text) this.#cached = { text, value: text ? JSON.parse(text) : this.defaultValue };
    return this.#cached.value;
  };

  set(value: Value): void {
    localStorage.setItem(this.key, JSON.stringify(value));
    // The storage event fires only in the other tabs.
    for (const listener of this.#listeners) listener();
  }

  readonly subscribe = (listener: () => void): (() => void) => {
    this.#listeners.add(listener);
    addEventListener("storage", listener);
    return () => {
      this.#listeners.delete(listener);
      removeEventListener("storage", listener);
    };
  };
}
