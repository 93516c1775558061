// LiveStore's Node adapter takes no lock, and reads and writes its files before it calls the provider. Its only earlier
// calls go to Effect's FileSystem. See journal/k408-livestore-directory-opened-twice.md.
import { LinealError } from "@lineal/client";
import { lockFile } from "@lineal/client/file-lock";
import { hasCode, wrapError } from "@lineal/client/protocol";
import { Effect, FileSystem, Option, type Scope } from "@livestore/utils/effect";
import { waitForClosingStores } from "./shutdown-guard.js";
import { guardStoreScope, type StoreScope } from "./store-scope.js";

/** Makes each leader of the Node adapter lock its directory. Each adapter call and each worker creates a FileSystem. */
export function installDirectoryLock(): void {
  const { of: createService } = FileSystem.FileSystem;
  FileSystem.FileSystem.of = (service) => {
    const lock = new DirectoryLock(guardStoreScope());
    return createService({
      ...service,
      makeDirectory: (path, options) =>
        Effect.zipRight(service.makeDirectory(path, options), runInAdapterSpan("makeLeaderThread", lock.acquire(path))),
      // A reset must not delete the files of another process. The adapter retries it for 10 s.
      remove: (path, options) =>
        Effect.zipRight(
          runInAdapterSpan("resetPersistence", Effect.scoped(lock.acquire(path))),
          service.remove(path, options),
        ),
    });
  };
}

class DirectoryLock {
  /** The leader's two databases share it. */
  #request: Promise<() => void> | undefined;

  /** store is undefined in a leader's worker. */
  constructor(private readonly store: StoreScope | undefined) {}

  /** Holds the lock until the current scope has closed the databases. */
  acquire(directory: string): Effect.Effect<void, unknown, Scope.Scope> {
    const { store } = this;
    const requestLock = Effect.gen(this, function* () {
      if (store?.isOpen === false) return yield* Effect.fail(new LinealError("closed", "the opening was aborted"));
      const isFirst = !this.#request;
      this.#request ??= lockFile(`${directory}/lineal`);
      const request = this.#request;
      store?.unlocked.unsafeClose();
      if (isFirst) yield* Effect.addFinalizer(() => Effect.promise(() => this.#release()));
      yield* Effect.tryPromise({ try: () => request, catch: (cause) => convertError(directory, cause) });
    });
    return Effect.zipRight(
      store ? waitForClosingStores(store.storeId) : Effect.void,
      Effect.uninterruptible(requestLock),
    );
  }

  async #release(): Promise<void> {
    const releaseLock = await this.#request?.catch(() => undefined);
    this.#request = undefined;
    releaseLock?.();
    this.store?.unlocked.unsafeOpen();
  }
}

/** Skips action for the app's own calls. In these spans, the adapter provides a scope and accepts any error. */
function runInAdapterSpan(name: string, action: Effect.Effect<void, unknown, Scope.Scope>): Effect.Effect<void> {
  return Effect.flatMap(Effect.option(Effect.currentSpan), (span) =>
    Option.getOrUndefined(span)?.name === `@livestore/adapter-node:${name}`
      ? (action as Effect.Effect<void>)
      : Effect.void,
  );
}

function convertError(directory: string, cause: unknown): unknown {
  return hasCode(cause, "locked")
    ? new LinealError("locked", `another store has the directory "${directory}" open`)
    : wrapError("storage", `lock the directory "${directory}"`, cause);
}
