// A new leader lacks the updates that the old one stored but did not deliver. The session derives them from the log.
import { EventSequenceNumber } from "@livestore/common/schema";
import { createSessionToken, DERIVED_NONCE_PREFIX, getNonce } from "./confirmations.js";
import { createAdvance, type LeaderStatus, type LocalEvent, type SeqNum, type Update } from "./handshake.js";
import { hasRemoteMetadata, hasSameContent, isSameEvent } from "./local-log.js";

const { isGreaterThan, ROOT } = EventSequenceNumber.Client;

/** The part of one session's history that a leader can still change. */
export class SessionLog {
  /** It is undefined while neither the snapshot nor a status has provided it. */
  confirmedSeq: number | undefined;
  /** Starts the nonce of each event that the session pushes through a channel. */
  readonly noncePrefix = `${createSessionToken()}-`;
  #hasPushed = false;
  #hasPushedWithoutPrefix = false;
  #head: SeqNum;
  /** The leader's events after confirmedSeq, as the session has applied them. */
  #applied: readonly LocalEvent[] = [];
  /** The events that the session has pushed since its last rebase. Those up to #head are confirmed. */
  #pushed: readonly LocalEvent[] = [];
  #hasStatus = false;
  /** Until the first status, #applied starts here. The client-only events before it are final and have no changeset. */
  #snapshotStart: SeqNum = ROOT;

  /** snapshotEvents is the result of readAnnotatedSuffix for the session's initial state. */
  constructor(head: SeqNum, snapshotEvents: readonly LocalEvent[]) {
    this.#head = head;
    const [first, last] = [snapshotEvents[0]?.seqNum, snapshotEvents.at(-1)?.seqNum];
    if (!first || !last || isGreaterThan(head, last)) return;
    // The Node adapter reads head before the snapshot, which can therefore have later events.
    this.#head = last;
    this.#snapshotStart = first;
    this.confirmedSeq = first.client > 0 ? first.global : Math.max(first.global - 1, 0);
    this.#applied = snapshotEvents.filter(({ seqNum }) => isGreaterThan(seqNum, ROOT));
  }

  get head(): SeqNum {
    return this.#head;
  }

  /** A closed tab can have pushed an equal event with this sessionId. An absent or derived nonce names no session. */
  canBeOwn(event: LocalEvent): boolean {
    const nonce = getNonce(event) ?? DERIVED_NONCE_PREFIX;
    const canMatch = nonce.startsWith(this.noncePrefix) || nonce.startsWith(DERIVED_NONCE_PREFIX);
    return this.#hasPushed && (this.#hasPushedWithoutPrefix || canMatch);
  }

  /** Call it as the session sends batch. */
  recordPush(batch: readonly LocalEvent[], hasNoncePrefix: boolean): void {
    this.#hasPushed = true;
    this.#hasPushedWithoutPrefix ||= !hasNoncePrefix;
    this.#pushed = replaceSuffix(this.#filterAfterHead(this.#pushed), batch);
  }

  /** Call it in the task in which the session applies the update, so that no push comes between the two. */
  recordUpdate({ payload }: Update): void {
    const isDivergent = this.#filterAfterHead(this.#pushed).some((event, index) => {
      const incoming = payload.newEvents[index];
      return incoming && !(isSameEvent(event, incoming) && this.canBeOwn(incoming));
    });
    // After a rebase, the session pushes its pending events again with new numbers.
    if (isDivergent || payload._tag === "upstream-rebase") this.#pushed = [];
    this.#head = payload.newEvents.at(-1)?.seqNum ?? this.#head;
    // A leader that sends no status would let #applied grow without bound.
    if (!this.#hasStatus) {
      this.confirmedSeq = undefined;
      this.#applied = [];
      return;
    }
    const start = payload._tag === "upstream-rebase" ? payload.rollbackEvents[0] : undefined;
    this.#applied = replaceSuffix(this.#applied, payload.newEvents, start);
  }

  /** Returns the updates that take the session to the log in the first status of a pull. */
  deriveUpdates(status: LeaderStatus): Update[] {
    const events = status.events.filter(({ seqNum }) => !isGreaterThan(this.#snapshotStart, seqNum));
    this.#hasStatus = true;
    if (this.confirmedSeq === undefined) {
      // The web adapter also gives head 0 to a complete state that has no changeset.
      return this.#head.global === 0 ? [] : [createAdvance(this.#filterAfterHead(events))];
    }
    // A rebase would commit these again, so they are confirmed first, at the numbers that the session knows.
    const stored = this.#findStoredPushes(events);
    const applied = [...this.#applied, ...stored];
    const index = applied.findIndex((event, index) => !isSameEvent(event, events[index]));
    const update: Update =
      index < 0
        ? createAdvance(events.slice(applied.length))
        : {
            payload: { _tag: "upstream-rebase", rollbackEvents: applied.slice(index), newEvents: events.slice(index) },
          };
    return [createAdvance(stored), update];
  }

  /** Call it after the session has applied the updates before status, and those derived from it. */
  recordStatus({ confirmedSeq, channelName, events }: LeaderStatus): void {
    this.confirmedSeq = confirmedSeq;
    this.#snapshotStart = ROOT;
    const confirmed = EventSequenceNumber.Client.fromGlobal(EventSequenceNumber.Global.make(confirmedSeq));
    this.#applied = (channelName ? events : this.#applied).filter(({ seqNum }) => isGreaterThan(seqNum, confirmed));
  }

  /** An event has no ID and a rebase changes its number, but the events of one session keep their order. */
  #findStoredPushes(events: readonly LocalEvent[]): readonly LocalEvent[] {
    const pushed = this.#filterAfterHead(this.#pushed);
    const isOwn = (event: LocalEvent) =>
      event.clientId === pushed[0]?.clientId && event.sessionId === pushed[0].sessionId && !hasRemoteMetadata(event);
    let storedCount = 0;
    // A duplicated tab has the same sessionId, so the count alone is not enough.
    for (const event of events.filter(isOwn).slice(this.#applied.filter(isOwn).length)) {
      const next = pushed[storedCount];
      if (next && hasSameContent(event, next) && this.canBeOwn(event)) storedCount++;
    }
    return pushed.slice(0, storedCount);
  }

  #filterAfterHead(events: readonly LocalEvent[]): readonly LocalEvent[] {
    return events.filter(({ seqNum }) => isGreaterThan(seqNum, this.#head));
  }
}

/** Replaces the events from the number of start on with suffix. */
function replaceSuffix(
  events: readonly LocalEvent[],
  suffix: readonly LocalEvent[],
  start: LocalEvent | undefined = suffix[0],
): readonly LocalEvent[] {
  return start ? [...events.filter(({ seqNum }) => isGreaterThan(start.seqNum, seqNum)), ...suffix] : events;
}
