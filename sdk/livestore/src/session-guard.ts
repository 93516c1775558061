// LiveStore 0.4.0 loses or repeats a commit that overlaps a rebase, with any backend. This file is the session's
// half of the repair, and leader-guard.ts the leader's. See journal/k180-livestore-commit-during-rebase.md.
import { Notifier, yieldToEventLoop } from "@lineal/client/protocol";
import { isRejectedPushError } from "@livestore/common";
import { EventSequenceNumber, type LiveStoreSchema } from "@livestore/common/schema";
import { Duration, Effect, FiberRef, Stream } from "@livestore/utils/effect";
import { type OriginCheck, prepareSessionMerge } from "./confirmations.js";
import type { SeqNum, Update } from "./handshake.js";
import { RebaseTrials } from "./session-rollback.js";

export const startTask = Effect.promise(() => yieldToEventLoop());

/** Keeps the fiber from yielding until the scope closes. A session's rebase sleeps five times for 0 ms. */
const disableYields = Effect.clockWith((clock) => {
  const sleep: typeof clock.sleep = (duration) => (Duration.isZero(duration) ? Effect.void : clock.sleep(duration));
  return Effect.zipRight(
    Effect.withClockScoped(Object.assign(Object.create(clock) as typeof clock, { sleep })),
    Effect.locallyScoped(FiberRef.currentMaxOpsBeforeYield, Infinity),
  );
});

/** Wraps the two calls that one session makes to its leader. Both must run in the session's own fibers. */
export class SessionGuard {
  readonly #updates = new Notifier();
  readonly #trials = new RebaseTrials();
  /** The last event of the leader that the session has applied. */
  #head: SeqNum = EventSequenceNumber.Client.ROOT;
  #pushedHead: SeqNum = EventSequenceNumber.Client.ROOT;
  #activePushCount = 0;
  /** Counts the updates and the ends of pushes. */
  readonly #progress = new Notifier();

  /**
   * Makes the session apply each update within a task of its own, in which the app cannot commit. onUpdate gets the
   * update in that task, without placeholders.
   */
  pull<Failure>(
    updates: Stream.Stream<Update, Failure>,
    schema: LiveStoreSchema,
    onUpdate?: (update: Update) => void,
    canBeOwn: OriginCheck = () => true,
  ): Stream.Stream<Update, Failure> {
    const recordUpdate = ({ payload }: Update) => {
      this.#head = payload.newEvents.at(-1)?.seqNum ?? this.#head;
      this.#updates.notify();
      this.#progress.notify();
    };
    const delivered = Stream.flatMap(updates, (update) =>
      emitBetween(
        startTask,
        update,
        Effect.sync(() => recordUpdate(update)),
      ),
    );
    const prepared = Stream.map(delivered, (update) => {
      onUpdate?.(update);
      return prepareSessionMerge(update, schema, this.#trials, canBeOwn);
    });
    return Stream.unwrapScoped(Effect.as(disableYields, prepared));
  }

  /**
   * Hides rejections, after which the session would discard its queue and let later commits overtake it. A rejected
   * batch waits for the updates that the session lacks. They confirm its events, or a rebase interrupts the call.
   */
  push<Event extends { readonly seqNum: SeqNum }, Failure>(
    batch: readonly Event[],
    send: (batch: readonly Event[]) => Effect.Effect<void, Failure>,
  ): Effect.Effect<void, Failure> {
    return Effect.suspend(() => {
      const { version } = this.#updates;
      const unconfirmed = batch.filter(({ seqNum }) => EventSequenceNumber.Client.isGreaterThan(seqNum, this.#head));
      const waitForUpdate = Effect.promise((signal) => this.#updates.waitForChange(version, signal));
      this.#pushedHead = batch.at(-1)?.seqNum ?? this.#pushedHead;
      this.#activePushCount++;
      return send(unconfirmed).pipe(
        Effect.catchIf(
          (error): boolean => isRejectedPushError(error),
          () => Effect.zipRight(waitForUpdate, this.push(unconfirmed, send)),
        ),
        Effect.ensuring(Effect.sync(() => this.#recordPushEnd())),
      );
    });
  }

  /** Waits until the leader has stored every commit. It fails after timeoutMs without a message from the leader. */
  waitUntilStored(timeoutMs: number): Effect.Effect<void, Error> {
    const onTimeout = () => new Error(`the leader sent nothing for ${timeoutMs} ms`);
    return Effect.gen(this, function* () {
      for (;;) {
        // The session takes its next batch from its queue within the task in which a push ends.
        yield* startTask;
        const isConfirmed = EventSequenceNumber.Client.isGreaterThanOrEqual(this.#head, this.#pushedHead);
        if (isConfirmed && this.#activePushCount === 0) return;
        const { version } = this.#progress;
        const waitForProgress = Effect.promise((signal) => this.#progress.waitForChange(version, signal));
        yield* Effect.timeoutFail(waitForProgress, { duration: timeoutMs, onTimeout });
      }
    });
  }

  #recordPushEnd(): void {
    this.#activePushCount--;
    this.#progress.notify();
  }
}

/** Runs before, emits item, and runs after once the consumer has processed item. */
export function emitBetween<Item>(
  before: Effect.Effect<unknown>,
  item: Item,
  after: Effect.Effect<unknown>,
): Stream.Stream<Item> {
  return Stream.concat(Stream.fromEffect(Effect.as(before, item)), Stream.execute(after));
}
