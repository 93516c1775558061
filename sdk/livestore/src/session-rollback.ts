// In LiveStore 0.4.0, a session's rollback invalidates neither its result cache, which materializers read too, nor its
// live queries. See journal/k425-livestore-rollback-leaves-stale-query.md.
import type { SqliteDb } from "@livestore/common";
import { EventSequenceNumber, type LiveStoreSchema } from "@livestore/common/schema";
import { SqliteDbWrapper, type StoreInternals } from "@livestore/livestore";
import { revertChangesets } from "./changesets.js";
import type { LocalEvent, SeqNum } from "./handshake.js";
import { choosePendingName, runMaterializer, runTrial } from "./trials.js";
import { guardRollbacks } from "./unique-indexes.js";

export type QueryInternals = Pick<StoreInternals, "reactivityGraph" | "sqliteDbWrapper" | "tableRefs" | "isShutdown">;

interface WrapperInternals {
  readonly db: SqliteDb;
  resultCache: object;
}

/** A store is unknown until the app's `boot` has returned. */
const rollbackListeners = new WeakMap<object, (changeset: Uint8Array) => void>();
const rolledBackDuringBoot = new WeakSet<object>();
/** During `boot`, only the changeset of a pending event leads to the session's database. */
const databaseByChangeset = new WeakMap<object, SqliteDb>();

export function installSessionRollback(): void {
  const { prototype } = SqliteDbWrapper;
  prototype.withChangeset = new Proxy(prototype.withChangeset, {
    apply(target, wrapper: WrapperInternals, parameters) {
      const result = Reflect.apply(target, wrapper, parameters);
      databaseByChangeset.set(result.changeset, wrapper.db);
      return result;
    },
  });
  prototype.rollback = new Proxy(prototype.rollback, {
    apply(target, wrapper: WrapperInternals, [changeset]) {
      guardRollbacks(wrapper.db);
      Reflect.apply(target, wrapper, [changeset]);
      wrapper.resultCache = Reflect.construct(wrapper.resultCache.constructor, []);
      const listener = rollbackListeners.get(wrapper);
      if (listener) listener(changeset);
      else rolledBackDuringBoot.add(wrapper);
    },
  });
}

/** Tries the rebases of one session. A materializer that failed in the rebase itself would end the session. */
export class RebaseTrials {
  /** It is kept because a failed event has no changeset that leads to it. */
  #database: SqliteDb | undefined;

  /** Returns the type with which each event of pending applies after newEvents have replaced rollbackEvents. */
  chooseNames(
    schema: LiveStoreSchema,
    rollbackEvents: readonly LocalEvent[],
    newEvents: readonly LocalEvent[],
    pending: readonly LocalEvent[],
    upstreamHead: SeqNum,
  ): string[] {
    this.#database ??= pending.map(({ meta }) => databaseByChangeset.get(meta.sessionChangeset)).find(Boolean);
    const database = this.#database;
    if (!database || pending.length === 0) return [];
    guardRollbacks(database);
    return runTrial(database, () => {
      revertChangesets(database, [...rollbackEvents, ...pending]);
      for (const event of newEvents) runMaterializer(database, schema, event);
      let head = newEvents.at(-1)?.seqNum ?? upstreamHead;
      return pending.map((event) => {
        const numbers = EventSequenceNumber.Client.nextPair({ seqNum: head, isClient: event.seqNum.client > 0 });
        head = numbers.seqNum;
        const { name } = choosePendingName(database, schema, { ...event, ...numbers });
        runMaterializer(database, schema, { ...event, ...numbers, name });
        return name;
      });
    });
  }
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
