// The push side of the provider. LiveStore interrupts its push on every pulled page and calls it again with
// renumbered events. A request and a granted turn therefore belong to the Pusher and outlive those calls.
import { LinealError, ServerError } from "@lineal/client";
import {
  advanceCursor,
  type Cursor,
  deriveController,
  getBackoffMs,
  type LogRecord,
  MAX_PUSH_EVENT_COUNT,
  Notifier,
  type RemoteLog,
  sleep,
} from "@lineal/client/protocol";
import { decodeEvent, encodePush, type Push, type StoreEvent } from "./encoding.js";
import { sendPush } from "./request.js";

/** Exceeds a node's longest turn, 8 s. If the log stops for longer, the request is not waiting in the queue. */
const STALL_TIMEOUT_MS = 12_000;
/** Exceeds a node's longest wait for a turn, 2 minutes. */
const TURN_TIMEOUT_MS = 130_000;
/** The lowest transfer rate that a node accepts. */
const MIN_BYTES_PER_MS = 4;

/** A smaller backlog needs few turns, and its rebases are short. */
const MIN_BACKLOG_EVENT_COUNT = 100;

/** Says that the log has reached headSeq, beyond the base of the push. A pull will deliver that event. */
export class StaleBaseError extends Error {
  constructor(readonly headSeq: number) {
    super(`the log has reached seq ${headSeq}`);
  }
}

/** A push and its outcome, which is unset while the push should be repeated. */
interface Attempt extends Push {
  readonly hasBacklog?: boolean;
  isCommitted?: boolean;
  error?: unknown;
}

interface ActiveRequest {
  readonly attempt: Attempt;
  readonly controller: AbortController;
  /** When the request started, or the log last advanced. */
  progressTime: number;
}

/**
 * Whether a live pull would deliver the events before a turn in time: `none` if there is no live pull,
 * `behind` while it is disconnected or catching up, and else `current`.
 */
export type PullState = "none" | "behind" | "current";

/** Sends one request at a time, so that a client holds at most one position in the queue of turns. */
export class Pusher {
  /** Makes a push after seq 0 wait until a pull has verified that the local log is the server's history. */
  requiresVerifiedBase = false;
  #isHistoryVerified = false;
  readonly #log: RemoteLog;
  readonly #closeSignal: AbortSignal;
  readonly #reportError: (error: unknown) => void;
  readonly #changes = new Notifier();
  #pullState: PullState = "none";
  #request: ActiveRequest | undefined;
  #turn: string | undefined;
  /** The most events of a backlog that a turn adds. It halves after a miss, because the uplink may be too slow. */
  #backlogLimit = MAX_PUSH_EVENT_COUNT;
  /** A committed seq from a response. Pushes with a lower base wait for the pull. */
  #minBaseSeq = 0;
  #pulledCursor: Cursor | undefined;
  /** The start of the last page, which LiveStore may not have applied yet. */
  #pageStartCursor: Cursor | undefined;
  #pushedCursor: Cursor | undefined;
  /** The last event of the latest committed push. */
  #committedRecord: LogRecord | undefined;
  #urlIndex = 0;
  #failureCount = 0;

  constructor(log: RemoteLog, closeSignal: AbortSignal, reportError: (error: unknown) => void) {
    this.#log = log;
    this.#closeSignal = closeSignal;
    this.#reportError = reportError;
  }

  get minBaseSeq(): number {
    return this.#minBaseSeq;
  }

  /**
   * Resolves once batch is committed at its numbers. Aborting signal does not cancel a request.
   * A caller that has pulled or pushed every event before batch passes readBacklog, which returns the stored pending
   * events after batch.
   */
  async push(
    batch: readonly StoreEvent[],
    readBacklog: (() => StoreEvent[]) | undefined,
    signal: AbortSignal,
  ): Promise<void> {
    for (let startIndex = 0; startIndex < batch.length;) {
      const baseSeq = (batch[0] as StoreEvent).parentSeqNum + startIndex;
      let attempt: Attempt | undefined;
      while (!attempt?.isCommitted) {
        if (attempt?.error) throw attempt.error;
        const { version } = this.#changes;
        const isBaseUsable = baseSeq === 0 || this.#isHistoryVerified || !this.requiresVerifiedBase;
        if (!this.#request && isBaseUsable && this.#pullState !== "behind") {
          if (baseSeq < this.#minBaseSeq) throw new StaleBaseError(this.#minBaseSeq);
          // After a restore, a node can refuse a base without a cursor. LiveStore calls again after the next page.
          const pulledSeq = this.#pulledCursor?.seq ?? 0;
          if (readBacklog && baseSeq < pulledSeq && !this.#findCursor(baseSeq)) throw new StaleBaseError(pulledSeq);
          // On a busy store, most calls are interrupted before they get here.
          const events = batch.slice(startIndex);
          attempt = this.#encode(events, baseSeq, readBacklog !== undefined);
          if (this.#turn && readBacklog) attempt = this.#encodeBacklog(events, readBacklog(), baseSeq) ?? attempt;
          void this.#runRequest(attempt);
        }
        await this.#changes.waitForChange(version, signal);
      }
      startIndex += attempt.records.length;
    }
  }

  #findCursor(seq: number): Cursor | undefined {
    return [this.#pulledCursor, this.#pageStartCursor, this.#pushedCursor].find((cursor) => cursor?.seq === seq);
  }

  #encode(batch: readonly StoreEvent[], baseSeq: number, hasLocalLog: boolean): Push {
    try {
      const knownSeq = Math.max(this.#pulledCursor?.seq ?? Infinity, this.#minBaseSeq);
      // The server would take a base beyond its head for another history.
      if (hasLocalLog && baseSeq > knownSeq) {
        throw new LinealError("invalid", `the local log has a gap between seq ${knownSeq} and seq ${baseSeq + 1}`);
      }
      return encodePush(batch, baseSeq);
    } catch (error) {
      this.#reportError(error);
      throw error;
    }
  }

  /** Each turn costs a rebase of all pending events, but LiveStore passes only 50. The pull confirms the others. */
  #encodeBacklog(batch: readonly StoreEvent[], backlog: readonly StoreEvent[], baseSeq: number): Attempt | undefined {
    if (backlog.length < MIN_BACKLOG_EVENT_COUNT) return undefined;
    try {
      return { ...encodePush([...batch, ...backlog.slice(0, this.#backlogLimit)], baseSeq), hasBacklog: true };
    } catch {
      // An invalid event is reported with its own batch, and must not block earlier ones.
      return undefined;
    }
  }

  setPullState(state: PullState): void {
    // A turn that the client cannot use would block the store until its timeout.
    if (state !== "current" && this.#pullState === "current") this.#request?.controller.abort();
    if (state === this.#pullState) return;
    this.#pullState = state;
    this.#changes.notify();
  }

  /** Throws history_mismatch if events replace an acknowledged one. The next push would otherwise commit after them. */
  verifyPage(events: readonly StoreEvent[]): void {
    const record = this.#committedRecord;
    const pulled = record && events.find(({ seqNum }) => seqNum === record.seq);
    if (!pulled || isSameEvent(pulled, record)) return;
    const message = `store "${this.#log.endpoint.storeId}" has replaced the acknowledged event at seq ${record.seq}`;
    throw new LinealError("history_mismatch", message);
  }

  /** Takes the events of a page, which ends at cursor. */
  recordPage(events: readonly StoreEvent[], cursor: Cursor): void {
    this.#pageStartCursor = this.#pulledCursor;
    this.#pulledCursor = cursor;
    if (!this.#isHistoryVerified) this.#changes.notify();
    this.#isHistoryVerified = true;
    const request = this.#request;
    if (!request || events.length === 0) return;
    request.progressTime = performance.now();
    const sent = request.attempt.records.at(-1) as LogRecord;
    const pulled = events.find(({ seqNum }) => seqNum === sent.seq);
    if (pulled && isSameEvent(pulled, sent)) {
      // The acknowledgement may be lost, so the next push does not wait for it.
      this.#recordCommit(request.attempt);
      this.#request = undefined;
      this.#changes.notify();
    }
  }

  async #runRequest(attempt: Attempt): Promise<void> {
    const controller = deriveController(this.#closeSignal);
    const request = { attempt, controller, progressTime: performance.now() };
    this.#request = request;
    const timer = startWatchdog(request);
    try {
      await this.#send(attempt, controller.signal);
    } catch (error) {
      // An abort without a LinealError is a withdrawal, not a failure.
      const isWithdrawn = controller.signal.aborted && !(controller.signal.reason instanceof LinealError);
      if (!isWithdrawn && this.#request === request) await this.#handleFailure(attempt, error);
    } finally {
      clearInterval(timer);
      controller.abort();
      if (attempt.hasBacklog) {
        const limit = attempt.isCommitted ? 2 * this.#backlogLimit + 1 : Math.floor(this.#backlogLimit / 2);
        this.#backlogLimit = Math.min(limit, MAX_PUSH_EVENT_COUNT);
      }
      if (this.#request === request) this.#request = undefined;
      if (this.#closeSignal.aborted) attempt.error = new LinealError("closed", "the sync backend is closed");
      this.#changes.notify();
    }
  }

  async #send(attempt: Attempt, signal: AbortSignal): Promise<void> {
    const { endpoint } = this.#log;
    const { baseSeq, records } = attempt;
    const url = endpoint.urls[this.#urlIndex % endpoint.urls.length] as string;
    const baseCursor = this.#findCursor(baseSeq);
    const turn = this.#turn;
    this.#turn = undefined;
    const waitsForTurn = this.#pullState === "current";
    const rejection = await sendPush(endpoint, { url, push: attempt, baseCursor, turn, waitsForTurn }, signal);
    if (rejection) {
      this.#turn = rejection.turn;
      this.#minBaseSeq = Math.max(this.#minBaseSeq, rejection.headSeq);
      // The conflicting events are only queued, so no page is certain to follow.
      if (!rejection.turn && rejection.headSeq <= baseSeq) await sleep(getBackoffMs(this.#failureCount++), signal);
      return;
    }
    this.#recordCommit(attempt);
    this.#pushedCursor = baseCursor && records.reduce((end, { bytes }) => advanceCursor(end, bytes, 1), baseCursor);
  }

  #recordCommit(attempt: Attempt): void {
    attempt.isCommitted = this.#isHistoryVerified = true;
    this.#committedRecord = attempt.records.at(-1);
    this.#failureCount = 0;
    this.#minBaseSeq = Math.max(this.#minBaseSeq, attempt.baseSeq + attempt.records.length);
  }

  /** Holds the request slot during the backoff, because every page would otherwise trigger a retry. */
  async #handleFailure(attempt: Attempt, error: unknown): Promise<void> {
    this.#log.endpoint.recordError(error);
    this.#reportError(error);
    const { status = 0, retryAfterMs = 0 } = error instanceof ServerError ? error : {};
    // Moving to another node would evade a rate limit.
    if (status !== 429) this.#urlIndex++;
    const roundCount = Math.floor(this.#failureCount++ / this.#log.endpoint.urls.length);
    // LiveStore's own retries back off to 30 s, which would delay the recovery of a live store.
    if (this.#log.isPermanent(error) || (this.#pullState === "none" && roundCount > 0)) attempt.error = error;
    await sleep(retryAfterMs + getBackoffMs(roundCount), this.#closeSignal).catch(() => {});
  }
}

function isSameEvent(pulled: StoreEvent, sent: LogRecord): boolean {
  return JSON.stringify(pulled) === JSON.stringify(decodeEvent(sent.event));
}

/** Aborts request when its response is overdue. A node sends nothing while it holds a request for a turn. */
function startWatchdog(request: ActiveRequest): ReturnType<typeof setInterval> {
  const uploadMs = request.attempt.records.reduce((size, { bytes }) => size + bytes.length, 0) / MIN_BYTES_PER_MS;
  const startTime = request.progressTime;
  return setInterval(() => {
    const now = performance.now();
    if (now < Math.min(request.progressTime + STALL_TIMEOUT_MS, startTime + TURN_TIMEOUT_MS) + uploadMs) return;
    request.controller.abort(
      new LinealError("network", `push has no response after ${Math.round(now - startTime)} ms`),
    );
  }, 1000);
}
