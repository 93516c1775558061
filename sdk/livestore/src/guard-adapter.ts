// Connects a SessionGuard to a leader in another thread, and to the leaders that replace it.
import { type Adapter, type ClientSession, UnknownError } from "@livestore/common";
import type { LiveStoreSchema } from "@livestore/common/schema";
import { Cause, Effect, ExecutionStrategy, Exit, Fiber, Scope, Stream, Subscribable } from "@livestore/utils/effect";
import { checkAppVersion } from "./app-version.js";
import { readAnnotatedSuffix } from "./changesets.js";
import { repeatStream, resumeEventStreams } from "./event-stream.js";
import { createAdvance, decodeStatus, encodeRequest, type LocalEvent, type Update } from "./handshake.js";
import { disableFastPath } from "./opfs.js";
import { connectPushes } from "./push-channel.js";
import { SessionGuard, startTask } from "./session-guard.js";
import { SessionLog } from "./session-log.js";
import { guardSharedWorker, hasSharedWorkers, leaderFailureHandler } from "./shared-worker.js";
import { ShutdownGuard } from "./shutdown-guard.js";
import { setSnapshotLock } from "./snapshot-lock.js";
import { hasFlag } from "./state-flags.js";
import { observeStore } from "./stores.js";
import { guardTabLock, reserveSessionId } from "./tab-lock.js";
import { checkLiveStoreVersion } from "./version.js";

type LeaderThread = ClientSession["leaderThread"];
type Events = LeaderThread["events"];

/** How long pushes wait for the channel of a new leader. One with another provider opens none. */
const CHANNEL_TIMEOUT_MS = 10_000;

/** Protects the commits of a session. A store whose leader runs in a worker does not open without it. */
export function guardAdapter(adapter: Adapter): Adapter {
  return (options) =>
    Effect.gen(function* () {
      yield* runCheck(checkLiveStoreVersion);
      if (hasSharedWorkers()) guardSharedWorker(options.storeId);
      const guard = new SessionGuard();
      const shutdown = new ShutdownGuard(options.storeId, guard, options.shutdown);
      const scope = yield* Effect.scope;
      yield* shutdown.waitForClosingSessions();
      const closeWithFailure = (cause: unknown) =>
        void Effect.runFork(shutdown.closeImmediately(Exit.fail(new UnknownError({ cause }))));
      const session = yield* disableFastPath(
        guardTabLock(options.storeId, adapter({ ...options, shutdown: (exit) => shutdown.closeImmediately(exit) })),
      ).pipe(
        Effect.locally(leaderFailureHandler, closeWithFailure),
        Effect.tap(({ sqliteDb }) => runCheck(() => checkAppVersion(sqliteDb, options.schema))),
        // The web adapter would keep a leader that has refused the opening. This fiber must first return the error.
        Effect.tapErrorCause((cause) => Effect.sync(() => setTimeout(closeWithFailure, 0, Cause.squash(cause)))),
      );
      const expectsChannel = hasSharedWorkers() && hasFlag(session.sqliteDb, "channel");
      setSnapshotLock(session.sqliteDb, false);
      const sessionId = yield* Effect.promise(() => reserveSessionId(options.storeId, session, shutdown.closeSignal));
      // It closes after the drain. The adapter's worker pool would wait for open requests, and keep the leader running.
      const requestScope = yield* Scope.fork(scope, ExecutionStrategy.sequential);
      const scopedThread = closeStreamsWithScope(session.leaderThread, requestScope);
      observeStore(scopedThread.syncState, (store) => shutdown.attachStore(store));
      const leaderThread = hasSharedWorkers() ? yield* resumeStreams(scopedThread) : scopedThread;
      const log = new SessionLog(leaderThread.initialState.leaderHead, readAnnotatedSuffix(session.sqliteDb));
      const initialState = { ...leaderThread.initialState, leaderHead: log.head };
      const events = guardEvents(leaderThread.events, options.schema, log, guard, expectsChannel, requestScope);
      const pull: Events["pull"] = (options) =>
        Stream.unwrap(Effect.as(shutdown.addFinalizer(scope), events.pull(options)));
      return {
        ...session,
        sessionId,
        leaderThread: { ...leaderThread, events: { ...events, pull }, initialState },
        shutdown: (exit) => shutdown.closeAfterDrain(exit),
      };
    });
}

function runCheck(check: () => void): Effect.Effect<void, UnknownError> {
  return Effect.try({ try: check, catch: (cause) => new UnknownError({ cause }) });
}

function closeStreamsWithScope(leaderThread: LeaderThread, parentScope: Scope.Scope): LeaderThread {
  // A consumer need not be pulling, so another fiber runs items. The shutdown of its queue ends the consumer's stream.
  const bindStream = <Item, Failure>(items: Stream.Stream<Item, Failure>): Stream.Stream<Item, Failure> =>
    Effect.acquireRelease(Scope.fork(parentScope, ExecutionStrategy.sequential), Scope.close).pipe(
      Effect.flatMap((scope) => Scope.extend(Stream.toQueue(items, { capacity: 1 }), scope)),
      Effect.map((queue) => Stream.flattenTake(Stream.fromQueue(queue))),
      Stream.unwrapScoped,
    );
  const bindChanges = <Value, Failure>({ get, changes }: Subscribable.Subscribable<Value, Failure>) =>
    Subscribable.make({ get, changes: bindStream(changes) });
  const { events, networkStatus, syncState } = leaderThread;
  return {
    ...leaderThread,
    events: { ...events, stream: (options) => bindStream(events.stream(options)) },
    networkStatus: bindChanges(networkStatus),
    syncState: bindChanges(syncState),
  };
}

/** Continues the app's streams with the next leader. Each ends with its leader. */
function resumeStreams(leaderThread: LeaderThread): Effect.Effect<LeaderThread, never, Scope.Scope> {
  return Effect.gen(function* () {
    const { events, networkStatus } = leaderThread;
    let isOpen = true;
    yield* Effect.addFinalizer(() =>
      Effect.sync(() => {
        isOpen = false;
      }),
    );
    const stream = resumeEventStreams(
      (options) => endOnInterruption(events.stream(options)),
      () => isOpen,
    );
    const changes = repeatStream(endOnInterruption(networkStatus.changes), () => isOpen);
    return { ...leaderThread, events: { ...events, stream }, networkStatus: yield* cacheLatest(changes) };
  });
}

/** Answers `get` from a subscription. A request could block the shared worker, as push-channel.ts describes. */
function cacheLatest<Value>(
  changes: Stream.Stream<Value>,
): Effect.Effect<Subscribable.Subscribable<Value>, never, Scope.Scope> {
  const hasValue = Effect.unsafeMakeLatch();
  let latest: Value;
  const recordValue = (value: Value) => {
    latest = value;
    return hasValue.open;
  };
  return Stream.runForEach(changes, recordValue).pipe(
    Effect.interruptible,
    Effect.forkScoped,
    Effect.as(Subscribable.make({ get: hasValue.whenOpen(Effect.sync(() => latest)), changes })),
  );
}

function guardEvents(
  events: Events,
  schema: LiveStoreSchema,
  log: SessionLog,
  guard: SessionGuard,
  expectsChannel: boolean,
  requestScope: Scope.Scope,
): Events {
  const direct = repeatInterrupted(events, requestScope);
  const canPush = Effect.unsafeMakeLatch(!expectsChannel);
  let sendPush = direct.push;

  const useChannel = (channelName: string) =>
    Effect.gen(function* () {
      if (!hasSharedWorkers()) return;
      sendPush = yield* connectPushes(channelName, log.noncePrefix);
      yield* Effect.acquireRelease(canPush.open, () => {
        sendPush = direct.push;
        return canPush.close;
      });
    });

  const expandStatus = (update: Update, scope: Scope.Scope): Stream.Stream<Update> => {
    const status = decodeStatus(update);
    if (!status) return Stream.make(update);
    const recordStatus = Stream.execute(Effect.sync(() => log.recordStatus(status)));
    if (!status.channelName) return recordStatus;
    return Stream.fromIterable(log.deriveUpdates(status)).pipe(
      Stream.concat(recordStatus),
      Stream.concat(Stream.execute(Scope.extend(useChannel(status.channelName), scope))),
      // Any update repeats a push that the previous leader did not answer.
      Stream.concat(Stream.make(createAdvance([]))),
    );
  };

  const pull: Events["pull"] = ({ cursor }) =>
    Effect.gen(function* () {
      const scope = yield* Effect.scope;
      yield* canPush.open.pipe(Effect.delay(CHANNEL_TIMEOUT_MS), Effect.interruptible, Effect.forkScoped);
      return direct
        .pull({ cursor: encodeRequest(cursor, { resumeSeq: log.confirmedSeq }) })
        .pipe(Stream.flatMap((update) => expandStatus(update, scope)));
    }).pipe(Stream.unwrapScoped);

  return {
    ...events,
    pull: (options) =>
      guard.pull(
        pull(options),
        schema,
        (update) => log.recordUpdate(update),
        (event) => log.canBeOwn(event),
      ),
    push: (batch) =>
      guard.push(batch, (unconfirmed) =>
        Effect.suspend(() => {
          log.recordPush(unconfirmed as readonly LocalEvent[], sendPush !== direct.push);
          return sendPush(unconfirmed);
        }).pipe((send) => canPush.whenOpen(send)),
      ),
  };
}

/**
 * The web adapter's shared worker confuses the request IDs of tabs, so that a failed request of one tab can interrupt
 * another tab's. The session would shut down without an error.
 */
function repeatInterrupted(events: Events, requestScope: Scope.Scope): Pick<Events, "pull" | "push"> {
  const push: Events["push"] = (batch) =>
    // A rebase waits for the interruption of a push, which must not depend on another thread.
    Effect.forkIn(events.push(batch).pipe(Effect.exit), requestScope).pipe(
      Effect.flatMap(Fiber.join),
      Effect.flatMap((exit) =>
        Exit.isFailure(exit) && Cause.isInterruptedOnly(exit.cause) ? Effect.zipRight(startTask, push(batch)) : exit,
      ),
    );
  // The session pulls again when the stream ends.
  return { pull: (options) => endOnInterruption(events.pull(options)), push };
}

function endOnInterruption<Item, Failure>(items: Stream.Stream<Item, Failure>): Stream.Stream<Item, Failure> {
  return Stream.catchAllCause(items, (cause) =>
    Cause.isInterruptedOnly(cause) ? Stream.execute(startTask) : Stream.failCause(cause),
  );
}
