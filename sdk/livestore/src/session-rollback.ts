// In LiveStore 0.4.0, a session's rollback invalidates neither its result cache, which materializers read too, nor its
// live queries. See journal/k425-livestore-rollback-leaves-stale-query.md.
import type { SqliteDb } from "@livestore/common";
import { SqliteDbWrapper, type StoreInternals } from "@livestore/livestore";
import { trackCounters } from "./auto-increment.js";

export type QueryInternals = Pick<StoreInternals, "reactivityGraph" | "sqliteDbWrapper" | "tableRefs" | "isShutdown">;

interface WrapperInternals {
  readonly db: SqliteDb;
  resultCache: object;
}

/** A store is unknown until the app's `boot` has returned. */
const rollbackListeners = new WeakMap<object, (changeset: Uint8Array) => void>();
const rolledBackDuringBoot = new WeakSet<object>();

export function installSessionRollback(): void {
  const { prototype } = SqliteDbWrapper;
  prototype.withChangeset = new Proxy(prototype.withChangeset, {
    apply(target, wrapper: WrapperInternals, parameters) {
      trackCounters(wrapper.db);
      return Reflect.apply(target, wrapper, parameters);
    },
  });
  prototype.rollback = new Proxy(prototype.rollback, {
    apply(target, wrapper: WrapperInternals, [changeset]) {
      trackCounters(wrapper.db);
      Reflect.apply(target, wrapper, [changeset]);
      wrapper.resultCache = Reflect.construct(wrapper.resultCache.constructor, []);
      const listener = rollbackListeners.get(wrapper);
      if (listener) listener(changeset);
      else rolledBackDuringBoot.add(wrapper);
    },
  });
}

/** Adds the tables of each rollback to the refresh that ends its rebase, so that no subscription sees a part of it. */
export function refreshAfterRollbacks(store: QueryInternals): void {
  const { reactivityGraph, sqliteDbWrapper, tableRefs } = store;
  if (rollbackListeners.has(sqliteDbWrapper)) return;
  const staleRefs = new Set(rolledBackDuringBoot.has(sqliteDbWrapper) ? Object.values(tableRefs) : []);
  reactivityGraph.setRefs = new Proxy(reactivityGraph.setRefs, {
    apply(target, graph, [refs, options]) {
      const allRefs = [...refs, ...[...staleRefs].map((ref) => [ref, null])];
      staleRefs.clear();
      Reflect.apply(target, graph, [allRefs, options]);
    },
  });
  const refreshTables = () => staleRefs.size > 0 && !store.isShutdown && reactivityGraph.setRefs([]);
  rollbackListeners.set(sqliteDbWrapper, (changeset) => {
    // A rebase without new events has no refresh.
    if (staleRefs.size === 0) queueMicrotask(refreshTables);
    // A changeset has the null-terminated names of its tables. A value that matches one only causes a needless refresh.
    const text = new TextDecoder().decode(changeset);
    for (const [name, ref] of Object.entries(tableRefs)) if (text.includes(`${name}\0`)) staleRefs.add(ref);
  });
  refreshTables();
}
