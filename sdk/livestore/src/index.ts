// A LiveStore sync provider for Lineal. docs/livestore.md is its manual.
import { LinealError, ServerError } from "@lineal/client";
import {
  deriveController,
  Endpoint,
  formatCursor,
  getBackoffMs,
  hasCode,
  RemoteLog,
  runCallback,
  sleep,
} from "@lineal/client/protocol";
import { BackendIdMismatchError, IsOfflineError, ServerAheadError, SyncBackend, UnknownError } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Effect, Option, Stream, SubscriptionRef } from "@livestore/utils/effect";
import { installAbortCheck } from "./abort-signal.js";
import { selectSyncedEvents } from "./confirmations.js";
import { installDirectoryLock } from "./directory-lock.js";
import { LeaderGuard } from "./leader-guard.js";
import { findCurrentLeader, findLeader, hasPendingEvents, type Leader, LocalLogVerifier } from "./local-log.js";
import { LocalSession } from "./local-session.js";
import { Marks } from "./marks.js";
import { installAccessHandleRetry } from "./opfs.js";
import { type Page, readPages } from "./pages.js";
import { Pusher, StaleBaseError } from "./pusher.js";
import type { Fetch } from "./request.js";
import { installSessionRollback } from "./session-rollback.js";
import { hasOnlyUnguardedTabs } from "./tab-lock.js";
import { checkLiveStoreVersion } from "./version.js";

export { guardAdapter } from "./guard-adapter.js";

// A leader opens its files before it calls the provider.
installAccessHandleRetry();
installDirectoryLock();
installAbortCheck();
installSessionRollback();

/** How long a pull must last to reset the backoff. */
const STABLE_DURATION_MS = 3000;

export interface LinealSyncOptions {
  /** Nodes or load balancers, such as "https://sync.example.com". They are tried in random order. */
  readonly urls: readonly string[];
  /**
   * Returns an access token. It is called for the first request and after a node rejects the token.
   * The default returns `authToken` of the store's `syncPayload`.
   */
  readonly getToken?: (store: SyncBackend.MakeBackendArgs, signal: AbortSignal) => string | Promise<string>;
  /** Receives every failure, including those that are retried. The default logs all but outages to the console. */
  readonly onError?: (error: unknown) => void;
  /**
   * Reports a replaced history as BackendIdMismatchError instead of UnknownError, unless events are pending. It is
   * off because LiveStore by default then erases the local log. Turn it on if the app sets `onBackendIdMismatch`
   * or its local data is disposable. See journal/livestore.md.
   */
  readonly reportsBackendIdMismatch?: boolean;
  /** Must stream response bodies. The default is the platform's. */
  readonly fetch?: Fetch;
}

/** Returns the value for LiveStore's option `sync.backend`. */
export function makeLinealSync(options: LinealSyncOptions): SyncBackend.SyncBackendConstructor {
  return (store) =>
    Effect.gen(function* () {
      const log = yield* Effect.try({
        try: () => {
          checkLiveStoreVersion();
          return createLog(options, store);
        },
        catch: (cause) => new UnknownError({ cause }),
      });
      const localSession = new LocalSession(store.storeId);
      yield* localSession.shutdown.waitForClosingSessions();
      const isUnguarded = yield* Effect.promise(() => hasOnlyUnguardedTabs(store.storeId));
      const { signal: closeSignal } = yield* acquireController();
      const isConnected = yield* SubscriptionRef.make(false);
      const setConnected = (value: boolean) =>
        Effect.flatMap(isConnected, (old) => (old === value ? Effect.void : SubscriptionRef.set(isConnected, value)));
      const reportError = (error: unknown) => runCallback(() => (options.onError ?? logError)(error));
      const pusher = new Pusher(log, closeSignal, reportError);
      const verifier = new LocalLogVerifier(log);
      let leaderGuard: LeaderGuard | undefined;
      const installGuard = () => {
        const leader = findCurrentLeader();
        leaderGuard ??= leader && new LeaderGuard(leader, localSession, reportError);
      };
      let pullFailureCount = 0;

      const convertError = (cause: unknown) =>
        log.isPermanent(cause) ? new UnknownError({ cause }) : new IsOfflineError({ cause });
      const convertSyncError = (cause: unknown, leader: Leader | undefined) =>
        options.reportsBackendIdMismatch && hasCode(cause, "history_mismatch") && !(leader && hasPendingEvents(leader))
          ? new BackendIdMismatchError({ expected: "the local history", received: (cause as Error).message })
          : convertError(cause);
      const ping = Effect.asVoid(Effect.tryPromise({ try: (signal) => log.readHead(signal), catch: convertError }));
      const connect = Effect.gen(function* () {
        // LiveStore pushes as soon as isConnected is true.
        pusher.requiresVerifiedBase = true;
        const previousFailureCount = pullFailureCount;
        yield* ping;
        if (pullFailureCount <= previousFailureCount) yield* setConnected(true);
      });

      const pull: SyncBackend.SyncBackend["pull"] = (cursor, { live: isLive = false } = {}) =>
        Effect.gen(function* () {
          const leader = yield* findLeader;
          installGuard();
          const { signal } = yield* acquireController(closeSignal);
          if (isLive) {
            pusher.setPullState("behind");
            yield* Effect.addFinalizer(() => {
              pusher.setPullState("behind");
              return setConnected(false);
            });
          }
          // A rebase on a remote event can lose the commits of a session without guardAdapter.
          if (isUnguarded && leaderGuard) yield* leaderGuard.hasGuardedSession.await;
          // LiveStore repeats a pull that failed with IsOfflineError without any delay.
          if (pullFailureCount > 0)
            yield* Effect.promise((signal) => sleep(getBackoffMs(pullFailureCount - 1), signal));
          const start = Option.getOrUndefined(cursor);
          const afterSeq = start?.eventSequenceNumber ?? 0;
          const metadata = start && Option.getOrUndefined(start.metadata);
          const verifyLocalLog = leader && (() => verifier.verifyUntil(leader, afterSeq, signal));
          const pages = readPages(
            log,
            { afterSeq, metadata, verifyLocalLog, minHeadSeq: pusher.minBaseSeq, clientId: store.clientId, isLive },
            signal,
          );
          const marks = new Marks(log, leaderGuard?.rejectedSeqs ?? []);
          let connectTime = Infinity;
          const readPage = Effect.tryPromise({
            try: async () => {
              const { value: page } = await pages.next();
              if (!page) return undefined;
              if (leader) await marks.refreshSeqs(leader, page.events, signal);
              pusher.verifyPage(page.events);
              return page;
            },
            catch: (error) => {
              if (!signal.aborted) reportError(error);
              pullFailureCount = performance.now() - connectTime > STABLE_DURATION_MS ? 1 : pullFailureCount + 1;
              return Option.some(convertSyncError(error, leader));
            },
          });
          const items = Stream.repeatEffectOption(
            Effect.gen(function* () {
              const page = yield* Effect.tapError(readPage, () => setConnected(false));
              if (!page) {
                pullFailureCount = 0;
                return yield* Effect.fail(Option.none());
              }
              connectTime = Math.min(connectTime, performance.now());
              pusher.recordPage(page.events, page.cursor);
              if (isLive && page.remainingCount === 0) pusher.setPullState("current");
              yield* setConnected(true);
              return convertPage(page);
            }),
          );
          return leaderGuard?.guardPages(items, marks) ?? items;
        }).pipe(Stream.unwrapScoped);

      // After a crash, the leader would not recognize an event that the server has at a number that was never stored.
      const readStoredPending = Effect.gen(function* () {
        const leader = yield* findLeader;
        if (!leader || !leaderGuard) return { leader, pending: undefined };
        const { pending } = yield* leaderGuard.transactions.runWhenIdle(leader.syncProcessor.syncState.get);
        return { leader, pending };
      });

      return SyncBackend.of({
        connect,
        ping,
        // The only access that LiveStore makes with the leader in its context before a session copies the state.
        get isConnected() {
          installGuard();
          return isConnected;
        },
        pull,
        push: (queued) =>
          Effect.flatMap(readStoredPending, ({ leader, pending }) =>
            Effect.async((resume) => {
              // LiveStore also queues a client-only event of an unknown type. It has the number of its parent.
              const synced = pending ? queued.filter((event) => event.seqNum !== event.parentSeqNum) : queued;
              const [firstSeq, lastSeq] = [synced[0]?.seqNum ?? Infinity, synced.at(-1)?.seqNum ?? Infinity];
              const batch = pending ? selectSyncedEvents(pending, firstSeq, lastSeq) : synced;
              const controller = new AbortController();
              const convertPushError = (error: unknown) =>
                error instanceof StaleBaseError
                  ? new ServerAheadError({
                      minimumExpectedNum: EventSequenceNumber.Global.make(error.headSeq + 1),
                      providedNum: EventSequenceNumber.Global.make(batch[0]?.seqNum ?? 0),
                    })
                  : convertSyncError(error, leader);
              const readBacklog = () => selectSyncedEvents(pending ?? [], lastSeq + 1, Infinity);
              pusher.push(batch, leader && readBacklog, controller.signal).then(
                () => resume(Effect.void),
                (error) => controller.signal.aborted || resume(Effect.fail(convertPushError(error))),
              );
              // The default reason captures a stack trace, and every page interrupts a push.
              return Effect.sync(() => controller.abort("interrupted"));
            }),
          ),
        metadata: { name: "@lineal/livestore", description: "Lineal over HTTP", urls: [...options.urls] },
        supports: { pullPageInfoKnown: true, pullLive: true },
      });
    });
}

function createLog({ urls, getToken = getPayloadToken, fetch }: LinealSyncOptions, store: SyncBackend.MakeBackendArgs) {
  if (urls.length === 0) throw new LinealError("invalid", "option urls is empty");
  return new RemoteLog(new Endpoint(store.storeId, { urls, fetch, getToken: (signal) => getToken(store, signal) }));
}

function getPayloadToken({ payload }: SyncBackend.MakeBackendArgs): string {
  const token = (payload as { authToken?: unknown } | null | undefined)?.authToken;
  return typeof token === "string" ? token : "";
}

function logError(error: unknown): void {
  if (hasCode(error, "network") || (error instanceof ServerError && error.status >= 500)) return;
  console.error("@lineal/livestore:", error);
}

/** Returns a controller that aborts with parent or when the scope closes. */
function acquireController(parent?: AbortSignal) {
  return Effect.acquireRelease(
    Effect.sync(() => deriveController(parent)),
    (controller) => Effect.sync(() => controller.abort()),
  );
}

function convertPage({ events, cursor, remainingCount }: Page): SyncBackend.PullResItem {
  return {
    batch: events.map((eventEncoded, index) => ({
      eventEncoded,
      // LiveStore resumes only at the end of a page.
      metadata: index === events.length - 1 ? Option.some({ linealCursor: formatCursor(cursor) }) : Option.none(),
    })),
    pageInfo: remainingCount > 0 ? SyncBackend.pageInfoMoreKnown(remainingCount) : SyncBackend.pageInfoNoMore,
  };
}
