// Carries a tab's pushes directly to the leader's worker. LiveStore's shared worker installs no new leader while a push
// that it has forwarded waits for the old one, and nothing cancels the push of a closed tab.
import { LeaderAheadError } from "@livestore/common";
import { LiveStoreEvent } from "@livestore/common/schema";
import { Deferred, Effect, Exit, Runtime, type Scope } from "@livestore/utils/effect";
import type { LocalEvent } from "./handshake.js";

type Batch = readonly LiveStoreEvent.Client.Encoded[];

interface PushRequest {
  readonly requestId: number;
  readonly batch: Batch;
  readonly noncePrefix: string;
}

interface PushResponse {
  readonly requestId: number;
  readonly isAccepted: boolean;
}

/** Passes the batches of a new channel to push until the scope closes, and returns the channel's name. */
export function servePushes(
  push: (batch: readonly LocalEvent[], noncePrefix: string) => Effect.Effect<void, unknown>,
): Effect.Effect<string, never, Scope.Scope> {
  return Effect.gen(function* () {
    const channel = yield* openChannel(`lineal/push/${crypto.getRandomValues(new Uint32Array(4)).join("-")}`);
    const runFork = Runtime.runFork(yield* Effect.runtime());
    channel.onmessage = ({ data }) => {
      const { requestId, batch, noncePrefix } = data as PushRequest;
      const events = batch.map((event) => new LiveStoreEvent.Client.EncodedWithMeta(event));
      runFork(push(events, noncePrefix)).addObserver((exit) => {
        const response: PushResponse = { requestId, isAccepted: Exit.isSuccess(exit) };
        if (channel.onmessage) channel.postMessage(response);
      });
    };
    return channel.name;
  });
}

/** Returns the push function of a channel. A push that has no response when the scope closes counts as rejected. */
export function connectPushes(
  channelName: string,
  noncePrefix: string,
): Effect.Effect<(batch: Batch) => Effect.Effect<void, LeaderAheadError>, never, Scope.Scope> {
  return Effect.gen(function* () {
    const channel = yield* openChannel(channelName);
    let requestId = 0;
    // A session has one push at a time.
    let result = yield* Deferred.make<boolean>();
    channel.onmessage = ({ data }) => {
      const response = data as PushResponse;
      if (response.requestId === requestId) Deferred.unsafeDone(result, Exit.succeed(response.isAccepted));
    };
    yield* Effect.addFinalizer(() => {
      channel.onmessage = null;
      return Deferred.succeed(result, false);
    });
    return (events) =>
      Effect.gen(function* () {
        const [first] = events;
        if (!first) return;
        result = yield* Deferred.make<boolean>();
        if (channel.onmessage) {
          const batch = events.map(({ name, args, seqNum, parentSeqNum, clientId, sessionId }) => {
            return { name, args, seqNum, parentSeqNum, clientId, sessionId };
          });
          channel.postMessage({ requestId: ++requestId, batch, noncePrefix } satisfies PushRequest);
          if (yield* result) return;
        }
        const { seqNum, sessionId } = first;
        yield* new LeaderAheadError({ minimumExpectedNum: seqNum, providedNum: seqNum, sessionId });
      });
  });
}

/** `onmessage` is null once the channel is closed, after which postMessage would throw. */
function openChannel(name: string): Effect.Effect<BroadcastChannel, never, Scope.Scope> {
  return Effect.acquireRelease(
    Effect.sync(() => new BroadcastChannel(name)),
    (channel) =>
      Effect.sync(() => {
        channel.onmessage = null;
        channel.close();
      }),
  );
}
