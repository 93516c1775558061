// The leader's half of the repair that session-guard.ts describes.
import { LinealError } from "@lineal/client";
import { LeaderAheadError, type SyncBackend, UnknownError } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Cause, Effect, Exit, Stream } from "@livestore/utils/effect";
import { assignNonce, prepareLeaderMerge, splitConfirmations, splitPageAt } from "./confirmations.js";
import { isFailedName } from "./event-names.js";
import { decodeRequest, type LocalEvent, type SeqNum } from "./handshake.js";
import { findLeader, type Leader } from "./local-log.js";
import type { LocalSession } from "./local-session.js";
import type { Marks } from "./marks.js";
import { refuseQueryWrites } from "./read-only-queries.js";
import { prepareState } from "./rebuild.js";
import { recoverDatabases } from "./recovery.js";
import { emitBetween } from "./session-guard.js";
import { SessionTurns } from "./session-turns.js";
import { lockSnapshots, refuseSnapshots, UNGUARDED_MESSAGE } from "./snapshot-lock.js";
import { disablePreemption, Transactions } from "./transactions.js";
import { choosePendingName, describeFailedEvent } from "./trials.js";
import { guardRollbacks } from "./unique-indexes.js";
import { streamUpdates, type UpdateSource } from "./updates.js";

type Processor = Leader["syncProcessor"];
type PushOptions = Parameters<Processor["push"]>[1];

/**
 * Admits a session's push only if it directly follows the leader's head, and applies no page meanwhile. LiveStore
 * alone accepts a gap, and after it has dropped an admitted push it rejects the same numbers forever.
 */
export class LeaderGuard {
  readonly #mutex = Effect.unsafeMakeSemaphore(1);
  readonly #leader: Leader;
  readonly transactions: Transactions;
  /** The result of prepareState. */
  readonly rejectedSeqs: readonly number[];
  /** Opens once a guarded session has pulled. */
  readonly hasGuardedSession = Effect.unsafeMakeLatch();
  /** The last event of the page that the leader is applying. The later events of that transaction are rebased. */
  #pageEnd: SeqNum | undefined;

  /** Repairs the leader's databases and replaces the methods that sessions call. It must run before a session starts. */
  constructor(leader: Leader, localSession: LocalSession, reportError: (error: unknown) => void) {
    const { dbState, schema } = leader;
    refuseQueryWrites(schema);
    let closeSessions: (() => void) | undefined;
    let hasStarted = false;
    const renameRebasedEvent = (event: LocalEvent) => {
      if (!this.#pageEnd || !EventSequenceNumber.Client.isGreaterThan(event.seqNum, this.#pageEnd)) return;
      const { name, failure } = choosePendingName(dbState, schema, event);
      if (failure && name !== event.name) reportError(describeFailedEvent(name, failure));
      // The leader's pending events and its update for the sessions have the same object.
      Object.assign(event, { name });
    };
    // The app's migration hooks run before Transactions replaces the statements that they may use.
    const preparation = Effect.sync(() => prepareState(leader, reportError)).pipe(
      Effect.ensuring(Effect.sync(() => lockSnapshots(leader))),
      Effect.runSyncExit,
    );
    this.rejectedSeqs = Exit.getOrElse(preparation, () => []);
    const transactions = new Transactions(leader, renameRebasedEvent, (cause) => {
      // By default, LiveStore hides the failure, and its sessions keep accepting commits that nobody stores.
      reportError(cause);
      const error = new UnknownError({ cause });
      closeSessions = () =>
        Effect.runFork(Effect.zipRight(leader.shutdownChannel.send(error), localSession.closeWithError(error)));
      // A shutdown would interrupt the opening, which would lose the error.
      if (hasStarted) closeSessions();
      else refuseSnapshots(dbState, cause);
    });
    this.transactions = transactions;
    preparation.pipe(
      Effect.map(() => guardRollbacks(dbState)),
      Effect.zipRight(recoverDatabases(leader, transactions, reportError)),
      Effect.catchAllCause((cause) =>
        Effect.sync(() => {
          transactions.recordFailure(Cause.squash(cause));
          transactions.rollback();
        }),
      ),
      Effect.runSync,
    );
    hasStarted = true;
    const processor = leader.syncProcessor;
    this.#leader = leader;
    const { push } = processor;
    const turns = new SessionTurns(this.#mutex);
    const pushAtHead = (
      batch: readonly LocalEvent[],
      options: PushOptions,
      noncePrefix = "",
    ): ReturnType<Processor["push"]> => {
      const [first] = batch;
      if (!first) return Effect.void;
      const { seqNum: providedNum, sessionId } = first;
      const attempt = Effect.flatMap(processor.syncState.get, ({ localHead }) =>
        isSuccessor(providedNum, localHead)
          ? Effect.zipRight(
              Effect.sync(() => {
                for (const event of batch) assignNonce(event, noncePrefix);
                for (const { name } of batch) if (isFailedName(name)) reportError(describeFailedEvent(name));
              }),
              push(batch, options),
            )
          : Effect.fail(new LeaderAheadError({ minimumExpectedNum: localHead, providedNum, sessionId })),
      );
      return turns.runPush(sessionId, attempt, isBehindHead);
    };

    const source: UpdateSource = {
      leader,
      transactions,
      push: (batch, noncePrefix) => pushAtHead(batch, { waitForProcessing: true }, noncePrefix),
    };
    // A worker's request handlers have the leader in their context. The fibers of a session in this thread do not.
    const session = localSession.guard;
    localSession.attachLeader(leader, () => closeSessions?.());
    processor.pull = ({ cursor }) =>
      Effect.map(findLeader, (isWorker) => {
        if (!isWorker) return session.pull(streamUpdates(source, cursor, undefined), schema);
        closeSessions?.();
        const request = decodeRequest(cursor);
        // Only the web adapter's fast path, on a state file that was not locked yet, gets here without a request.
        if (request) this.hasGuardedSession.unsafeOpen();
        else reportError(new LinealError("invalid", UNGUARDED_MESSAGE));
        return streamUpdates(source, cursor, request);
      }).pipe(Stream.unwrap);
    processor.push = (batch, options) =>
      Effect.flatMap(findLeader, (isWorker) => {
        if (isWorker) return pushAtHead(batch, options);
        return session.push(batch, (events) => pushAtHead(events, options));
      });
  }

  /**
   * Applies each page in one transaction. Excludes pushes until the leader has applied the last page of a series, as
   * LiveStore's lock does.
   */
  guardPages<Failure>(
    pages: Stream.Stream<SyncBackend.PullResItem, Failure>,
    marks: Marks,
  ): Stream.Stream<SyncBackend.PullResItem, Failure> {
    let isHeld = false;
    let isInTransaction = false;
    const acquire = Effect.uninterruptibleMask((restore) =>
      Effect.map(restore(this.#mutex.take(1)), () => {
        isHeld = true;
      }),
    ).pipe(Effect.unless(() => isHeld));
    const release = Effect.suspend(() => {
      if (!isHeld) return Effect.void;
      isHeld = false;
      return this.#mutex.release(1);
    });
    const { transactions } = this;
    const begin = Effect.sync(() => {
      transactions.begin();
      isInTransaction = true;
    });
    const commit = Effect.sync(() => {
      this.#pageEnd = undefined;
      transactions.commit();
      isInTransaction = false;
    });
    const rollback = (exit: Exit.Exit<unknown, Failure>) =>
      Effect.sync(() => {
        // A pull can also end during the transaction of a push.
        if (!isInTransaction) return;
        this.#pageEnd = undefined;
        if (Exit.isFailure(exit) && !Cause.isInterruptedOnly(exit.cause))
          transactions.recordFailure(Cause.squash(exit.cause));
        transactions.rollback();
      });
    const startPage = Effect.all([acquire, disablePreemption, transactions.runWhenIdle(begin)]);
    const endSeries = Effect.zipRight(commit, release);
    const { clientId, syncProcessor } = this.#leader;
    const readPending = Effect.map(syncProcessor.syncState.get, ({ pending }) => pending);
    const splitPage = (page: SyncBackend.PullResItem) =>
      Effect.map(readPending, (pending) => splitConfirmations(pending, page));
    return pages.pipe(
      Stream.tap(() => acquire),
      Stream.flatMap((page) => Stream.paginate(page, (rest) => splitPageAt(rest, marks.findSplitIndex(rest)))),
      Stream.mapEffect((page) => marks.renameFailingEvent(this.#leader, transactions, page)),
      Stream.flatMap((page) => Stream.paginateEffect(page, splitPage)),
      Stream.flatMap((page) => emitBetween(startPage, page, page.pageInfo._tag === "NoMore" ? endSeries : commit)),
      Stream.mapEffect((page) =>
        Effect.map(readPending, (pending) => {
          const last = page.batch.at(-1)?.eventEncoded;
          this.#pageEnd = last && EventSequenceNumber.Client.fromGlobal(last.seqNum);
          return prepareLeaderMerge(pending, page, clientId);
        }),
      ),
      Stream.ensuringWith(rollback),
      Stream.ensuring(release),
    );
  }
}

/** A push that leaves a gap gets no turn, because its session needs a new update to close the gap. */
function isBehindHead(error: unknown): boolean {
  if (!(error instanceof LeaderAheadError)) return false;
  const { providedNum, minimumExpectedNum: head } = error;
  return EventSequenceNumber.Client.isGreaterThanOrEqual(head, providedNum);
}

function isSuccessor(seqNum: SeqNum, head: SeqNum): boolean {
  const { global, client } = EventSequenceNumber.Client.nextPair({ seqNum: head, isClient: seqNum.client > 0 }).seqNum;
  return seqNum.global === global && seqNum.client === client && seqNum.rebaseGeneration >= head.rebaseGeneration;
}
