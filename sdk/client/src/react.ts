// React hooks. They accept any open Store and need no provider.
import { useMemo, useSyncExternalStore } from "react";
import type { Store } from "./api.js";
import type { Timer } from "./async.js";
import { areValuesEqual } from "./eventlog/json.js";
import type { LogEvent, Status, View } from "./types.js";

/** A busy store changes more often than a screen can show. The first change after a pause renders at once. */
const MIN_RENDER_INTERVAL_MS = 32;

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
  const selection = useMemo(() => new Selection<Result>(store), [store]);
  const getSnapshot = () => selection.getResult(select, dependency);
  return useSyncExternalStore(selection.subscribe, getSnapshot, getSnapshot);
}

class Selection<Result> {
  #cached: { result: Result; dependency: unknown } | undefined;
  #isStale = false;

  constructor(readonly store: Pick<Store, "subscribe">) {}

  getResult(select: () => Result, dependency: unknown): Result {
    const cached = this.#cached;
    if (cached && !this.#isStale && cached.dependency === dependency) return cached.result;
    const result = select();
    this.#cached = { result: cached && areValuesEqual(cached.result, result) ? cached.result : result, dependency };
    this.#isStale = false;
    return this.#cached.result;
  }

  readonly subscribe = (onChange: () => void): (() => void) => {
    let timer: Timer | undefined;
    let hasChanged = false;
    const render = () => {
      timer = hasChanged ? setTimeout(render, MIN_RENDER_INTERVAL_MS) : undefined;
      if (!hasChanged) return;
      hasChanged = false;
      onChange();
    };
    // The store may have changed since the first render.
    this.#isStale = true;
    const unsubscribe = this.store.subscribe(() => {
      this.#isStale = hasChanged = true;
      if (timer === undefined) render();
    });
    return () => {
      clearTimeout(timer);
      unsubscribe();
    };
  };
}
