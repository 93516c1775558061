// LiveStore 0.4.0 can leave the leader of a Node.js store running, and its directory locked: a failed opening does not
// close the store's scope, and a shutdown skips the finalizers that remain after 1 s.
import { Context, Effect, Fiber, FiberRef, HashMap, Option, Scope, type Tracer } from "@livestore/utils/effect";

/** How long an opening waits for a scope to close. The adapter terminates a leader's worker after 5 s. */
const CLOSE_TIMEOUT_MS = 10_000;

const closingScopes = new Set<StoreScope>();

/** Runs every finalizer of a store's scope, however the store or its opening ends. */
export class StoreScope {
  /** It is closed while a leader in this thread has or requests its lock. An aborted opening outlasts its scope. */
  readonly unlocked = Effect.unsafeMakeLatch(true);
  readonly closed = Effect.unsafeMakeLatch();
  isOpen = true;

  constructor(
    readonly storeId: string,
    scope: Scope.CloseableScope,
    openingSpan: Tracer.Span,
  ) {
    const internals = scope as unknown as { close(exit: unknown): Effect.Effect<void> };
    const closeScope = internals.close.bind(scope);
    internals.close = (exit) =>
      Effect.suspend(() => {
        if (!this.isOpen) return Effect.void;
        this.isOpen = false;
        closingScopes.add(this);
        const recordClose = Effect.sync(() => {
          closingScopes.delete(this);
          this.closed.unsafeOpen();
        });
        const closing = Effect.ensuring(closeScope(exit), this.unlocked.whenOpen(recordClose));
        return Effect.flatMap(Effect.forkDaemon(closing), Fiber.join);
      });
    const endSpan = openingSpan.end.bind(openingSpan);
    openingSpan.end = (endTime, exit) => {
      endSpan(endTime, exit);
      if (exit._tag === "Failure") Effect.runFork(Scope.close(scope, exit));
    };
  }
}

/** Returns undefined unless the current fiber starts an adapter. */
export function guardStoreScope(): StoreScope | undefined {
  const fiber = Option.getOrUndefined(Fiber.getCurrentFiber());
  const openingSpan = findSpan(findSpan(fiber?.currentSpan, "createStore:makeAdapter"), "createStore");
  if (!fiber || !openingSpan) return undefined;
  const storeId = Option.getOrUndefined(HashMap.get(fiber.getFiberRef(FiberRef.currentLogAnnotations), "storeId"));
  const scope = Option.getOrUndefined(Context.getOption(fiber.currentContext, Scope.Scope));
  return scope && new StoreScope(String(storeId), scope as Scope.CloseableScope, openingSpan);
}

export function waitForClosingScopes(storeId: string): Effect.Effect<void> {
  return Effect.gen(function* () {
    for (const scope of closingScopes) {
      if (scope.storeId !== storeId) continue;
      yield* Effect.timeoutOption(Effect.interruptible(scope.closed.await), CLOSE_TIMEOUT_MS);
    }
  });
}

/** Searches span and its ancestors. */
function findSpan(span: Tracer.AnySpan | undefined, name: string): Tracer.Span | undefined {
  if (span?._tag !== "Span") return undefined;
  return span.name === name ? span : findSpan(Option.getOrUndefined(span.parent), name);
}
