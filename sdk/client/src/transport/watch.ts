import type { ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import { type Attempt, drawDurationMs, type Redialer } from "./redial.js";

/** Holds until a node names another. */
const DEFAULT_HEARTBEAT_INTERVAL_MS = 3000;
/** In bytes a millisecond. It allows for a push that is still on its way. */
const MIN_UPLOAD_RATE = 8;
/** This, plus up to as much again, is how long a device stays with a node that has lost the majority. */
const STALE_TIMEOUT_MS = 2000;
/** The number of candidates that one Move may cost. They outlast an election. */
const MOVE_ATTEMPT_COUNT = 5;

/** Judges the primary connection. */
export class PrimaryWatch {
  /** By how much a message may be late. */
  marginMs = 0;
  /** The least margin for the load of the node. */
  announcedMarginMs = 0;
  /** Is Infinity while the node is current. */
  staleDeadline = Infinity;
  /** The number of candidates that the latest Move has left. */
  remainingMoveCount = 0;
  /** The target of an optional Move, until its candidate has failed. */
  optionalUrl: string | undefined;
  #heartbeatIntervalMs = DEFAULT_HEARTBEAT_INTERVAL_MS;
  /** The node's latest ContactInterval. */
  #confirmedIntervalMs = Infinity;
  /** When the first push since the last message was uploaded, or the Ping after it. */
  #requestTime = Infinity;
  #hasPinged = false;
  isLive = false;

  constructor(readonly attempt: Attempt) {}

  recordEnvelope(now: number, envelope: readonly ServerMessage[], redialer: Redialer, hasCandidate: boolean): void {
    for (const { body } of envelope) {
      if (body?.$case === "welcome" || body?.$case === "heartbeat")
        this.#heartbeatIntervalMs = body.value.heartbeatIntervalMs || this.#heartbeatIntervalMs;
      switch (body?.$case) {
        case "heartbeat":
          this.announcedMarginMs = body.value.minMarginMs;
          if (body.value.isCurrent) this.staleDeadline = Infinity;
          else if (this.staleDeadline === Infinity)
            this.staleDeadline = now + drawDurationMs(redialer.random, STALE_TIMEOUT_MS, 2 * STALE_TIMEOUT_MS);
          break;
        case "contactInterval":
          this.#confirmedIntervalMs = body.value.intervalMs || Infinity;
          break;
        case "frame":
        case "block":
        case "excerpt":
          this.isLive = body.$case !== "block";
          break;
        case "move":
          if (!body.value.isOptional) {
            this.remainingMoveCount = MOVE_ATTEMPT_COUNT;
            this.optionalUrl = undefined;
            redialer.setRedirect(this.attempt, body.value.redirectUrl);
          } else if (!this.#isMoving && !hasCandidate) {
            const url = redialer.checkUrl(this.attempt, body.value.redirectUrl);
            if (url !== this.attempt.url) this.optionalUrl = url;
          }
      }
    }
    this.#requestTime = Infinity;
    this.#hasPinged = false;
  }

  recordPush(now: number, size: number): void {
    if (this.#requestTime === Infinity) this.#requestTime = now;
    if (!this.#hasPinged) this.#requestTime += size / MIN_UPLOAD_RATE;
  }

  recordPing(now: number): void {
    this.#requestTime = now;
    this.#hasPinged = true;
  }

  get #isMoving(): boolean {
    return this.remainingMoveCount > 0 || this.optionalUrl !== undefined;
  }

  get needsPing(): boolean {
    return !this.#hasPinged;
  }

  getReplyDeadline(silenceStart: number): number {
    return Math.max(this.#requestTime, silenceStart) + this.marginMs;
  }

  /** Returns when a heartbeat or a reply is overdue. */
  getSilenceDeadline(silenceStart: number): number {
    const replyDeadline = this.needsPing ? Infinity : this.getReplyDeadline(silenceStart);
    const intervalMs = Math.min(this.#heartbeatIntervalMs, this.#confirmedIntervalMs);
    return Math.min(silenceStart + intervalMs + this.marginMs, replyDeadline);
  }

  /** Returns the time from which the primary needs a replacement. */
  getSearchTime(silenceStart: number): number {
    return this.#isMoving ? -Infinity : Math.min(this.getSilenceDeadline(silenceStart), this.staleDeadline);
  }
}
