// What the streams and pages of a Store and of a Reader have in common.
import { HEAD } from "../api.js";
import { sleep, TIME_SLICE_MS, throwIfAborted, yieldToEventLoop } from "../async.js";
import { getMessage, LinealError } from "../errors.js";
import { getFirstCursor, type Subscription } from "../eventlog/subscription.js";
import { createPosition, formatPosition, type Position, parsePosition } from "../eventstream/token.js";
import { isAuthenticationError } from "../transport/endpoint.js";
import type { HttpClient } from "../transport/http.js";
import { getBackoffMs } from "../transport/redial.js";
import type { Message, PageOptions } from "../types.js";

const DEFAULT_PAGE_LIMIT = 100;
/** Bounds the memory of a page, whatever its limit. */
const MAX_PAGE_LIMIT = 10_000;
export const MAX_BACKOFF_EXPONENT = 4;

/** Lets sync and the page run during a long series of messages, which would otherwise take one task. */
export class TimeSlice {
  #startTime = performance.now();

  get isUsed(): boolean {
    return performance.now() - this.#startTime >= TIME_SLICE_MS;
  }

  async waitForNext(): Promise<void> {
    await yieldToEventLoop();
    this.#startTime = performance.now();
  }
}

/** The receiving end of a stream. */
export class Consumer {
  lastSignal: "caught_up" | "stale" | undefined;
  #failureCount = 0;
  #isTokenRejected = false;

  constructor(
    /** Is undefined for the cursor HEAD, until the head is known. */
    public position: Position | undefined,
    readonly signal: AbortSignal | undefined,
  ) {}

  /** Returns the message, if one is due, that reports the stream as stale for a reason or else as caught up. */
  reportFreshness(staleReason?: string): Message[] {
    const cursor = this.position ? formatPosition(this.position) : HEAD;
    const message: Message =
      staleReason === undefined ? { kind: "caught_up", cursor } : { kind: "stale", reason: staleReason, cursor };
    if (message.kind === this.lastSignal) return [];
    this.lastSignal = message.kind;
    if (message.kind === "caught_up") this.#failureCount = 0;
    return [message];
  }

  /** Completes if the read that failed with error should be repeated, and else throws. */
  async *waitAfterFailure(client: HttpClient, error: unknown): AsyncGenerator<Message> {
    throwIfAborted(this.signal);
    if (client.isPermanent(error)) throw error;
    // The first failure after a token's expiry is only the end of the response.
    const isTokenRejected = isAuthenticationError(error);
    if (isTokenRejected && !this.#isTokenRejected) this.lastSignal = undefined;
    this.#isTokenRejected = isTokenRejected;
    yield* this.reportFreshness(getMessage(error));
    await sleep(getBackoffMs(Math.min(this.#failureCount++, MAX_BACKOFF_EXPONENT)), this.signal);
  }

  /** Passes messages on until the signal aborts. */
  async *deliver(messages: AsyncIterable<Message | Iterable<Message>>): AsyncGenerator<Message, void> {
    throwIfAborted(this.signal);
    // Groups of messages save a level of promises for each event.
    for await (const group of messages) {
      const slice = new TimeSlice();
      for (const message of "kind" in group ? [group] : group) {
        yield message;
        if (slice.isUsed) await slice.waitForNext();
        throwIfAborted(this.signal);
      }
    }
  }
}

/** Returns undefined for HEAD. */
export function parseStart(
  storeId: string,
  cursor: string | undefined,
  subscription?: Subscription,
): Position | undefined {
  if (cursor === HEAD) return undefined;
  return cursor ? parsePosition(cursor) : createPosition(getFirstCursor(storeId, subscription));
}

/** Validates options and returns their effective limit. */
export function getPageLimit({ limit = DEFAULT_PAGE_LIMIT, before, after, includePending }: PageOptions): number {
  if (!(limit >= 1)) throw new LinealError("invalid", `the option limit is ${limit}, minimum 1`);
  if (before && (after || includePending))
    throw new LinealError("invalid", "the option before excludes after and includePending");
  return Math.min(Math.floor(limit), MAX_PAGE_LIMIT);
}
