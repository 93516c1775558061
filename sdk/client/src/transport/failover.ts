// Decides when and where a device connects, and which connection it uses. It is a port of
// Go's internal/device/failover, and spec/failover-vectors.json runs against both.
//
// The primary is the one connection that delivers to the device and pushes. While there is none, or it
// is silent, stale or asked to move, up to two candidates are open beside it. The first node to answer
// becomes the primary, and the candidates close if the primary recovers before that.
//
// This file, redial.ts and watch.ts do no I/O and read no clock. Times are in milliseconds.
import { LinealError } from "../errors.js";
import type { Hello, ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import { type Attempt, type Random, Redialer, type RedialOptions } from "./redial.js";
import { hashUrl } from "./saved-node.js";
import { PrimaryWatch } from "./watch.js";

const MAX_CANDIDATE_COUNT = 2;
const MAX_URL_HASH_COUNT = 128;
/** Runs from the opening of the socket. It exceeds a node's wait for a leader. */
const WELCOME_TIMEOUT_MS = 10_000;
// A message may be late by a margin: the duration of a dial, within these bounds.
const MIN_MARGIN_MS = 250;
const MAX_MARGIN_MS = 3000;
// Each search that a silence causes doubles the margin, and each ALARM_DECAY_INTERVAL_MS on a live
// connection halves it. That bounds the attempts that a slow cluster gets. It also lets a long
// message through, which looks like silence because the platform reports only whole ones.
const MAX_ALARM_COUNT = 10;
const ALARM_DECAY_INTERVAL_MS = 30_000;
/** How long a silent primary stays open while no candidate replaces it. */
const MAX_STALL_DURATION_MS = 10_000;

/** An attempt that the planner has ended. Without an error, it gave way to another. */
export interface Closure {
  readonly attempt: Attempt;
  readonly error?: LinealError;
}

export interface Actions {
  close: Closure[];
  /** A new candidate. */
  dial?: Attempt;
  /** Asks for a Ping on the primary. */
  shouldPing: boolean;
  /** Asks for a ContactInterval on the primary. */
  contactIntervalMs?: number | undefined;
  /** When advance is due without further input. */
  deadline: number;
}

/** Tracks the connections of one device. advance must follow every call that changes it. */
export class Planner {
  readonly redialer: Redialer;
  primary: PrimaryWatch | undefined;
  /** May change at any time. */
  contactIntervalMs = 0;
  readonly #instanceId: number;
  #candidates: Attempt[] = [];
  readonly #closures: Closure[] = [];
  /** Whether the primary's current problem has had a candidate. */
  #isSearching = false;
  /** That of the latest successful dial, about three round trips. */
  #dialDurationMs = 0;
  #alarmCount = 0;
  #alarmTime = 0;

  constructor(urls: readonly string[], random: Random = Math.random, options?: RedialOptions) {
    this.redialer = new Redialer(urls, random, options);
    this.#instanceId = Math.floor(random() * 2 ** 32);
  }

  /** Whether no attempt is left. The caller then waits for redialer.retryTime and calls begin. */
  get isIdle(): boolean {
    return !this.primary && this.#candidates.length === 0;
  }

  /** Adds a candidate. It has no timeout until the caller has a token and sets dialTime. */
  begin(): Attempt {
    const usedUrls = [this.primary?.attempt, ...this.#candidates].map((used) => used?.url);
    const attempt = this.redialer.createAttempt(usedUrls, this.#candidates[0] ? undefined : this.primary?.optionalUrl);
    this.#candidates = [...this.#candidates, attempt];
    return attempt;
  }

  recordOpen(now: number, attempt: Attempt): void {
    attempt.openTime = now;
    if (attempt.isRedirect) this.redialer.unopenedRedirectCount = 0;
    this.#dialDurationMs = now - (attempt.dialTime ?? now);
    this.redialer.minDialDurationMs = Math.min(this.redialer.minDialDurationMs || Infinity, this.#dialDurationMs);
  }

  /** Adds the fields that describe attempt. */
  completeHello(attempt: Attempt, hello: Hello): Hello {
    const { acceptsRedirect, acceptsRepeatedRedirect, number } = attempt;
    attempt.contactIntervalMs = this.contactIntervalMs;
    return {
      ...hello,
      acceptsRedirect,
      acceptsRepeatedRedirect,
      acceptsOptionalMove: true,
      contactIntervalMs: this.contactIntervalMs,
      acceptsOnlyListedUrls: this.redialer.isRestricted,
      urlHashes: this.redialer.urls.slice(0, MAX_URL_HASH_COUNT).map(hashUrl),
      order: { instanceId: this.#instanceId, number },
    };
  }

  /** Takes the envelope with a candidate's Welcome, and reports whether that is now the primary. */
  recordWelcome(now: number, attempt: Attempt, envelope: readonly ServerMessage[], silenceMs: number): boolean {
    const { primary } = this;
    const silenceStart = now - silenceMs;
    if (!this.#candidates.includes(attempt) || (primary && now < primary.getSearchTime(silenceStart))) return false;
    const isPrimaryUsable = primary?.staleDeadline === Infinity && now < primary.getSilenceDeadline(silenceStart);
    if (isPrimaryUsable && envelope.some(({ body }) => body?.$case === "heartbeat" && !body.value.isCurrent)) {
      this.#failAttempt(now, attempt, "has no contact with a majority of the replicas");
      return false;
    }
    this.#removeAttempt(attempt);
    this.closeAll();
    attempt.welcomeTime = now;
    this.primary = new PrimaryWatch(attempt);
    const body = envelope[0]?.body;
    this.redialer.recordSuccess(attempt, body?.$case === "welcome" ? body.value.failoverUrls : []);
    this.recordEnvelope(now, envelope);
    return true;
  }

  /** Takes each further envelope of the primary, also an empty one. */
  recordEnvelope(now: number, envelope: readonly ServerMessage[]): void {
    const primary = this.primary as PrimaryWatch;
    primary.recordEnvelope(now, envelope, this.redialer, this.#candidates.length > 0);
    while (primary.isLive && this.#alarmCount > 0 && now - this.#alarmTime >= ALARM_DECAY_INTERVAL_MS) {
      this.#alarmCount--;
      this.#alarmTime += ALARM_DECAY_INTERVAL_MS;
    }
    const marginMs = Math.max(this.#dialDurationMs, primary.announcedMarginMs, MIN_MARGIN_MS);
    primary.marginMs = Math.min(marginMs, MAX_MARGIN_MS) * 2 ** this.#alarmCount;
  }

  /** Ends attempt. It returns false if that had ended before. */
  recordFailure(now: number, attempt: Attempt, error: unknown): boolean {
    if (!this.#removeAttempt(attempt)) return false;
    if (attempt.isOptional && attempt.welcomeTime === undefined) {
      if (this.primary) this.primary.optionalUrl = undefined;
      return true;
    }
    if (!this.#isSearching) this.redialer.resetBackoffIfStable(now - (attempt.welcomeTime ?? now));
    if (this.primary?.remainingMoveCount) this.primary.remainingMoveCount--;
    this.redialer.recordFailure(now, attempt, error);
    return true;
  }

  /** Ends every attempt without counting a failure. */
  closeAll(): void {
    if (this.primary) this.#closures.push({ attempt: this.primary.attempt });
    this.primary = undefined;
    this.#endSearch();
  }

  #endSearch(): void {
    for (const attempt of this.#candidates.splice(0)) this.#closures.push({ attempt });
    this.#isSearching = false;
  }

  #removeAttempt(attempt: Attempt): boolean {
    if (attempt === this.primary?.attempt) this.primary = undefined;
    else if (!this.#candidates.includes(attempt)) return false;
    this.#candidates = this.#candidates.filter((other) => other !== attempt);
    return true;
  }

  #failAttempt(now: number, attempt: Attempt, reason: string): void {
    const error = new LinealError("network", `the node at ${attempt.url} ${reason}`);
    this.#closures.push({ attempt, error });
    this.recordFailure(now, attempt, error);
  }

  /** Returns the actions that are due. silenceMs is how long the device has been waiting for the primary. */
  advance(now: number, silenceMs: number): Actions {
    const actions: Actions = { close: [], shouldPing: false, deadline: Infinity };
    const isDue = (dueTime: number): boolean => {
      if (now < dueTime) actions.deadline = Math.min(actions.deadline, dueTime);
      return now >= dueTime;
    };
    const { primary, redialer } = this;
    const silenceStart = now - silenceMs;
    let isSilent = false;
    if (primary) {
      if ((primary.attempt.contactIntervalMs ?? 0) !== this.contactIntervalMs) {
        actions.contactIntervalMs = primary.attempt.contactIntervalMs = this.contactIntervalMs;
        // A long interval that the node has yet to end must not hide a dead connection.
        primary.recordPush(now, 0);
      }
      actions.shouldPing = primary.needsPing && isDue(primary.getReplyDeadline(silenceStart));
      if (actions.shouldPing) primary.recordPing(now);
      const silenceDeadline = primary.getSilenceDeadline(silenceStart);
      isSilent = isDue(silenceDeadline);
      // A candidate that found no network shows that the silence is no stall.
      const isOffline = redialer.offlineTime !== undefined;
      if (isSilent && (isOffline || isDue(silenceDeadline + MAX_STALL_DURATION_MS))) {
        this.#failAttempt(now, primary.attempt, `has sent nothing for ${Math.round(silenceMs)} ms`);
        actions.shouldPing = false;
        actions.contactIntervalMs = undefined;
        // The alarm was right, and cost no node anything.
        if (isOffline && this.#alarmCount > 0) this.#alarmCount--;
      } else if (!isDue(primary.getSearchTime(silenceStart))) {
        this.#endSearch();
        redialer.offlineTime = undefined;
        return { ...actions, close: this.#closures.splice(0) };
      }
    }
    // A primary that works needs no second candidate beside the optional one.
    const isSatisfied = this.primary?.optionalUrl !== undefined && this.#candidates.length > 0 && !isSilent;
    for (const candidate of this.#candidates) {
      const { dialTime = Infinity, openTime, dialTimeoutMs } = candidate;
      if (isDue(openTime === undefined ? dialTime + dialTimeoutMs : openTime + WELCOME_TIMEOUT_MS))
        this.#failAttempt(now, candidate, `has not answered for ${Math.round(now - dialTime)} ms`);
    }
    if (!isSatisfied && isDue(Math.max(redialer.retryTime, this.#getDialTime()))) {
      if (this.primary && !this.#isSearching) this.#beginSearch(now, this.primary.attempt, isSilent);
      actions.dial = this.begin();
    }
    return { ...actions, close: this.#closures.splice(0) };
  }

  /** Returns when a needed candidate may be added beside the open attempts. */
  #getDialTime(): number {
    const [first] = this.#candidates;
    if (!first) return this.primary ? -Infinity : Infinity;
    if (this.#candidates.length >= MAX_CANDIDATE_COUNT) return Infinity;
    return (first.dialTime ?? Infinity) + Math.max(first.dialTimeoutMs / 4, 2 * this.#dialDurationMs);
  }

  #beginSearch(now: number, { welcomeTime = now }: Attempt, isSilent: boolean): void {
    this.#isSearching = true;
    this.redialer.resetBackoffIfStable(now - welcomeTime);
    if (!isSilent) return;
    this.#alarmCount = Math.min(this.#alarmCount + 1, MAX_ALARM_COUNT);
    this.#alarmTime = now;
  }
}
