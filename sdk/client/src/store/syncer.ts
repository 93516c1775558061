import {
  awaitWithTimeout,
  deriveController,
  MAX_TIMEOUT_MS,
  Notifier,
  sleep,
  TIME_SLICE_MS,
  type Timer,
  throwIfAborted,
  yieldToEventLoop,
} from "../async.js";
import { hasCode, LinealError, ReducerError, wrapError } from "../errors.js";
import { getHash } from "../eventlog/cursor.js";
import type { Report, ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import type { Effects, Machine } from "../syncstate/machine.js";
import { Connection } from "../transport/connection.js";
import { type Endpoint, isAuthenticationError } from "../transport/endpoint.js";
import { type DialTarget, getBackoffMs, Redialer } from "../transport/redial.js";
import type { ConnectionState, PassedEvent } from "../types.js";
import type { CallbackQueue } from "./callbacks.js";
import type { EventMarks } from "./marks.js";
import type { Rebuilder } from "./rebuilder.js";

/** This, plus up to as much again, is how long a device stays with a node that has lost the majority. */
const STALE_TIMEOUT_MS = 2000;
/** The silence up to which a connection survives notifyNetworkAvailable. */
const ACTIVE_SILENCE_MS = 2000;
/** Limits the rate of refreshes when a token source repeats a token. */
const MIN_REFRESH_DELAY_MS = 100;
/** A socket cannot be paused, so it is closed when the callbacks have held up sync for this long. */
const CALLBACK_TIMEOUT_MS = 5000;
const MAX_MARGIN_FACTOR = 256;
const MAX_REPORTED_ERROR_LENGTH = 256;

/** The state of a device's connection, which the owner shares with the other tabs. */
export interface LinkState {
  readonly state: ConnectionState;
  readonly url?: string | undefined;
  readonly headSeq: number;
  /** The cursor at which the connection became live. */
  readonly liveSeq: number;
  readonly passedEvents: readonly PassedEvent[];
  readonly error?: LinealError | undefined;
}

export interface SyncerHost {
  readonly callbacks: CallbackQueue;
  readonly marks: EventMarks;
  readonly identity: { readonly clientId: string; readonly reducerVersion: number };
  /** Runs before each dial. A failure counts as that of the connection. */
  prepareConnection(signal: AbortSignal): Promise<void>;
  /** Receives the result of every flush. The link state may have changed too. */
  onEffects(effects: Effects): void;
  /** Reports an error that no new connection would overcome. */
  onFatalError(error: LinealError): void;
}

/** Connects a Machine to the cluster: dialing, backoff, tokens and timers. It runs in the owner only. */
export class Syncer {
  #isOffline: boolean;
  /** Ends the backoff, or the wait for going online. */
  readonly #wakeup = new Notifier();
  /** Ends the current attempt, in any phase. */
  #attempt: AbortController | undefined;
  #connection: Connection | undefined;
  #url: string | undefined;
  #error: LinealError | undefined;
  /** Lasts until its event is known to be marked. It counts as a stop once isUnmarked, or while offline. */
  #reducerError: ReducerError | undefined;
  #isUnmarked = false;
  /** What operators see. It stays after the error is overcome. */
  #reportedError = "";
  #reportedPassCount = 0;
  #acceptsReports = false;
  #welcomeTime: number | undefined;
  #liveSeq: number | undefined;
  #marginFactor = 1;
  #flushTime = Infinity;
  // The timers belong to the connection. staleTimer runs while the node has no majority.
  #flushTimer: Timer | undefined;
  #staleTimer: Timer | undefined;
  #refreshTimer: Timer | undefined;

  constructor(
    readonly machine: Machine,
    readonly rebuilder: Rebuilder,
    readonly endpoint: Endpoint,
    readonly host: SyncerHost,
    readonly stopSignal: AbortSignal,
    isOffline: boolean,
  ) {
    this.#isOffline = isOffline;
  }

  getLinkState(): LinkState {
    const { machine } = this;
    let state: ConnectionState = this.#staleTimer ? "stale" : "catching_up";
    if (this.#reducerError && (this.#isUnmarked || this.#isOffline)) state = "stopped";
    else if (this.#isOffline) state = "offline";
    else if (!machine.isWelcomed && !this.rebuilder.isReading)
      state = isAuthenticationError(this.#error) ? "unauthenticated" : "connecting";
    else if (machine.isLive) state = "live";
    return {
      state,
      url: this.#url,
      headSeq: machine.headSeq,
      liveSeq: this.#liveSeq ?? 0,
      passedEvents: this.host.marks.passedEvents,
      error: this.#reducerError ?? this.host.callbacks.error ?? this.#error ?? machine.pushError,
    };
  }

  setOffline(isOffline: boolean): void {
    if (isOffline === this.#isOffline) return;
    this.#isOffline = isOffline;
    this.#error = undefined;
    this.#interrupt();
  }

  notifyNetworkAvailable(): void {
    if ((this.#connection?.measureSilenceMs() ?? Infinity) > ACTIVE_SILENCE_MS) this.#interrupt();
  }

  #interrupt(): void {
    this.#wakeup.notify();
    this.#disconnect();
  }

  #disconnect(): void {
    this.#attempt?.abort();
    for (const timer of [this.#flushTimer, this.#staleTimer, this.#refreshTimer]) clearTimeout(timer);
    this.#connection = this.#url = this.#staleTimer = undefined;
    this.#flushTime = Infinity;
    this.#acceptsReports = false;
    this.machine.disconnect();
    this.flush();
  }

  /** Takes the machine's effects. Call it after machine.commit. */
  flush(): void {
    const now = performance.now();
    const effects = this.machine.flush(now, Date.now());
    this.#connection?.send(effects.messages);
    if (effects.error) this.#connection?.fail(effects.error);
    this.#liveSeq = this.machine.isLive ? (this.#liveSeq ?? this.machine.cursor.seq) : undefined;
    if (this.machine.isLive) this.#marginFactor = 1;
    // A deadline that moves later leaves the timer alone: an early flush is cheaper
    // than a timer update for every frame.
    if (this.machine.deadline < this.#flushTime) {
      clearTimeout(this.#flushTimer);
      this.#flushTime = this.machine.deadline;
      this.#flushTimer = setTimeout(
        () => {
          this.#flushTime = Infinity;
          this.flush();
        },
        Math.min(Math.ceil(this.#flushTime - now), MAX_TIMEOUT_MS),
      );
    }
    this.#updateReport();
    this.host.onEffects(effects);
  }

  #updateReport(): void {
    const { error, passedEvents } = this.getLinkState();
    const passed = passedEvents.length > this.#reportedPassCount ? passedEvents.at(-1) : undefined;
    const message = error?.message ?? (passed && `passed marked event seq ${passed.seq}: ${passed.message}`);
    this.#reportedPassCount = passedEvents.length;
    if (!message || message === this.#reportedError) return;
    this.#reportedError = message;
    this.#sendReport();
  }

  #sendReport(): void {
    if (this.#acceptsReports) this.#connection?.send([{ $case: "report", value: this.#createReport() }]);
  }

  #createReport(): Report {
    return {
      reducerVersion: BigInt(this.host.identity.reducerVersion),
      lastError: this.#reportedError.slice(0, MAX_REPORTED_ERROR_LENGTH),
      failedSeq: BigInt(this.#reducerError?.seq ?? 0),
    };
  }

  #handleFailure(error: LinealError): void {
    if (error instanceof ReducerError) {
      this.#reducerError = error;
      this.flush();
    } else this.host.onFatalError(error);
  }

  /** Syncs until stopSignal aborts. */
  async run(): Promise<void> {
    const redialer = new Redialer(this.endpoint.urls);
    // Stored outcomes may be ready without a connection.
    this.flush();
    while (!this.stopSignal.aborted) {
      const version = this.#wakeup.version;
      if (this.rebuilder.canRunOffline && !this.#reducerError) {
        // Only the reducer, a cursor of another history or the end of sync can make it fail.
        await this.rebuilder
          .run(this.stopSignal, () => this.flush())
          .catch((error) => this.stopSignal.aborted || this.#handleFailure(error));
        continue;
      }
      if (this.#isOffline) {
        await this.#wakeup.waitForChange(version, this.stopSignal).catch(() => {});
        continue;
      }
      const target = redialer.takeTarget();
      const error = await this.#runConnection(target).catch((cause) =>
        wrapError("network", `sync with ${target.url}`, cause),
      );
      const isInterrupted = version !== this.#wakeup.version || this.stopSignal.aborted;
      const uptimeMs = this.#welcomeTime === undefined ? undefined : performance.now() - this.#welcomeTime;
      if (this.#connection?.hasTimedOut) this.#marginFactor = Math.min(2 * this.#marginFactor, MAX_MARGIN_FACTOR);
      if (!isInterrupted && error.code !== "redirect") this.#error = error;
      this.endpoint.recordError(error);
      this.#disconnect();
      if (hasCode(error, "reducer", "history_mismatch", "store_deleted")) this.#handleFailure(error);
      if (!isInterrupted) await this.#waitForRetry(redialer.recordEnd(target, uptimeMs, error), version);
      if (version !== this.#wakeup.version) redialer.failureCount = 0;
    }
  }

  /** A wakeup ends the backoff, but not the delay that a node demanded. */
  async #waitForRetry(
    { retryAfterMs, backoffMs }: { retryAfterMs: number; backoffMs: number },
    version: number,
  ): Promise<void> {
    const controller = deriveController(this.stopSignal);
    try {
      if (retryAfterMs > 0) await sleep(retryAfterMs, controller.signal);
      if (backoffMs > 0)
        await Promise.race([
          sleep(backoffMs, controller.signal),
          this.#wakeup.waitForChange(version, controller.signal),
        ]);
    } catch {
      // Sync has stopped.
    }
    controller.abort();
  }

  /** Throws the reason for the end of the connection. */
  async #runConnection(target: DialTarget): Promise<never> {
    const attempt = deriveController(this.stopSignal);
    this.#attempt = attempt;
    this.#welcomeTime = undefined;
    if (this.rebuilder.isNeeded && !this.#reducerError) {
      await this.rebuilder.run(attempt.signal, () => {
        this.#error = undefined;
        // Progress resets the backoff, as a lasting connection does.
        this.#welcomeTime ??= performance.now();
        this.flush();
      });
    }
    const { callbacks } = this.host;
    if (callbacks.isFull) await callbacks.waitUntilIdle(attempt.signal);
    await this.host.prepareConnection(attempt.signal);
    const token = await this.endpoint.getToken(attempt.signal);
    throwIfAborted(attempt.signal);
    const connection = await Connection.dial(this.endpoint.server, target, this.#marginFactor, attempt);
    throwIfAborted(attempt.signal);
    this.#connection = connection;
    if (this.#reducerError) await this.#waitForMark(connection, token);
    this.#url = target.url;
    this.machine.connect(token, target.acceptsRedirect);
    for (;;) {
      this.flush();
      if (callbacks.isFull) {
        const createError = () => new LinealError("callback", "sync waits for the promise of onConfirmed or onOutcome");
        await awaitWithTimeout(callbacks.waitUntilIdle(), attempt, CALLBACK_TIMEOUT_MS, createError);
      }
      await connection.waitForMessages();
      // This lets the page render, and the messages that have arrived share one flush.
      await yieldToEventLoop();
      throwIfAborted(attempt.signal);
      const now = performance.now();
      for (let message = connection.takeMessage(); message; message = connection.takeMessage()) {
        this.#observeMessage(connection, message, attempt.signal);
        this.machine.receive(now, message);
        if (performance.now() - now >= TIME_SLICE_MS) break;
      }
    }
  }

  /** Ends the attempt once the event is marked, so that the next one starts without a backoff. */
  async #waitForMark(connection: Connection, token: string): Promise<never> {
    const { cursor } = this.machine;
    const position = { storeId: this.endpoint.storeId, cursorSeq: BigInt(cursor.seq), cursorHash: getHash(cursor) };
    const { clientId } = this.host.identity;
    const hello = { ...position, clientId, token, report: this.#createReport() };
    await this.host.marks.waitForMark(connection, hello, () => {
      this.#isUnmarked = true;
      this.#welcomeTime = performance.now();
      this.flush();
    });
    this.#reducerError = this.#error = undefined;
    this.#isUnmarked = false;
    this.#interrupt();
    throw new LinealError("network", "the failed event is marked");
  }

  /** Maintains the timers that the machine leaves to its caller. */
  #observeMessage(connection: Connection, { body }: ServerMessage, signal: AbortSignal): void {
    if (!body) return;
    if (body.$case === "welcome") {
      this.#welcomeTime = performance.now();
      this.#acceptsReports = body.value.acceptsReports;
      this.#sendReport();
    }
    if (body.$case === "welcome" || body.$case === "heartbeat")
      connection.setHeartbeatInterval(body.value.heartbeatIntervalMs);
    if (body.$case === "welcome" || body.$case === "tokenAccepted") {
      this.#error = undefined;
      const lifetimeMs = Number(body.value.tokenLifetimeMs);
      const delayMs = Math.max(lifetimeMs * (0.6 + 0.2 * Math.random()), MIN_REFRESH_DELAY_MS);
      if (lifetimeMs > 0 && this.endpoint.server.getToken) this.#scheduleRefresh(connection, signal, delayMs, 0);
    }
    // The next token may permit the push.
    if (body.$case === "restart" && body.value.code === "forbidden" && this.endpoint.server.getToken)
      this.#scheduleRefresh(connection, signal, MIN_REFRESH_DELAY_MS, 0);
    if (body.$case === "heartbeat" && body.value.isCurrent) {
      clearTimeout(this.#staleTimer);
      this.#staleTimer = undefined;
    } else if (body.$case === "heartbeat") {
      const leaveNode = () =>
        connection.fail(new LinealError("network", "the node has no contact with a majority of the replicas"));
      this.#staleTimer ??= setTimeout(leaveNode, STALE_TIMEOUT_MS * (1 + Math.random()));
    }
  }

  #scheduleRefresh(connection: Connection, signal: AbortSignal, delayMs: number, failureCount: number): void {
    const refreshToken = async () => {
      try {
        connection.send([{ $case: "refreshToken", value: { token: await this.endpoint.fetchToken(signal) } }]);
      } catch (error) {
        if (signal.aborted) return;
        this.#error = wrapError("unauthenticated", "refresh the token", error);
        this.#scheduleRefresh(connection, signal, getBackoffMs(failureCount), failureCount + 1);
        this.flush();
      }
    };
    clearTimeout(this.#refreshTimer);
    this.#refreshTimer = setTimeout(refreshToken, Math.min(delayMs, MAX_TIMEOUT_MS));
  }
}
