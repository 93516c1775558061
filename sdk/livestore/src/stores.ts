// Neither an adapter nor a provider is given the Store. LiveStore 0.4.0 assigns each one to a property of the global
// __debugLiveStore before it returns it, also in production builds.
import type { ClientSession } from "@livestore/common";
import { Store } from "@livestore/livestore";
import type { Scope } from "@livestore/utils/effect";
import { omitSkippedEvents } from "./event-stream.js";
import { type CommitInternals, type EventEncoder, guardCommits } from "./json-args.js";
import { type QueryInternals, refreshAfterRollbacks } from "./session-rollback.js";

export interface StoreInternals extends QueryInternals {
  readonly clientSession: ClientSession;
  readonly effectContext: { readonly lifetimeScope: Scope.Scope };
  readonly syncProcessor: EventEncoder;
  /** Makes the store's methods throw. */
  isShutdown: boolean;
}

type SyncState = ClientSession["leaderThread"]["syncState"];

const INTERNALS_KEY = Symbol.for("livestore.StoreInternals");

let callbacks: WeakMap<SyncState, (store: StoreInternals) => void> | undefined;

/** Calls callback before the app's `boot`. The internals are a class field, which no setter of a prototype would get. */
function observeConstruction(callback: (store: CommitInternals, internals: StoreInternals) => void): void {
  const handler: ProxyHandler<CommitInternals> = {
    set(store, key, value) {
      if (key === INTERNALS_KEY) callback(store, value);
      return Reflect.set(store, key, value);
    },
  };
  const construct: ProxyHandler<typeof Object>["construct"] = (base, parameters, newTarget) =>
    new Proxy(Reflect.construct(base, parameters, newTarget), handler);
  Object.setPrototypeOf(Store, new Proxy(Object.getPrototypeOf(Store), { construct }));
}

/** Calls callback before the app gets the store whose leader has syncState. A later call replaces the callback. */
export function observeStore(syncState: SyncState, callback: (store: StoreInternals) => void): void {
  if (!callbacks) {
    callbacks = new WeakMap();
    observeConstruction((store, { clientSession, syncProcessor }) => {
      if (callbacks?.has(clientSession.leaderThread.syncState)) guardCommits(store, syncProcessor);
    });
    const globals = globalThis as { __debugLiveStore?: object };
    globals.__debugLiveStore = new Proxy(globals.__debugLiveStore ?? {}, {
      set(target, storeId, value) {
        const store: StoreInternals | undefined = value?.[INTERNALS_KEY];
        if (store) {
          refreshAfterRollbacks(store);
          const { events, syncState } = store.clientSession.leaderThread;
          events.stream = omitSkippedEvents(events.stream, value.schema);
          callbacks?.get(syncState)?.(store);
          callbacks?.delete(syncState);
        }
        return Reflect.set(target, storeId, value);
      },
    });
  }
  callbacks.set(syncState, callback);
}
