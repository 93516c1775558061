// LiveStore 0.4.0 discards queued commits at a shutdown. See journal/k212-livestore-shutdown-discards-commits.md.
import { LinealError } from "@lineal/client";
import { type ClientSession, UnknownError } from "@livestore/common";
import { Effect, Exit, Fiber, Scope } from "@livestore/utils/effect";
import { type SessionGuard, startTask } from "./session-guard.js";
import { hasSharedWorkers } from "./shared-worker.js";
import { waitForClosingScopes } from "./store-scope.js";
import type { StoreInternals } from "./stores.js";
import { waitForAbort } from "./tab-lock.js";

type Shutdown = ClientSession["shutdown"];
type ShutdownExit = Parameters<Shutdown>[0];

/** How long a drain waits without an update. A catch-up whose node is silent blocks pushes for 12 s. */
const DRAIN_TIMEOUT_MS = 30_000;

/** The sessions of this thread that have begun to shut down and whose adapters are still open. */
const closingGuards = new Set<ShutdownGuard>();

/** Delays the end of a session until the leader has stored its commits. */
export class ShutdownGuard {
  readonly #closed = Effect.unsafeMakeLatch();
  readonly #adapterClosed = Effect.unsafeMakeLatch();
  readonly #closeController = new AbortController();
  /** Aborts once the session accepts no commit and waits for none. */
  readonly closeSignal = this.#closeController.signal;
  #hasFinalizer = false;
  #store: StoreInternals | undefined;

  constructor(
    readonly storeId: string,
    private readonly session: SessionGuard,
    private readonly shutdown: Shutdown,
  ) {}

  /** Call it before the leader starts, in its scope. The Node adapter would run two leaders on one database. */
  waitForClosingSessions(): Effect.Effect<void, never, Scope.Scope> {
    return Effect.zipRight(
      Effect.addFinalizer(() => this.#recordAdapterClose()),
      waitForClosingStores(this.storeId),
    );
  }

  waitUntilClosed(): Effect.Effect<void> {
    // The web adapter has a lock, and its close can wait for other tabs.
    return hasSharedWorkers() ? Effect.promise(() => waitForAbort(this.closeSignal)) : this.#adapterClosed.await;
  }

  /**
   * Covers a store that ends with its scope or its signal. Finalizers run in reverse order, so call this once the
   * session has started its push and pull loops.
   */
  addFinalizer(storeScope: Scope.Scope): Effect.Effect<void> {
    if (this.#hasFinalizer) return Effect.void;
    this.#hasFinalizer = true;
    // The fiber that closes the scope may be interrupted.
    const drain = Effect.suspend(() => Fiber.join(Effect.runFork(this.#drainCommits())));
    return Scope.addFinalizer(
      storeScope,
      Effect.orDie(
        Effect.ensuring(
          drain,
          Effect.sync(() => this.#recordClose()),
        ),
      ),
    );
  }

  /** LiveStore keeps accepting commits after a failure, a reset or a signal has ended the session. store throws instead. */
  attachStore(store: StoreInternals): void {
    this.#store = store;
    store.isShutdown ||= this.closeSignal.aborted;
  }

  /** For a shutdown that the adapter starts, because the leader has failed or its storage is being reset. */
  closeImmediately(exit: ShutdownExit): Effect.Effect<void> {
    this.#recordClose();
    this.#closed.unsafeOpen();
    return this.shutdown(exit);
  }

  /** Like LiveStore's shutdown, it starts when it is called. The drain precedes that one, which times out after 1 s. */
  closeAfterDrain(exit: ShutdownExit): Effect.Effect<void> {
    if (Exit.isFailure(exit)) return this.closeImmediately(exit);
    const fiber = this.#drainCommits().pipe(
      Effect.tapError((cause) => this.closeImmediately(Exit.fail(new UnknownError({ cause })))),
      Effect.orDie,
      Effect.flatMap(() => this.closeImmediately(exit)),
      // The timeout of LiveStore's shutdown can skip the remaining finalizers.
      Effect.ensuring(this.#recordAdapterClose()),
      Effect.runFork,
    );
    return joinThroughPipe(fiber);
  }

  #recordClose(): void {
    this.#closeController.abort();
    if (this.#store) this.#store.isShutdown = true;
  }

  #recordAdapterClose(): Effect.Effect<void> {
    return Effect.sync(() => {
      this.#recordClose();
      closingGuards.delete(this);
      this.#adapterClosed.unsafeOpen();
    });
  }

  #drainCommits(): Effect.Effect<void, LinealError> {
    return Effect.gen(this, function* () {
      if (this.closeSignal.aborted) return;
      closingGuards.add(this);
      const failAfterClose = Effect.zipRight(this.#closed.await, Effect.fail(new Error("the session has ended")));
      yield* Effect.raceFirst(this.session.waitUntilStored(DRAIN_TIMEOUT_MS), failAfterClose);
    }).pipe(Effect.mapError((cause) => new LinealError("storage", `commits may be lost: ${cause.message}`, { cause })));
  }
}

/** Waits for the stores of this thread that have storeId and have begun to close. */
export function waitForClosingStores(storeId: string): Effect.Effect<void> {
  return Effect.gen(function* () {
    // A scope that began to close in this task has not reached its drain yet.
    yield* startTask;
    for (const guard of closingGuards) if (guard.storeId === storeId) yield* guard.waitUntilClosed();
    yield* waitForClosingScopes(storeId);
  });
}

/** `store.shutdownPromise` pipes this effect into a promise of its fork alone. That promise must wait for fiber too. */
function joinThroughPipe(fiber: Fiber.Fiber<void>): Effect.Effect<void> {
  const join = Fiber.join(fiber);
  const pipe = (...steps: ((value: unknown) => unknown)[]): unknown => {
    const result = steps.reduce<unknown>((value, step) => step(value), join);
    return result instanceof Promise ? result.then(() => Effect.runPromise(join)) : result;
  };
  return Object.assign(
    Effect.suspend(() => join),
    { pipe },
  );
}
