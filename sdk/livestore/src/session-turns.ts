// A session whose rebase takes longer than the interval between updates never pushes at the leader's head, unless that
// head waits for it. See journal/k259-livestore-session-starves.md.
import { Cause, Effect, Exit, Option } from "@livestore/utils/effect";

/** How long a turn waits for its session's next push. It doubles after each of a session's unused turns in a row. */
const MIN_TIMEOUT_MS = 1000;
const MAX_TIMEOUT_MS = 16_000;

interface Session {
  /** Keeps a session's later push from waiting for the mutex that its own turn holds. */
  readonly pushMutex: Effect.Semaphore;
  timeoutMs: number;
  /** It is set while the session's turn holds the leader's mutex between two pushes. */
  turnTimer: ReturnType<typeof setTimeout> | undefined;
}

export class SessionTurns {
  readonly #sessions = new Map<string, Session>();

  constructor(private readonly mutex: Effect.Semaphore) {}

  /** Runs push with the mutex. If isStale accepts its error, the session keeps the mutex for its next push. */
  runPush<Failure>(
    sessionId: string,
    push: Effect.Effect<void, Failure>,
    isStale: (error: Failure) => boolean,
  ): Effect.Effect<void, Failure> {
    const session = this.#getSession(sessionId);
    return Effect.uninterruptibleMask((restore) =>
      Effect.gen(this, function* () {
        if (!cancelTimer(session)) yield* restore(this.mutex.take(1));
        const exit = yield* Effect.exit(restore(push));
        if (Exit.isFailure(exit) && Option.exists(Cause.failureOption(exit.cause), isStale)) {
          session.turnTimer = setTimeout(() => this.#expireTurn(session), session.timeoutMs);
        } else {
          session.timeoutMs = MIN_TIMEOUT_MS;
          yield* this.mutex.release(1);
        }
        return yield* exit;
      }),
    ).pipe(session.pushMutex.withPermits(1));
  }

  #getSession(sessionId: string): Session {
    let session = this.#sessions.get(sessionId);
    session ??= { pushMutex: Effect.unsafeMakeSemaphore(1), timeoutMs: MIN_TIMEOUT_MS, turnTimer: undefined };
    this.#sessions.set(sessionId, session);
    return session;
  }

  #expireTurn(session: Session): void {
    session.turnTimer = undefined;
    session.timeoutMs = Math.min(2 * session.timeoutMs, MAX_TIMEOUT_MS);
    Effect.runFork(this.mutex.release(1));
  }
}

/** Returns whether session has a turn. */
function cancelTimer(session: Session): boolean {
  const { turnTimer } = session;
  clearTimeout(turnTimer);
  session.turnTimer = undefined;
  return turnTimer !== undefined;
}
