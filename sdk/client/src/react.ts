// React hooks. They accept any open Store and need no provider.
import { type DependencyList, useMemo, useSyncExternalStore } from "react";
import type { Store } from "./api.js";
import { Notifier, sleep } from "./async.js";
import { createPauseMeter } from "./query/pause.js";
import { ResultCache } from "./query/results.js";
import type { LogEvent, QueryView, Status } from "./types.js";

/** A busy store changes more often than a screen can show. The first change after a pause renders at once. */
const MIN_RENDER_INTERVAL_MS = 32;
const throttleByStore = new WeakMap<object, RenderThrottle>();

type ObservedStore = Pick<Store, "subscribe" | "prepareQueries">;

interface RenderThrottle {
  /** Counts the store's changes. */
  version: number;
  subscribe(listener: () => void): () => void;
  /** Renders a delayed change before the next paint. */
  flushChange(): void;
}

/** A hook's last result, and the throttle's version and the dependency for which it is current. */
interface Selection<Result> {
  cache: ResultCache<Result>;
  version?: number;
  dependency?: unknown;
}

/**
 * Returns the result of query on the view, which keeps its identity while arrays and plain objects stay equal. query
 * runs again if something that it has read changes, and if dependencies do. By default that is the function itself.
 */
export function useView<Events, Values, Result>(
  store: Store<Events, Values>,
  query: (view: QueryView<Values>) => Result,
  dependencies: DependencyList = [query],
): Result {
  // biome-ignore lint/correctness/useExhaustiveDependencies: The caller lists what query captures.
  const getResult = useMemo(() => store.memoizeQuery(query), [store, ...dependencies]);
  return useSelection(store, getResult, getResult);
}

export function useSyncStatus<Events, Values>(store: Store<Events, Values>): Status {
  return useSelection(store, () => store.getStatus());
}

/** Returns the pending events as the view shows them. */
export function usePendingEvents<Events, Values>(store: Store<Events, Values>): LogEvent<Events>[] {
  return useSelection(store, () => store.getPendingEvents());
}

/** Calls select again only after a change of store or of dependency. */
function useSelection<Result>(store: ObservedStore, select: () => Result, dependency?: unknown): Result {
  const [throttle, selection] = useMemo((): [RenderThrottle, Selection<Result>] => {
    const shared = throttleByStore.get(store) ?? createThrottle(store);
    throttleByStore.set(store, shared);
    return [shared, { cache: new ResultCache() }];
  }, [store]);
  const getSnapshot = () => {
    if (selection.version !== throttle.version || selection.dependency !== dependency) {
      // A component that mounts or renders for another reason reads the current state, so the others must follow.
      throttle.flushChange();
      selection.cache.update(select());
      selection.version = throttle.version;
      selection.dependency = dependency;
    }
    return selection.cache.result;
  };
  return useSyncExternalStore(throttle.subscribe, getSnapshot, getSnapshot);
}

/** Notifies all hooks of a store together. With a timer for each, two could show different parts of an atomic commit. */
function createThrottle(store: ObservedStore): RenderThrottle {
  const [notifier, measurePause] = [new Notifier(), createPauseMeter()];
  let [isRunning, hasChanged] = [false, false];
  const render = () => {
    if (!hasChanged) return;
    hasChanged = false;
    notifier.notify();
  };
  const renderChanges = async () => {
    for (isRunning = true; hasChanged; isRunning = hasChanged) {
      const prepared = store.prepareQueries();
      if (prepared) await prepared;
      const startTime = performance.now();
      render();
      // React renders in a microtask, which is ahead of this one.
      await Promise.resolve();
      await sleep(Math.max(MIN_RENDER_INTERVAL_MS, measurePause(startTime)));
    }
  };
  const throttle: RenderThrottle = {
    version: 0,
    subscribe: (listener) => notifier.subscribe(listener),
    // React permits no notification during a render.
    flushChange: () => hasChanged && queueMicrotask(render),
  };
  // The subscription lasts as long as store.
  store.subscribe(() => {
    throttle.version++;
    hasChanged = true;
    if (!isRunning) void renderChanges();
  });
  return throttle;
}
