// The leader's half of the repair that session-guard.ts describes.
import { LeaderAheadError, type SyncBackend } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Effect, Stream } from "@livestore/utils/effect";
import { findLeader, type Leader } from "./local-log.js";
import { emitBetween, SessionGuard } from "./session-guard.js";

type Processor = Leader["syncProcessor"];
type SeqNum = EventSequenceNumber.Client.Composite;

/**
 * Admits a session's push only if it directly follows the leader's head, and applies no page meanwhile. LiveStore
 * alone accepts a gap, and after it has dropped an admitted push it rejects the same numbers forever.
 */
export class LeaderGuard {
  readonly #mutex = Effect.unsafeMakeSemaphore(1);

  /** Replaces the methods of processor that sessions call. It must run before a session starts. */
  constructor(processor: Processor) {
    const { pull, push } = processor;
    const pushAtHead: Processor["push"] = (batch, options) =>
      Effect.flatMap(processor.syncState.get, ({ localHead }) => {
        const [first] = batch;
        if (!first || isSuccessor(first.seqNum, localHead)) return push(batch, options);
        const { seqNum: providedNum, sessionId } = first;
        return Effect.fail(new LeaderAheadError({ minimumExpectedNum: localHead, providedNum, sessionId }));
      }).pipe(this.#mutex.withPermits(1));

    // A worker's request handlers have the leader in their context. The fibers of a session in this thread do not.
    const session = new SessionGuard();
    processor.pull = (options) =>
      Stream.unwrap(Effect.map(findLeader, (isWorker) => (isWorker ? pull(options) : session.pull(pull(options)))));
    processor.push = (batch, options) =>
      Effect.flatMap(findLeader, (isWorker) =>
        isWorker ? pushAtHead(batch, options) : session.push(batch, (events) => pushAtHead(events, options)),
      );
  }

  /** Excludes pushes from a page until the leader has applied the last page of its series, as LiveStore's lock does. */
  guardPages<Failure>(
    pages: Stream.Stream<SyncBackend.PullResItem, Failure>,
  ): Stream.Stream<SyncBackend.PullResItem, Failure> {
    let isHeld = false;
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
    return pages.pipe(
      Stream.flatMap((page) => emitBetween(acquire, page, page.pageInfo._tag === "NoMore" ? release : Effect.void)),
      Stream.ensuring(release),
    );
  }
}

function isSuccessor(seqNum: SeqNum, head: SeqNum): boolean {
  const { global, client } = EventSequenceNumber.Client.nextPair({ seqNum: head, isClient: seqNum.client > 0 }).seqNum;
  return seqNum.global === global && seqNum.client === client && seqNum.rebaseGeneration >= head.rebaseGeneration;
}
