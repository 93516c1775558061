import { ServerError } from "../errors.js";
import { normalizeUrl } from "./endpoint.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 10_000;
// Beyond LINEAR_BACKOFF_MS, each failure adds BACKOFF_STEP_MS.
const LINEAR_BACKOFF_MS = 800;
const BACKOFF_STEP_MS = 50;
// The dial timeout grows with failures: a short one leaves a hung node quickly,
// and a slow link needs a long one.
const MIN_DIAL_TIMEOUT_MS = 4000;
const MAX_DIAL_TIMEOUT_MS = 20_000;
/** How long a connection must last to reset the backoff. */
const STABLE_DURATION_MS = 3000;

/**
 * Returns a random delay whose bound doubles at first and then grows linearly. A device on a slow link
 * needs longer to read what it missed than it was away, so the delay must stay a small part of the outage.
 */
export function getBackoffMs(failureCount: number): number {
  const linearBoundMs = LINEAR_BACKOFF_MS + failureCount * BACKOFF_STEP_MS;
  return Math.min(MIN_BACKOFF_MS * 2 ** failureCount, linearBoundMs, MAX_BACKOFF_MS) * (0.25 + 0.75 * Math.random());
}

export interface DialTarget {
  readonly url: string;
  readonly timeoutMs: number;
  readonly isRedirect: boolean;
  readonly acceptsRedirect: boolean;
}

/** Decides where and when to connect next. */
export class Redialer {
  failureCount = 0;
  #index = 0;
  #redirectUrl: string | undefined;
  /** Whether the last redirect led to another one, or to an address that this device cannot reach. */
  #hasRedirectFailed = false;

  constructor(readonly urls: readonly string[]) {}

  takeTarget(): DialTarget {
    const timeoutMs = Math.min(MIN_DIAL_TIMEOUT_MS * 2 ** this.failureCount, MAX_DIAL_TIMEOUT_MS);
    const isRedirect = this.#redirectUrl !== undefined;
    const url = this.#redirectUrl ?? (this.urls[this.#index++ % this.urls.length] as string);
    this.#redirectUrl = undefined;
    return { url, timeoutMs, isRedirect, acceptsRedirect: !this.#hasRedirectFailed };
  }

  /**
   * Takes the result of an attempt, whose uptime is undefined if no node welcomed it.
   * It returns the delay that the node demanded and the backoff that follows it.
   */
  recordEnd(
    target: DialTarget,
    uptimeMs: number | undefined,
    error: unknown,
  ): { retryAfterMs: number; backoffMs: number } {
    // A node that sheds an attempt is reachable.
    const isShed = error instanceof ServerError && error.code === "overloaded";
    if ((target.isRedirect && !isShed) || uptimeMs !== undefined) this.#hasRedirectFailed = uptimeMs === undefined;
    if ((uptimeMs ?? 0) >= STABLE_DURATION_MS) this.failureCount = 0;
    // The random part spreads the devices that got the same delay.
    const retryAfterMs = error instanceof ServerError ? error.retryAfterMs * (1 + Math.random() / 4) : 0;
    if (error instanceof ServerError && error.redirectUrl) {
      const url = normalizeUrl(error.redirectUrl);
      // A redirect must not carry the token without TLS.
      this.#redirectUrl = target.url.startsWith("https:") && !url?.startsWith("https:") ? undefined : url;
      this.#hasRedirectFailed ||= this.#redirectUrl === undefined;
      if (target.acceptsRedirect) return { retryAfterMs, backoffMs: 0 };
    }
    return { retryAfterMs, backoffMs: getBackoffMs(this.failureCount++) };
  }
}
