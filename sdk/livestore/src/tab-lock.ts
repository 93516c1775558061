// The Web Locks of a guarded tab: the web adapter's lock for the leader's tab, a marker, and one each for
// its start and its sessionId.
import { deriveController } from "@lineal/client/protocol";
import type { ClientSession } from "@livestore/common";
import { Effect, ExecutionStrategy, Fiber, FiberRef, Option, Scope } from "@livestore/utils/effect";
import { createSessionToken } from "./confirmations.js";

type LockCallback = (lock: Lock | null) => unknown;

const TAB_LOCK_PREFIX = "livestore-tab-lock-";
const MARKER_PREFIX = "lineal-guarded-tab-";
const START_PREFIX = "lineal-starting-tab-";
const SESSION_PREFIX = "lineal-session-";

/** Aborts before the adapter of the fiber releases the leader's lock. */
const releaseController = FiberRef.unsafeMake<AbortController | undefined>(undefined);
let isRequestWrapped = false;
/** Only the first of a tab's open sessions saves its suffix. Otherwise a reload would give it that of the last. */
const firstSessionSignalByKey = new Map<string, AbortSignal>();

/**
 * Ends the adapter's start and releases its lock with the store's scope. LiveStore does neither until the start has
 * finished. Outside a tab it does nothing.
 */
export function guardTabLock<Value, Failure, Services>(
  storeId: string,
  startAdapter: Effect.Effect<Value, Failure, Services>,
): Effect.Effect<Value, Failure, Services | Scope.Scope> {
  if (!hasTabLocks()) return startAdapter;
  if (!isRequestWrapped) wrapRequest();
  return Effect.gen(function* () {
    const controller = new AbortController();
    let startingFiber = Option.getOrUndefined(Fiber.getCurrentFiber());
    yield* Effect.addFinalizer(() => Effect.sync(() => controller.abort()));
    const adapterScope = yield* Scope.fork(yield* Effect.scope, ExecutionStrategy.sequential);
    // This precedes the adapter's finalizers, one of which waits for the snapshot request of startingFiber.
    yield* Effect.addFinalizer(() => (startingFiber ? Fiber.interruptFork(startingFiber) : Effect.void));
    yield* Effect.promise(() => acquireLock(MARKER_PREFIX + storeId, { mode: "shared" }, controller.signal));
    // Without a shared worker, each tab starts a leader. Two that wait for the files could each get some of them.
    const startController = deriveController(controller.signal);
    if (!("SharedWorker" in globalThis)) {
      yield* Effect.promise(() => acquireLock(START_PREFIX + storeId, {}, startController.signal));
    }
    const exit = yield* startAdapter.pipe(
      Effect.locally(releaseController, controller),
      Scope.extend(adapterScope),
      Effect.exit,
    );
    startingFiber = undefined;
    startController.abort();
    return yield* exit;
  });
}

/** Returns undefined unless a fiber of a guarded adapter calls it. */
export function findReleaseController(): AbortController | undefined {
  return Option.getOrUndefined(Fiber.getCurrentFiber())?.getFiberRef(releaseController);
}

/** Reports whether this is a browser's worker and no open tab of storeId has guardAdapter. */
export async function hasOnlyUnguardedTabs(storeId: string): Promise<boolean> {
  if (!("FileSystemSyncAccessHandle" in globalThis && "LockManager" in globalThis)) return false;
  const { held = [] } = await navigator.locks.query().catch((): LockManagerSnapshot => ({}));
  return !held.some(({ name }) => name === MARKER_PREFIX + storeId);
}

/**
 * Returns sessionId, with a random suffix if another open session has it. After a change of the leader, a session finds
 * its confirmed events by that ID. See journal/k384-livestore-shared-session-id.md.
 */
export async function reserveSessionId(
  storeId: string,
  { clientId, sessionId }: ClientSession,
  releaseSignal: AbortSignal,
): Promise<string> {
  if (!hasTabLocks()) return sessionId;
  const formatName = (id: string) => SESSION_PREFIX + JSON.stringify([storeId, clientId, id]);
  // A reload keeps the suffix, even if the other tab has closed.
  const key = formatName(sessionId);
  const savedSuffix = accessSessionStorage((storage) => storage.getItem(key)) ?? "";
  for (let suffix = savedSuffix; ; suffix = `-${createSessionToken()}`) {
    const candidateId = sessionId + suffix;
    if (!(await acquireLock(formatName(candidateId), { ifAvailable: true }, releaseSignal))) continue;
    if (firstSessionSignalByKey.get(key)?.aborted ?? true) {
      firstSessionSignalByKey.set(key, releaseSignal);
      if (suffix) accessSessionStorage((storage) => storage.setItem(key, suffix));
    }
    return candidateId;
  }
}

/** Returns undefined if the storage is full or the browser denies it. */
function accessSessionStorage<Result>(access: (storage: Storage) => Result): Result | undefined {
  try {
    return access(sessionStorage);
  } catch {
    return undefined;
  }
}

function hasTabLocks(): boolean {
  return "window" in globalThis && "LockManager" in globalThis;
}

/** Also gives true if the browser denies locks, which the single-tab adapter does not need. */
function acquireLock(name: string, options: LockOptions, releaseSignal: AbortSignal): Promise<boolean> {
  return new Promise((resolve) => {
    const holdLock: LockCallback = (lock) => {
      resolve(lock !== null);
      return lock && waitForAbort(releaseSignal);
    };
    navigator.locks.request(name, options, holdLock).catch(() => resolve(true));
  });
}

function wrapRequest(): void {
  isRequestWrapped = true;
  LockManager.prototype.request = new Proxy(LockManager.prototype.request, {
    apply(target, manager, parameters: [string, LockOptions, LockCallback]) {
      const [name, options, callback] = parameters;
      const controller = findReleaseController();
      if (!controller || !name.startsWith(TAB_LOCK_PREFIX)) return Reflect.apply(target, manager, parameters);
      const holdLock: LockCallback = (lock) =>
        Promise.race([callback(lock), waitForAbort(controller.signal)]).finally(() => controller.abort());
      return Reflect.apply(target, manager, [name, options, holdLock]);
    },
  });
}

export async function waitForAbort(signal: AbortSignal): Promise<void> {
  if (!signal.aborted) await new Promise((resolve) => signal.addEventListener("abort", resolve));
}
