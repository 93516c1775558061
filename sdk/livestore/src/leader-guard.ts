// The leader's half of the repair that session-guard.ts describes.
import { LeaderAheadError, type SyncBackend, UnknownError } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Cause, Effect, Exit, Stream } from "@livestore/utils/effect";
import { trackCounters } from "./auto-increment.js";
import { assignNonce, prepareLeaderMerge, splitConfirmations, splitPageAt } from "./confirmations.js";
import { decodeRequest, type LocalEvent, type SeqNum } from "./handshake.js";
import { findLeader, type Leader } from "./local-log.js";
import type { LocalSession } from "./local-session.js";
import type { Marks } from "./marks.js";
import { recoverDatabases } from "./recovery.js";
import { emitBetween } from "./session-guard.js";
import { SessionTurns } from "./session-turns.js";
import { SnapshotLock } from "./snapshot-lock.js";
import { disablePreemption, Transactions } from "./transactions.js";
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

  /** Repairs the leader's databases and replaces the methods that sessions call. It must run before a session starts. */
  constructor(leader: Leader, localSession: LocalSession, hasFastPath: boolean, reportError: (error: unknown) => void) {
    let closeSessions: (() => void) | undefined;
    const transactions = new Transactions(leader, (cause) => {
      // By default, LiveStore hides the failure, and its sessions keep accepting commits that nobody stores.
      reportError(cause);
      const error = new UnknownError({ cause });
      closeSessions = () =>
        Effect.runFork(Effect.zipRight(leader.shutdownChannel.send(error), localSession.closeWithError(error)));
      closeSessions();
    });
    this.transactions = transactions;
    trackCounters(leader.dbState);
    const recoveryUpdate = recoverDatabases(leader, transactions, reportError);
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
      recoveryUpdate,
      push: (batch, noncePrefix) => pushAtHead(batch, { waitForProcessing: true }, noncePrefix),
    };
    // A worker's request handlers have the leader in their context. The fibers of a session in this thread do not.
    const session = localSession.guard;
    // A failure of the repair precedes every session.
    localSession.attachLeader(leader, () => closeSessions?.());
    const snapshotLock = new SnapshotLock(leader.dbState, hasFastPath, reportError);
    processor.pull = ({ cursor }) =>
      Effect.map(findLeader, (isWorker) => {
        if (!isWorker) return session.pull(streamUpdates(source, cursor, undefined));
        closeSessions?.();
        const request = decodeRequest(cursor);
        snapshotLock.recordPull(request !== undefined);
        return streamUpdates(source, cursor, request);
      }).pipe(Stream.unwrap);
    processor.push = (batch, options) =>
      Effect.flatMap(findLeader, (isWorker) =>
        isWorker ? pushAtHead(batch, options) : session.push(batch, (events) => pushAtHead(events, options)),
      );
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
      transactions.commit();
      isInTransaction = false;
    });
    const rollback = (exit: Exit.Exit<unknown, Failure>) =>
      Effect.sync(() => {
        // A pull can also end during the transaction of a push.
        if (!isInTransaction) return;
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
      Stream.mapEffect((page) => Effect.map(readPending, (pending) => prepareLeaderMerge(pending, page, clientId))),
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
