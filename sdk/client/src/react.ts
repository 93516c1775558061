// React hooks. They accept any open Store and need no provider.
import { useMemo, useSyncExternalStore } from "react";
import type { Store } from "./api.js";
import { Notifier, type Timer } from "./async.js";
import { areValuesEqual } from "./eventlog/json.js";
import type { LogEvent, Status, View } from "./types.js";

/** A busy store changes more often than a screen can show. The first change after a pause renders at once. */
const MIN_RENDER_INTERVAL_MS = 32;
const throttleByStore = new WeakMap<object, RenderThrottle>();

/** A hook's last result, and the throttle's version and the dependency for which it is current. */
interface Selection<Result> {
  readonly throttle: RenderThrottle;
  result?: Result;
  version?: number;
  dependency?: unknown;
}

/** Returns the result of query on the view. It keeps its identity while arrays and plain objects stay equal. */
export function useView<Events, Values, Result>(
  store: Store<Events, Values>,
  query: (view: View<Values>) => Result,
): Result {
  return useSelection(store, () => store.query(query), query);
}

export function useSyncStatus<Events, Values>(store: Store<Events, Values>): Status {
  return useSelection(store, () => store.getStatus());
}

/** Returns the pending events as the view shows them. */
export function usePendingEvents<Events, Values>(store: Store<Events, Values>): LogEvent<Events>[] {
  return useSelection(store, () => store.getPendingEvents());
}

/** Calls select again only after a change of store or of dependency. */
function useSelection<Result>(store: Pick<Store, "subscribe">, select: () => Result, dependency?: unknown): Result {
  const selection = useMemo((): Selection<Result> => {
    const throttle = throttleByStore.get(store) ?? new RenderThrottle(store);
    throttleByStore.set(store, throttle);
    return { throttle };
  }, [store]);
  const { throttle } = selection;
  const getSnapshot = () => {
    if (selection.version !== throttle.version || selection.dependency !== dependency) {
      // A component that mounts or renders for another reason reads the current state, so the others must follow.
      throttle.expediteRender();
      const result = select();
      if (!areValuesEqual(selection.result, result)) selection.result = result;
      selection.version = throttle.version;
      selection.dependency = dependency;
    }
    return selection.result as Result;
  };
  return useSyncExternalStore(throttle.subscribe, getSnapshot, getSnapshot);
}

/** Notifies all hooks of a store together. With a timer for each, two could show different parts of an atomic commit. */
class RenderThrottle {
  /** Counts the store's changes. */
  version = 0;
  readonly #notifier = new Notifier();
  #timer: Timer | undefined;
  #hasChanged = false;

  /** The subscription lasts as long as store. */
  constructor(store: Pick<Store, "subscribe">) {
    store.subscribe(() => {
      this.version++;
      this.#hasChanged = true;
      if (!this.#timer) this.#renderChange();
    });
  }

  readonly subscribe = (listener: () => void) => this.#notifier.subscribe(listener);

  /** Renders a delayed change before the next paint. React permits no notification during a render. */
  expediteRender(): void {
    if (this.#hasChanged) queueMicrotask(() => this.#hasChanged && this.#renderChange());
  }

  #renderChange(): void {
    clearTimeout(this.#timer);
    this.#timer = this.#hasChanged ? setTimeout(() => this.#renderChange(), MIN_RENDER_INTERVAL_MS) : undefined;
    if (!this.#hasChanged) return;
    this.#hasChanged = false;
    this.#notifier.notify();
  }
}
