// The leader's side of a session's pull.
import { UnknownError } from "@livestore/common";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Chunk, Effect, Stream } from "@livestore/utils/effect";
import { encodeStatus, type LocalEvent, type SeqNum, type StatusRequest, type Update } from "./handshake.js";
import { type Leader, readEventsAfter } from "./local-log.js";
import { servePushes } from "./push-channel.js";
import type { Transactions } from "./transactions.js";

const { isGreaterThan } = EventSequenceNumber.Client;

export interface UpdateSource {
  readonly leader: Leader;
  readonly transactions: Transactions;
  readonly push: (batch: readonly LocalEvent[], noncePrefix: string) => Effect.Effect<void, unknown>;
}

/** Emits the updates after cursor once they are stored, so that no session is ahead of the next leader. */
export function streamUpdates(
  { leader, transactions, push }: UpdateSource,
  cursor: SeqNum,
  request: StatusRequest | undefined,
): Stream.Stream<Update> {
  const { pullQueue, syncState } = leader.syncProcessor;
  const subscribe = Effect.gen(function* () {
    const { localHead, upstreamHead } = yield* syncState.get;
    // The web adapter reads the state database before the leader starts, and a session cannot lower its head.
    if (isGreaterThan(cursor, localHead)) {
      const cause = `the session is at seq ${cursor.global}, beyond the local log at seq ${localHead.global}; open the store again`;
      yield* Effect.orDie(leader.shutdownChannel.send(new UnknownError({ cause })));
      return Stream.never;
    }
    const isResumed = request?.resumeSeq !== undefined;
    const queue = yield* pullQueue({ cursor: isResumed ? localHead : cursor });
    const initial = [...(yield* queue.takeAll)];
    if (request) {
      const events = readEventsAfter(
        leader,
        request.resumeSeq ?? Math.min(cursor.global || Infinity, upstreamHead.global),
      );
      initial.push(encodeStatus({ confirmedSeq: upstreamHead.global, channelName: yield* servePushes(push), events }));
    }
    const takeUpdates = Effect.gen(function* () {
      const first = yield* queue.take;
      // The leader queues the update of a page before it advances upstreamHead.
      const confirmedSeq = (yield* syncState.get).upstreamHead.global;
      const updates = Chunk.prepend(yield* queue.takeAll, first);
      yield* transactions.waitForCommit();
      return request ? Chunk.append(updates, encodeStatus({ confirmedSeq, events: [] })) : updates;
    });
    return Stream.concat(Stream.fromIterable(initial), Stream.repeatEffectChunk(takeUpdates));
  });
  return Stream.unwrapScoped(transactions.runWhenIdle(subscribe));
}
