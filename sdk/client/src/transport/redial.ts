import { ServerError } from "../errors.js";
import { normalizeUrl } from "./endpoint.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 10_000;
// Beyond LINEAR_BACKOFF_MS, each failure adds BACKOFF_STEP_MS.
const LINEAR_BACKOFF_MS = 800;
const BACKOFF_STEP_MS = 50;
// A dial that fails LOCAL_FAILURE_FACTOR times as fast as the quickest success took less than a round
// trip. It cost no node anything, so its backoff is only 1/OFFLINE_BACKOFF_FACTOR of the outage.
const LOCAL_FAILURE_FACTOR = 8;
const OFFLINE_BACKOFF_FACTOR = 32;
// The dial timeout grows with failures, because a slow link needs a long one.
const MIN_DIAL_TIMEOUT_MS = 4000;
const MAX_DIAL_TIMEOUT_MS = 20_000;
/** How long a connection must last to reset the backoff. */
const STABLE_DURATION_MS = 3000;
/** A busy node repeats its redirects while a device accepts that. After this many that opened no socket, it accepts none. */
const MAX_UNOPENED_REDIRECT_COUNT = 3;
/** Without a network, one attempt in this many leaves the last node, in case it is the node that refuses. */
const OFFLINE_ROTATION_PERIOD = 4;

/** Returns a number in [0, 1). */
export type Random = () => number;

/**
 * Returns a random delay whose bound doubles at first and then grows linearly. A device on a slow link
 * needs longer to read what it missed than it was away, so the delay must stay a small part of the outage.
 */
export function getBackoffMs(failureCount: number, random: Random = Math.random): number {
  const linearBoundMs = LINEAR_BACKOFF_MS + failureCount * BACKOFF_STEP_MS;
  return drawBackoffMs(random, Math.min(MIN_BACKOFF_MS * 2 ** failureCount, linearBoundMs));
}

function drawBackoffMs(random: Random, boundMs: number): number {
  const highMs = Math.min(Math.max(boundMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS);
  return drawDurationMs(random, highMs / 4, highMs);
}

export function drawDurationMs(random: Random, lowMs: number, highMs: number): number {
  return Math.floor(lowMs + random() * (highMs - lowMs));
}

/** One connection, from before its dial to its end. Each time is undefined until that step. */
export interface Attempt {
  readonly number: number;
  readonly url: string;
  readonly dialTimeoutMs: number;
  readonly isRedirect: boolean;
  /** Marks the attempt for an optional Move. Its failure has no consequence. */
  readonly isOptional?: boolean;
  readonly acceptsRedirect: boolean;
  readonly acceptsRepeatedRedirect: boolean;
  /** The latest that the device has asked for on it. */
  contactIntervalMs?: number;
  dialTime?: number;
  openTime?: number;
  welcomeTime?: number;
}

export interface RedialOptions {
  /** Is tried first. */
  readonly lastUrl?: string | undefined;
  readonly isRestricted?: boolean | undefined;
}

/** Decides where and when to connect next. */
export class Redialer {
  minDialDurationMs = 0;
  /** The first of the latest consecutive failures that reached no node. */
  offlineTime: number | undefined;
  /** A node has forbidden attempts before permittedTime. retryTime adds the backoff. */
  permittedTime = -Infinity;
  retryTime = -Infinity;
  #failureCount = 0;
  #lastNumber = 0;
  #urlIndex = 0;
  #failedUrl: string | undefined;
  #redirectUrl: string | undefined;
  /** Whether the last redirect led to another one, or to an address that this device cannot reach. */
  #hasRedirectFailed = false;
  unopenedRedirectCount = 0;
  /** The node of the latest Welcome. */
  #lastUrl: string | undefined;
  /** Its substitutes that are untried since then. */
  #failoverUrls: string[] = [];
  /** Declines every node that is not in urls. */
  readonly isRestricted: boolean;

  constructor(
    readonly urls: readonly string[],
    readonly random: Random,
    { lastUrl, isRestricted = false }: RedialOptions = {},
  ) {
    this.isRestricted = isRestricted;
    if (lastUrl !== undefined && this.#isAllowed(lastUrl)) this.#lastUrl = lastUrl;
  }

  createAttempt(usedUrls: readonly (string | undefined)[], optionalUrl?: string): Attempt {
    const number = ++this.#lastNumber;
    const dialTimeoutMs = Math.min(MIN_DIAL_TIMEOUT_MS * 2 ** Math.max(this.#failureCount - 1, 0), MAX_DIAL_TIMEOUT_MS);
    if (optionalUrl !== undefined) {
      const consent = { acceptsRedirect: true, acceptsRepeatedRedirect: false };
      return { number, url: optionalUrl, dialTimeoutMs, isRedirect: false, isOptional: true, ...consent };
    }
    if (this.#redirectUrl !== undefined) this.unopenedRedirectCount++;
    // An attempt is only added beside one that is silent or leaving, so the same node would not help.
    if (this.#redirectUrl !== undefined && usedUrls.includes(this.#redirectUrl)) {
      this.#redirectUrl = undefined;
      this.#hasRedirectFailed = true;
    }
    const isRedirect = this.#redirectUrl !== undefined;
    const url = this.#redirectUrl ?? this.#takeKnownUrl(usedUrls) ?? this.#takeUrl([this.#failedUrl, ...usedUrls]);
    this.#redirectUrl = undefined;
    const acceptsRedirect = !this.#hasRedirectFailed;
    const acceptsRepeatedRedirect = isRedirect || this.unopenedRedirectCount < MAX_UNOPENED_REDIRECT_COUNT;
    return { number, url, dialTimeoutMs, isRedirect, acceptsRedirect, acceptsRepeatedRedirect };
  }

  /** Returns the last node, else an untried substitute. */
  #takeKnownUrl(usedUrls: readonly (string | undefined)[]): string | undefined {
    const isOffline = this.offlineTime !== undefined && this.#lastNumber % OFFLINE_ROTATION_PERIOD !== 0;
    const lastUrl = this.#lastUrl;
    if (lastUrl && !usedUrls.includes(lastUrl) && (lastUrl !== this.#failedUrl || isOffline)) return lastUrl;
    for (;;) {
      const url = this.#failoverUrls.shift();
      if (url === undefined || (url !== this.#failedUrl && !usedUrls.includes(url))) return url;
    }
  }

  #takeUrl(avoidedUrls: readonly (string | undefined)[]): string {
    for (let stepCount = 0; ; stepCount++) {
      const url = this.urls[++this.#urlIndex % this.urls.length] as string;
      // One step beyond a full cycle keeps the rotation going if no URL is preferable.
      if (!avoidedUrls.includes(url) || stepCount === this.urls.length) return url;
    }
  }

  resetBackoff(): void {
    this.#failureCount = 0;
    this.#failedUrl = this.offlineTime = undefined;
    this.retryTime = this.permittedTime;
  }

  resetBackoffIfStable(uptimeMs: number): void {
    if (uptimeMs >= STABLE_DURATION_MS) this.resetBackoff();
  }

  #isAllowed(url: string): boolean {
    return !this.isRestricted || this.urls.includes(url);
  }

  /** Returns the URL to dial if the node of from names namedUrl, or undefined to decline. */
  checkUrl(from: Attempt, namedUrl: string): string | undefined {
    const url = normalizeUrl(namedUrl);
    // A redirect must not carry the token without TLS.
    return url && this.#isAllowed(url) && (url.startsWith("https:") || !from.url.startsWith("https:"))
      ? url
      : undefined;
  }

  setRedirect(from: Attempt, redirectUrl: string): void {
    if (!redirectUrl) return;
    this.#redirectUrl = this.checkUrl(from, redirectUrl);
    this.#hasRedirectFailed ||= this.#redirectUrl === undefined;
  }

  /** Takes a new primary and its Welcome.failoverUrls. */
  recordSuccess(primary: Attempt, failoverUrls: readonly string[]): void {
    this.#lastUrl = primary.url;
    const checkedUrls = failoverUrls.flatMap((url) => this.checkUrl(primary, url) ?? []);
    // A device that has come through a load balancer may be unable to reach the nodes.
    this.#failoverUrls = checkedUrls.includes(primary.url) ? checkedUrls.filter((url) => url !== primary.url) : [];
    this.#hasRedirectFailed = false;
    this.unopenedRedirectCount = 0;
    this.#redirectUrl = this.offlineTime = undefined;
  }

  recordFailure(now: number, attempt: Attempt, error: unknown): void {
    const refusal = error instanceof ServerError ? error : undefined;
    // A node that sheds an attempt is reachable.
    this.#hasRedirectFailed ||=
      attempt.welcomeTime === undefined && attempt.isRedirect && refusal?.code !== "overloaded";
    this.#failedUrl = attempt.url;
    if (refusal) {
      // The random part spreads the devices that got the same delay.
      const delayMs = drawDurationMs(this.random, refusal.retryAfterMs, refusal.retryAfterMs * 1.25);
      this.permittedTime = Math.max(this.permittedTime, now + delayMs);
      this.setRedirect(attempt, refusal.redirectUrl);
      // The network works, so the last node has failed or does not serve the device.
      this.#lastUrl = undefined;
    }
    const dialDurationMs = now - (attempt.dialTime ?? -Infinity);
    const isLocal =
      !refusal && attempt.openTime === undefined && LOCAL_FAILURE_FACTOR * dialDurationMs < this.minDialDurationMs;
    this.offlineTime = isLocal ? (this.offlineTime ?? now) : undefined;
    this.retryTime = Math.max(now, this.permittedTime);
    if (this.offlineTime !== undefined) {
      this.retryTime += drawBackoffMs(this.random, (now - this.offlineTime) / OFFLINE_BACKOFF_FACTOR);
    } else if (!(refusal?.redirectUrl && attempt.acceptsRedirect) && ++this.#failureCount > 1) {
      // One failure says nothing about the next node.
      this.retryTime += getBackoffMs(this.#failureCount - 2, this.random);
    }
  }
}
