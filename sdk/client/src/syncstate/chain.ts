import { getMessage, LinealError, ServerError } from "../errors.js";
import { areValuesEqual } from "../eventlog/json.js";
import { areRecordsEqual, type LogRecord } from "../eventlog/record.js";
import { dependsOnScope, isScopeEmpty, type Scope } from "../eventlog/scope.js";
import { MAX_PUSH_EVENT_COUNT, MAX_PUSH_SIZE } from "../eventlog/validate.js";
import type {
  Acknowledgement,
  ClientMessage,
  Deferral,
  Offer,
  Restart,
  Version as VersionMessage,
} from "../generated/lineal/v1/sync_pb.js";
import { type ReplayResult, readGroup, replayGroup, SUCCESSOR_FLAG } from "./group.js";
import type { PendingEvent, PendingList, Version } from "./pending.js";
import type { QueueEntry, TentativeQueue } from "./queue.js";
import { type AppFunctions, reduceForeign } from "./replay.js";
import { ReplayPause } from "./replay-pause.js";
import type { ScratchView } from "./scratch.js";
import { UploadWindow } from "./upload-window.js";

/** A chain restarts after this time without an outcome or an offer, plus the time for its upload. */
const PUSH_TIMEOUT_MS = 15_000;
const MIN_UPLOAD_BYTES_PER_SECOND = 8 << 10;
// The delays between consecutive failed chains double between these bounds.
const MIN_RETRY_DELAY_MS = 25;
const MAX_RETRY_DELAY_MS = 5000;
/** From this many consecutive failures, a chain has one atomic group, which a full store still admits. */
const MINIMAL_CHAIN_FAILURE_COUNT = 3;
// A push applies the chain and the queue again after any other author's event. So the
// next waits 1 ms for each STEPS_PER_MS of them, and carries more events.
const STEPS_PER_MS = 64;
// It waits 1 ms more for each REPEATS_PER_MS events of the chain that were applied again.
// A late store has long chains, and would otherwise use up the processor time that it lacks.
export const REPEATS_PER_MS = 8;
const MAX_PUSH_INTERVAL_MS = 100;
/** The size of a push while the node defers this device's events. */
const DEFERRED_WINDOW_SIZE = 16 << 10;

export type OutgoingMessage = NonNullable<ClientMessage["body"]>;

/** Returns the time that size bytes take on the slowest supported link. */
function getUploadTimeMs(size: number): number {
  return Math.floor(size / MIN_UPLOAD_BYTES_PER_SECOND) * 1000;
}

/** The parts of the machine that a Chain works on. */
export interface ChainContext {
  readonly app: AppFunctions;
  readonly pending: PendingList;
  readonly scratch: ScratchView;
  readonly queue: TentativeQueue;
  readonly getTime: (() => number) | undefined;
  send(message: OutgoingMessage): void;
  reportError(error: LinealError): void;
  /** Reports whether the confirmed view is as recent as the one that pending was committed on. */
  hasReachedBase(pending: PendingEvent): boolean;
  canPush(record: LogRecord): boolean;
  markUnresolved(pending: PendingEvent, reason: string): void;
  failConnection(error: LinealError): void;
}

/** The pushes of one connection. The sent events are a prefix of the pending events without an outcome. */
export class Chain {
  readonly #context: ChainContext;
  #number = 0n;
  #nextIndex = 0;
  /** Counts the sent events without an outcome. */
  #eventCount = 0;
  // The count and size of those from acknowledgedIndex on.
  #inFlightCount = 0;
  #size = 0;
  #acknowledgedIndex = 0;
  /** As sent last. */
  #isLagging = false;
  readonly #window: UploadWindow;
  readonly #pause = new ReplayPause();
  /** The latest offer, until it is answered. */
  #offer: Offer | undefined;
  /** When the chain was last known to be alive; undefined means now. */
  #progressTime: number | undefined;
  #nextPushTime = -Infinity;
  // The next chain starts no earlier than at minSeq and retryTime.
  #minSeq = 0;
  #retryTime = -Infinity;
  #failureCount = 0;
  /** While it is set, the chain has one small push in flight at a time, until one has passed without a Deferral. */
  deferralError: ServerError | undefined;
  /** Whether the events in flight have had a Deferral. */
  #isDeferralCurrent = false;
  #deferredSize = 0;

  /** previous is the ended chain of the last connection. */
  constructor(context: ChainContext, previous?: Chain) {
    this.#context = context;
    this.#window = previous ? previous.#window.createSuccessor() : new UploadWindow();
  }

  get hasOffer(): boolean {
    return this.#offer !== undefined;
  }

  #releaseWindow({ sent, chainIndex }: PendingEvent): void {
    if (!sent || chainIndex < this.#acknowledgedIndex) return;
    this.#inFlightCount--;
    this.#size -= sent.record.size;
    this.#window.recordResolution(sent.record.size);
    if (this.#inFlightCount > 0) return;
    if (this.deferralError && !this.#isDeferralCurrent) {
      this.deferralError = undefined;
      this.#window.restartAt(2 * this.#deferredSize);
    }
    this.#isDeferralCurrent = false;
  }

  get #windowSize(): number {
    return Math.min(this.#window.size, this.deferralError ? this.#deferredSize : Infinity);
  }

  receiveDeferral({ chain, code, pushSize }: Deferral): void {
    if (chain !== this.#number || this.#inFlightCount === 0) return;
    // A new error would announce a change of the status.
    if (this.deferralError?.code !== code)
      this.deferralError = new ServerError({ code, message: "the server defers this device's events" });
    // The gateway and the leader may both defer a push.
    if (!this.#isDeferralCurrent || pushSize < this.#deferredSize)
      this.#deferredSize = Math.max(pushSize, DEFERRED_WINDOW_SIZE);
    this.#isDeferralCurrent = true;
    this.#progressTime = undefined;
  }

  /**
   * Frees the upload window, and reports whether it did. An acknowledgement is no outcome: the event
   * stays pending, and in the chain, until the cursor reaches it. A new chain pushes it again.
   */
  receiveAcknowledgement(acknowledgement: Acknowledgement): boolean {
    const endIndex = Math.min(Number(acknowledgement.endIndex), this.#nextIndex);
    if (acknowledgement.chain !== this.#number || this.#eventCount === 0 || endIndex <= this.#acknowledgedIndex)
      return false;
    for (const pending of this.#listSentEvents()) if (pending.chainIndex < endIndex) this.#releaseWindow(pending);
    this.#acknowledgedIndex = endIndex;
    this.#progressTime = undefined;
    this.#failureCount = 0;
    return true;
  }

  recordResolution(pending: PendingEvent): void {
    if (pending.sent) {
      this.#releaseWindow(pending);
      this.#eventCount--;
      pending.sent = undefined;
    }
    this.#progressTime = undefined;
    this.#failureCount = 0;
    this.#window.recordOutcome();
  }

  end(): void {
    for (const pending of this.#listSentEvents()) pending.sent = undefined;
    this.#eventCount = this.#inFlightCount = this.#size = 0;
    this.#offer = undefined;
    this.#window.recordChainEnd();
  }

  /** Ends the chain and delays the next by at least minDelayMs. */
  #fail(now: number, minDelayMs: number): void {
    this.end();
    const backoffMs =
      this.#failureCount > 0 ? Math.min(MIN_RETRY_DELAY_MS * 2 ** this.#failureCount, MAX_RETRY_DELAY_MS) : 0;
    this.#failureCount++;
    this.#retryTime = now + Math.max(minDelayMs, backoffMs);
  }

  /** The result includes resolved events that wait for an earlier outcome. */
  #listSentEvents(): PendingEvent[] {
    const { pending } = this.#context;
    return pending.events.slice(0, pending.findUnsentIndex());
  }

  receiveOffer(offer: Offer): void {
    if (offer.chain !== this.#number || this.#eventCount === 0) return;
    this.#offer = offer;
    this.#progressTime = undefined;
  }

  receiveRestart(now: number, restart: Restart): void {
    if (this.#eventCount === 0 || (restart.chain !== 0n && restart.chain !== this.#number)) return;
    this.#minSeq = Number(restart.minSeq);
    if (restart.retryAfterMs === 0 && restart.code !== "chain_broken") {
      this.end();
      return;
    }
    this.#context.reportError(new ServerError(restart));
    // Contention is no failure.
    if (restart.code === "server_ahead") this.#failureCount = 0;
    this.#fail(now, restart.retryAfterMs);
  }

  /** Answers the offer and pushes what can be pushed. It returns when to call it again at the latest. */
  advance(now: number, cursorSeq: number): number {
    if (this.#inFlightCount === 0) {
      this.#offer = undefined;
    } else if (now >= this.#getDeadline(now)) {
      this.#context.reportError(new LinealError("network", `push of ${this.#inFlightCount} events timed out`));
      this.#fail(now, 0);
    }
    this.#window.advancePeriod(now);
    const pushTime = this.#replayUnlessPaused(now, cursorSeq);
    const { pending } = this.#context;
    if (this.deferralError && this.#eventCount === 0 && pending.findUnsentIndex() === pending.events.length)
      this.deferralError = undefined;
    if (this.#inFlightCount === 0) return now < this.#retryTime ? this.#retryTime : pushTime;
    // This requests acknowledgements for events that were pushed while the connection was in step.
    if (!this.#isLagging && !this.#context.queue.isInStep) this.#sendPush(cursorSeq, [], false);
    this.#progressTime ??= now;
    this.#window.recordWait(now);
    return Math.min(pushTime, this.#getDeadline(now));
  }

  /** Returns when to call it again without further input. */
  #replayUnlessPaused(now: number, cursorSeq: number): number {
    const getInput = () => [cursorSeq, this.#context.queue.revision, this.#offer];
    const pauseEndTime = this.#pause.getEndTime(now, getInput());
    if (now < pauseEndTime) return pauseEndTime;
    const hasQueueInScratch = this.#answerOffer(now, cursorSeq);
    const isPaced = !hasQueueInScratch && this.#eventCount > 0 && now < this.#nextPushTime;
    const pushTime = isPaced ? this.#nextPushTime : this.#pushUnsentEvents(now, cursorSeq, hasQueueInScratch);
    this.#pause.recordReplay(now, this.#context.getTime?.() ?? now, getInput());
    return pushTime;
  }

  #getDeadline(now: number): number {
    return (this.#progressTime ?? now) + PUSH_TIMEOUT_MS + getUploadTimeMs(this.#size);
  }

  /** Replays the chain once the offer's state is reached. It reports whether scratch holds the base for new events. */
  #answerOffer(now: number, cursorSeq: number): boolean {
    const { queue, scratch } = this.#context;
    const offer = this.#offer;
    if (!offer) return false;
    // The leader makes an offer to a device with a subscription only once the log has all that its events depend on.
    const isLogOffer = offer.term === 0n || queue.excerpts !== undefined;
    const { term, revision, entries } = isLogOffer ? { term: offer.term, revision: 0n, entries: [] } : queue;
    if (offer.term !== term || (!isLogOffer && revision < offer.minRevision) || cursorSeq < offer.minSeq) return false;
    const hasUnsent = this.#selectUnsentGroups(now, cursorSeq).length > 0;
    const { versions, blockedIndex } = this.#replayChain(
      cursorSeq,
      entries,
      Math.max(Number(offer.firstIndex), this.#acknowledgedIndex),
      hasUnsent,
    );
    if (isLogOffer && scratch.hasFailure) {
      // The replay lacks a kept version, so it proves nothing.
      this.end();
      return false;
    }
    const withdrawn = this.#listSentEvents().filter(({ sent }) => sent?.drop?.kind === "unresolved");
    if (withdrawn.length > 0) {
      for (const event of withdrawn) this.#context.markUnresolved(event, event.sent?.drop?.reason as string);
      // Nothing else takes a chain out of the rebase queue without deciding its events.
      this.#fail(now, MAX_RETRY_DELAY_MS);
      this.#context.failConnection(new LinealError("network", "a pushed event of the lost history no longer applies"));
      return false;
    }
    if (versions.length > 0 && this.#listSentEvents().some(({ sent }) => sent && !this.#context.canPush(sent.record))) {
      // A replay covers the whole chain, whereas a new chain can stop before that version.
      this.end();
      return false;
    }
    this.#offer = undefined;
    if (this.#size > MAX_PUSH_SIZE) {
      this.#fail(now, 0);
      return false;
    }
    this.#isLagging = !queue.isInStep;
    const partial = blockedIndex === Infinity ? undefined : { endIndex: BigInt(blockedIndex), revision };
    this.#context.send({
      $case: "replay",
      value: {
        chain: this.#number,
        term,
        offerNumber: offer.number,
        baseSeq: BigInt(cursorSeq),
        revision: partial ? 0n : revision,
        versions,
        isLagging: this.#isLagging,
        partial,
      },
    });
    return hasUnsent && !isLogOffer && !partial;
  }

  /** Returns the groups that may be pushed now. During catch-up, only the leading ones with lists of keys. */
  #selectUnsentGroups(now: number, cursorSeq: number): PendingEvent[][] {
    const { queue, pending: list } = this.#context;
    const selected: PendingEvent[][] = [];
    if (now < this.#retryTime || cursorSeq < this.#minSeq) return selected;
    if (this.deferralError && this.#inFlightCount > 0) return selected;
    // A copy's version of the event need not conflict with it, so nothing else would make the device read that first.
    const needsHead = ({ original, isCopyable }: PendingEvent) => original.conflictKeys === null || isCopyable;
    const canPush = (pending: PendingEvent) =>
      (queue.isInStep || !needsHead(pending)) &&
      this.#context.canPush(pending.original) &&
      this.#context.hasReachedBase(pending);
    let [size, eventCount] = [this.#size, this.#inFlightCount];
    for (let index = list.findUnsentIndex(); index < list.events.length; index++) {
      if (list.events[index]?.resolution) continue;
      const group = readGroup(list.events, index);
      const isFull = size >= this.#windowSize || eventCount + group.length > MAX_PUSH_EVENT_COUNT;
      const mustStartChain = this.#failureCount >= MINIMAL_CHAIN_FAILURE_COUNT;
      if (isFull || (mustStartChain && eventCount > 0) || !group.every(canPush)) break;
      selected.push(group);
      for (const { original } of group) size += original.size;
      eventCount += group.length;
      index += group.length - 1;
    }
    return selected;
  }

  /** Returns when to push again without further input. */
  #pushUnsentEvents(now: number, cursorSeq: number, hasQueueInScratch: boolean): number {
    const selected = this.#selectUnsentGroups(now, cursorSeq);
    if (selected.length === 0) return Infinity;
    // Replaying on the queue before the first push makes it likely that the version
    // survives its offer, and a changed version costs everyone behind it a replay.
    let isSpeculative = selected.flat().some((pending) => this.#dependsOnQueue(pending.original.conflictKeys));
    if (!hasQueueInScratch)
      this.#replayChain(cursorSeq, isSpeculative ? this.#context.queue.entries : [], Infinity, true);
    const { hasFailure, stepCount, repeatCount } = this.#context.scratch;
    isSpeculative ||= hasFailure;
    const intervalMs = Math.floor(stepCount / STEPS_PER_MS) + Math.floor(repeatCount / REPEATS_PER_MS);
    this.#nextPushTime = now + Math.min(intervalMs, MAX_PUSH_INTERVAL_MS);
    const [versions, pushed]: [VersionMessage[], PendingEvent[]] = [[], []];
    const waitMs = this.#eventCount === 0 ? this.#window.getWaitMs(now) : 0;
    for (const group of selected) {
      // Replacements can be larger than their originals.
      if (versions.length > 0 && this.#size >= this.#windowSize) break;
      const steps = this.#replaySteps(group);
      const drop = steps[0]?.version.drop;
      if (drop?.kind === "unresolved") {
        for (const pending of group) this.#context.markUnresolved(pending, drop.reason);
        continue;
      }
      if (!steps.every(({ version }) => this.#context.canPush(version.record))) break;
      if (steps[0]?.version.isWidened && !this.#context.queue.isInStep) break;
      if (this.#eventCount === 0) {
        // With nothing in flight, a new chain lets the server forget idle devices.
        this.#number++;
        this.#nextIndex = this.#acknowledgedIndex = 0;
      }
      if (this.#inFlightCount === 0) this.#progressTime = undefined;
      for (const { pending, version } of steps) {
        this.#setSentVersion(pending, version);
        pending.chainIndex = this.#nextIndex++;
        this.#eventCount++;
        this.#inFlightCount++;
        const scope = version.isWidened ? null : version.record.conflictKeys;
        if (hasQueueInScratch && !areValuesEqual(pending.original.conflictKeys, scope))
          isSpeculative ||= this.#dependsOnQueue(scope);
      }
      pushed.push(...group);
      versions.push(...encodeGroup(group, this.#context.pending));
    }
    if (isSpeculative && !hasFailure) this.#markIndependentVersions(pushed, versions);
    if (versions.length > 0) this.#sendPush(cursorSeq, versions, isSpeculative, waitMs);
    // If all have become unresolved, no response starts the next push.
    const { pending } = this.#context;
    return selected.every(([first]) => first?.resolution) && pending.findUnsentIndex() < pending.events.length
      ? now
      : Infinity;
  }

  /** The leader need not publish the marked versions, which keeps everyone's replays short. */
  #markIndependentVersions(pushed: readonly PendingEvent[], versions: readonly VersionMessage[]): void {
    for (const [index, message] of versions.entries()) {
      const scopes = listSentScopes(pushed[index] as PendingEvent);
      message.isIndependent = !scopes.every(isScopeEmpty) && !scopes.some((scope) => this.#dependsOnQueue(scope));
    }
  }

  #sendPush(cursorSeq: number, versions: VersionMessage[], isSpeculative: boolean, waitMs = 0): void {
    this.#isLagging = !this.#context.queue.isInStep;
    this.#context.send({
      $case: "push",
      value: {
        chain: this.#number,
        baseSeq: BigInt(cursorSeq),
        versions,
        isSpeculative,
        isLagging: this.#isLagging,
        waitMs,
        isFiltered: false,
        order: undefined,
      },
    });
  }

  /**
   * Applies the sent events to scratch, each at its position in entries or else at the end, and returns
   * the groups that changed. Those before firstIndex keep their version. If isComplete, scratch ends up
   * with all entries, as new events need it.
   *
   * An entry or kept version that the reducer fails on is passed over: usually it is outdated. If a
   * replayed event behind it in entries depends on it, that event's group and the later ones keep their
   * versions. blockedIndex is the chain index of the first such event, or Infinity.
   */
  #replayChain(
    cursorSeq: number,
    entries: readonly QueueEntry[],
    firstIndex: number,
    isComplete: boolean,
  ): { versions: VersionMessage[]; blockedIndex: number } {
    const { app, scratch, pending: list } = this.#context;
    const sentEvents = this.#listSentEvents();
    let appliedCount = 0;
    const changedGroups: PendingEvent[][] = [];
    const previousVersions = new Map<PendingEvent, Version>();
    const failures: { record: LogRecord; cause: unknown }[] = [];
    let blockedIndex = Infinity;
    let blockingFailure: (typeof failures)[number] | undefined;
    const applyRecord = (record: LogRecord, isOwn: boolean) => {
      if (isOwn) scratch.repeatCount++;
      const seq = scratch.predictSeq();
      try {
        if (isOwn) scratch.beginStep().reduce(app.reduce, record, seq);
        else reduceForeign(app, scratch.beginStep(), record, seq);
        scratch.endStep(record, false);
      } catch (cause) {
        failures.push({ record, cause });
      }
    };
    const applyThrough = (position: number) => {
      for (let next = sentEvents[appliedCount]; next && next.position <= position; next = sentEvents[appliedCount]) {
        if (!next.sent || next.chainIndex < firstIndex) {
          if (next.sent && !scratch.skipStep(next.sent.record, false)) applyRecord(next.sent.record, true);
          appliedCount++;
          continue;
        }
        const group = readGroup(sentEvents, appliedCount);
        appliedCount += group.length;
        if (scratch.skipGroup(group)) continue;
        scratch.repeatCount += group.length;
        const results = this.#replaySteps(group);
        const hasChanged = results.some(({ pending, version }) => !areVersionsEqual(version, pending.sent as Version));
        if (hasChanged) changedGroups.push(group);
        for (const { pending, version } of results) {
          if (hasChanged) previousVersions.set(pending, pending.sent as Version);
          this.#setSentVersion(pending, version);
        }
      }
    };
    scratch.rewind(cursorSeq);
    for (const { record } of entries) {
      // After a failure, the later entries of the last group still need their check.
      if (appliedCount === sentEvents.length && failures.length === 0 && !isComplete) break;
      if (scratch.skipStep(record, false)) continue;
      const own = list.findPending(record.id, record.clientId);
      if (!own) {
        applyRecord(record, false);
      } else if (record.clientId !== list.clientId) {
        // Only one of the two may commit, so the event waits for its queued version with another client ID.
        if (!record.isTombstone) failures.push({ record, cause: "it is a pending event of this device" });
      } else if (own.sent) {
        // Otherwise the entry is from another chain, and is superseded or makes this chain restart.
        applyThrough(own.position);
        if (own.chainIndex < firstIndex || own.chainIndex > blockedIndex) continue;
        const scopes = listSentScopes(own);
        const failure = failures.find(({ record }) =>
          scopes.some((scope) => dependsOnScope(scope, record.conflictKeys)),
        );
        if (failure) [blockingFailure, blockedIndex] = [failure, own.chainIndex];
      }
    }
    applyThrough(Infinity);
    scratch.hasFailure = failures.length > 0;
    const versions: VersionMessage[] = [];
    for (const group of changedGroups) {
      if (group.every(({ chainIndex }) => chainIndex < blockedIndex)) versions.push(...encodeGroup(group, list));
      else for (const pending of group) this.#setSentVersion(pending, previousVersions.get(pending) as Version);
    }
    if (blockingFailure) {
      const { record, cause } = blockingFailure;
      const message = `reduce queued event "${record.id}" of client "${record.clientId}": ${getMessage(cause)}`;
      this.#context.reportError(new LinealError("reducer", message, { cause }));
    }
    return { versions, blockedIndex };
  }

  #setSentVersion(pending: PendingEvent, version: Version): void {
    this.#size += version.record.size - (pending.sent?.record.size ?? 0);
    pending.sent = version;
    pending.wasSent = true;
    const { drop, record } = version;
    if (!drop) {
      pending.hasOtherTopics ||= pending.lastSent && !areValuesEqual(pending.lastSent.topics, record.topics);
      pending.lastSent = record;
    } else if (drop.kind !== "unresolved")
      pending.sentDrops = [...(pending.sentDrops ?? []).filter(({ kind }) => kind !== drop.kind), drop];
  }

  #replaySteps(group: readonly PendingEvent[]): ReplayResult[] {
    const { app, scratch, queue } = this.#context;
    const results = replayGroup(app, scratch.beginStep(), group, scratch.predictSeq(), queue.excerpts?.subscription);
    // A group stays widened in its chain, because the server never narrows a scope.
    const needsWidening = ({ pending: { original, sent }, version }: ReplayResult) =>
      version.hasReadSeq ||
      sent?.isWidened ||
      (version.record.conflictKeys !== null &&
        [original, version.record].some(({ conflictKeys }) => scratch.dependsOnPrediction(conflictKeys)));
    const isWidened = group.every(({ original }) => original.conflictKeys !== null) && results.some(needsWidening);
    for (const { version, endWrite } of results)
      scratch.endStep(version.record, true, !version.drop && !!version.hasReadSeq, endWrite);
    return results.map((result) => ({ ...result, version: { ...result.version, isWidened } }));
  }

  /** Reports whether scope depends on a queued event of another author. */
  #dependsOnQueue(scope: Scope): boolean {
    const { queue, pending } = this.#context;
    return (
      !isScopeEmpty(scope) &&
      queue.entries.some(
        ({ record }) =>
          !record.isTombstone &&
          dependsOnScope(scope, record.conflictKeys) &&
          (record.clientId !== pending.clientId || !pending.findPending(record.id)),
      )
    );
  }
}

/** Returns the scopes that the server checks for the sent version. The first is sent as the original's. */
function listSentScopes({ original, sent }: PendingEvent): [Scope, Scope] {
  const { record, isWidened, drop } = sent as Version;
  if (drop?.isRevoked) return [record.conflictKeys, record.conflictKeys];
  return [isWidened ? null : original.conflictKeys, record.conflictKeys];
}

function areVersionsEqual(first: Version, second: Version): boolean {
  return (
    areRecordsEqual(first.record, second.record) &&
    first.isWidened === second.isWidened &&
    first.drop?.kind === second.drop?.kind
  );
}

function encodeGroup(group: readonly PendingEvent[], { clientId, formerClientId }: PendingList): VersionMessage[] {
  return group.map((pending, offset) => {
    const { record, drop } = pending.sent as Version;
    const [scope] = listSentScopes(pending);
    const originalScope = areValuesEqual(scope, record.conflictKeys)
      ? undefined
      : { isKeyed: scope !== null, keys: [...(scope ?? [])] };
    const index = BigInt(pending.chainIndex) | (offset < group.length - 1 ? SUCCESSOR_FLAG : 0n);
    return {
      index,
      record: record.bytes,
      originalScope,
      isIndependent: false,
      isFailure: drop?.kind === "refused",
      randomClientId: pending.isCopyable ? formerClientId || clientId : "",
      refusal: "",
      topics: [...record.topics],
    };
  });
}
