import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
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
import { hasCode, LinealError, ReducerError, ServerError, wrapError } from "../errors.js";
import type { LogRecord } from "../eventlog/record.js";
import type { Hello, Report, ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import type { Effects, Machine } from "../syncstate/machine.js";
import type { TopicSwitch } from "../syncstate/topic-switch.js";
import type { Connection } from "../transport/connection.js";
import { type Endpoint, isAuthenticationError } from "../transport/endpoint.js";
import { Planner } from "../transport/failover.js";
import { type Freshness, FreshnessTracker, readClocks } from "../transport/freshness.js";
import { getBackoffMs } from "../transport/redial.js";
import { decodeSavedNode, encodeSavedNode } from "../transport/saved-node.js";
import { Session, type SessionHost } from "../transport/session.js";
import { parseWriteRights } from "../transport/token-rights.js";
import type { ConnectionState, PassedEvent } from "../types.js";
import type { CallbackQueue } from "./callbacks.js";
import type { EventMarks } from "./marks.js";
import type { Rebuilder } from "./rebuilder.js";
import type { SnapshotLoader } from "./snapshot-loader.js";
import { applySwitch, findReadySwitch } from "./switcher.js";

/** The silence up to which a connection survives notifyNetworkAvailable. */
const ACTIVE_SILENCE_MS = 2000;
/** Limits the rate of refreshes when a token source repeats a token. */
const MIN_REFRESH_DELAY_MS = 100;
/** A socket cannot be paused, so it is closed when the callbacks have held up sync for this long. */
const CALLBACK_TIMEOUT_MS = 5000;
const MAX_TIME_SLICE_MS = 250;
// An app whose topics follow its view can alternate between two subscriptions. Beyond a burst, backfills keep an interval.
const BACKFILL_INTERVAL_MS = 1000;
const BACKFILL_BURST_COUNT = 8;
const MAX_REPORTED_ERROR_LENGTH = 256;

/** The state of a device's connection, which the owner shares with the other tabs. */
export interface LinkState extends Freshness {
  readonly state: ConnectionState;
  readonly url?: string | undefined;
  /** Identifies the history that the other fields describe. */
  readonly recoveryCount: number;
  readonly headSeq: number;
  /** The cursor of the view that syncedAt describes. */
  readonly seq: number;
  /** The cursor at which the connection became live. */
  readonly liveSeq: number;
  /** Is set while a snapshot is downloaded. */
  readonly snapshotProgress?: number | undefined;
  readonly passedEvents: readonly PassedEvent[];
  readonly staleDecisionCount: number;
  readonly error?: LinealError | undefined;
}

export interface SyncerHost {
  readonly callbacks: CallbackQueue;
  readonly marks: EventMarks;
  readonly snapshots: SnapshotLoader;
  readonly identity: { readonly clientId: string; readonly reducerVersion: number };
  /** The stored Freshness.syncedAt. */
  readonly syncedAt: number;
  readonly replica: {
    readonly signedHead: string;
    readonly savedNode: string;
    setSignedHead(signedHead: string): void;
    setSavedNode(savedNode: string): void;
    setStoreDeleted(isDeleted: boolean): void;
  };
  listPendingIds(): string[];
  /** Resolves once the machine has the commits that this tab has accepted so far. Returns undefined if it has them. */
  waitForCommits(): Promise<void> | undefined;
  /** Receives the result of every flush. The link state may have changed too. */
  onEffects(effects: Effects): void;
  /** Reports an error that no new connection would overcome. */
  onFatalError(error: LinealError): void;
}

/** Connects a Machine to the cluster: dialing, backoff, tokens and timers. It runs in the owner only. */
export class Syncer {
  readonly freshness: FreshnessTracker;
  #isOffline: boolean;
  /** Ends the backoff, or the wait for going online. */
  readonly #wakeup = new Notifier();
  readonly #planner: Planner;
  /** Identifies the target of the last flush. */
  #targetKey: string | undefined;
  /** The time from which the latest backfill was permitted. */
  #backfillTime = -Infinity;
  /** Whether a node has refused the topics since the last Welcome, so that the next token is a new one. */
  #wasTopicForbidden = false;
  #session: Session | undefined;
  /** The connection that the machine is attached to. */
  #connection: Connection | undefined;
  #isStale = false;
  #error: LinealError | undefined;
  /** Lasts until its event is known to be marked. It counts as a stop once isUnmarked, or while offline. */
  #reducerError: ReducerError | undefined;
  #isUnmarked = false;
  /** Keeps the device disconnected until a recovery. It is not stored, because its cause may be a wrong URL. */
  mismatchError: LinealError | undefined;
  /** Counts as a stop, but the device keeps dialing, because an operator can restore the store. */
  #deletionError: LinealError | undefined;
  /** What operators see. It stays after the error is overcome. */
  #reportedError = "";
  #reportedPassCount = 0;
  #liveSeq: number | undefined;
  #flushTime = Infinity;
  // The timers belong to the connection.
  #flushTimer: Timer | undefined;
  #refreshTimer: Timer | undefined;
  /** Follows the token that the connection has sent last. */
  #permitsRecord: (record: LogRecord) => boolean = () => true;
  /** The events that were committed before the call of getToken for that token. */
  #precedingIds: Set<string> | undefined;
  /** Lasts from the request of canPush until the node accepts a token. */
  #isRefreshing = false;

  constructor(
    readonly machine: Machine,
    readonly rebuilder: Rebuilder,
    readonly endpoint: Endpoint,
    readonly host: SyncerHost,
    readonly stopSignal: AbortSignal,
    isOffline: boolean,
  ) {
    this.#isOffline = isOffline;
    this.#targetKey = machine.topics?.target?.topicKey;
    this.freshness = new FreshnessTracker(readClocks(), host.syncedAt, machine.cursor.seq);
    this.#planner = new Planner(endpoint.urls, Math.random, {
      lastUrl: decodeSavedNode(endpoint.urls, host.replica.savedNode),
      isRestricted: endpoint.server.restrictToUrls,
    });
    machine.canPush = (record) => this.#canPush(record);
  }

  /**
   * Delays an event of a forbidden type or topic until the token is newer than its commit.
   * A refusal is final, and getToken may have the right by now.
   */
  #canPush(record: LogRecord): boolean {
    if (this.#permitsRecord(record) || this.#precedingIds?.has(record.id)) return true;
    if (this.#connection && !this.#isRefreshing) this.#scheduleRefresh(this.#connection, 0, 0);
    this.#isRefreshing = true;
    return false;
  }

  #recordToken(token: string, precedingIds?: Set<string>): void {
    this.#permitsRecord = parseWriteRights(token, this.endpoint.storeId);
    this.#precedingIds = precedingIds;
  }

  getLinkState(): LinkState {
    const { machine } = this;
    const snapshotProgress = this.host.snapshots.progress;
    let state: ConnectionState = this.#isStale ? "stale" : "catching_up";
    if (this.mismatchError || this.#deletionError) state = "stopped";
    else if (this.#reducerError && (this.#isUnmarked || this.#isOffline)) state = "stopped";
    else if (this.#isOffline) state = "offline";
    else if (!machine.isWelcomed && !this.rebuilder.isReading && snapshotProgress === undefined)
      state = isAuthenticationError(this.#error) ? "unauthenticated" : "connecting";
    else if (machine.isLive) state = "live";
    return {
      ...this.freshness.getStatus(readClocks()),
      state,
      seq: machine.cursor.seq,
      url: this.#connection?.attempt.url,
      recoveryCount: machine.recovery?.state.count ?? 0,
      headSeq: Math.max(machine.headSeq, this.#connection?.peekedHeadSeq ?? 0),
      liveSeq: this.#liveSeq ?? 0,
      snapshotProgress,
      passedEvents: this.host.marks.passedEvents,
      staleDecisionCount: machine.staleDecisionCount,
      error:
        this.mismatchError ??
        this.#deletionError ??
        this.#reducerError ??
        this.host.callbacks.error ??
        this.#error ??
        machine.pushError ??
        machine.deferralError,
    };
  }

  setOffline(isOffline: boolean): void {
    if (isOffline === this.#isOffline) return;
    this.#isOffline = isOffline;
    this.#error = undefined;
    this.#interrupt();
  }

  setContactInterval(intervalMs: number): void {
    if (intervalMs === this.#planner.contactIntervalMs) return;
    this.#planner.contactIntervalMs = intervalMs;
    this.#session?.updateContactInterval();
  }

  notifyNetworkAvailable(): void {
    if ((this.#session?.primary?.measureSilenceMs() ?? Infinity) > ACTIVE_SILENCE_MS) this.#interrupt();
  }

  #interrupt(): void {
    this.#wakeup.notify();
    this.#session?.close();
    this.#detachConnection();
  }

  #detachConnection(): void {
    for (const timer of [this.#flushTimer, this.#refreshTimer]) clearTimeout(timer);
    this.#connection = undefined;
    this.#flushTime = Infinity;
    this.#isStale = false;
    this.machine.disconnect();
    this.freshness.disconnect();
    // A switch shows no status of its own.
    if (!this.#session?.primary) this.flush();
  }

  /** Takes the machine's effects. Call it after machine.commit. */
  flush(): void {
    const now = performance.now();
    const effects = this.machine.flush(now);
    effects.messages.push(...this.freshness.flush(readClocks(), this.machine.cursor.seq));
    if (this.#connection) this.#session?.send(this.#connection, effects.messages);
    this.#liveSeq = this.machine.isLive ? (this.#liveSeq ?? this.machine.cursor.seq) : undefined;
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
    this.#updateReport(effects);
    this.host.onEffects(effects);
    const previousKey = this.#targetKey;
    this.#targetKey = this.machine.topics?.target?.topicKey;
    // These flush again, so they must follow the delivery of the effects. New topics may lack the failed event.
    if (this.#targetKey !== previousKey || hasCode(effects.error, "subscription_changed")) this.#resumeAfterFailure();
    else if (effects.error) this.#connection?.fail(effects.error);
  }

  flushIfConnected(): void {
    if (this.#connection) this.flush();
  }

  #updateReport({ checkpoint }: Effects): void {
    const { error, passedEvents } = this.getLinkState();
    const passed = passedEvents.length > this.#reportedPassCount ? passedEvents.at(-1) : undefined;
    const stale = checkpoint?.outcomes.findLast(({ kind, reason }) => kind === "confirmed" && reason);
    const message =
      error?.message ?? stale?.reason ?? (passed && `passed marked event seq ${passed.seq}: ${passed.message}`);
    this.#reportedPassCount = passedEvents.length;
    if (!message || message === this.#reportedError) return;
    this.#reportedError = message;
    this.#sendReport();
  }

  #sendReport(): void {
    this.#connection?.send([{ $case: "report", value: this.#createReport() }]);
  }

  #createReport(): Report {
    return {
      reducerVersion: BigInt(this.host.identity.reducerVersion),
      lastError: this.#reportedError.slice(0, MAX_REPORTED_ERROR_LENGTH),
      failedSeq: BigInt(this.#reducerError?.seq ?? 0),
    };
  }

  #setDeletionError(error: LinealError | undefined): void {
    this.#deletionError = error && (this.#deletionError ?? error);
    this.host.replica.setStoreDeleted(!!error);
  }

  #handleFailure(error: LinealError): void {
    if (error.code === "history_mismatch") this.#setDeletionError(undefined);
    if (error instanceof ReducerError) {
      this.#reducerError = error;
      this.flush();
    } else if (error.code === "store_deleted") {
      this.#setDeletionError(error);
      this.flush();
    } else if (error.code === "history_mismatch" && this.#reducerError && this.machine.failedCursor) {
      // The next connection verifies the cursor itself.
      this.host.marks.clear();
      this.#resumeAfterFailure();
    } else if (error.code === "history_mismatch") {
      this.mismatchError = error;
      this.#interrupt();
    } else this.host.onFatalError(error);
  }

  /** Ends the session, so that the next one reads the log without a backoff. */
  #resumeAfterFailure(): void {
    this.#reducerError = this.#error = this.machine.failedCursor = undefined;
    this.#isUnmarked = false;
    this.#interrupt();
  }

  /** Syncs until stopSignal aborts. */
  async run(): Promise<void> {
    const sessionHost: SessionHost = {
      prepare: (signal) => this.#prepareSession(signal),
      createHello: (token) => ({
        // The node then verifies that its log still has the failed event, which a restore may have removed.
        ...this.machine.createHello(token, this.#reducerError && (this.machine.failedCursor ?? this.machine.cursor)),
        report: this.#reducerError && this.#createReport(),
        signedHead: base64Decode(this.host.replica.signedHead),
      }),
      readPrimary: (connection, hello) => this.#readPrimary(connection, hello),
      onFailure: (error) => this.#recordFailure(error),
    };
    // Stored outcomes may be ready without a connection.
    this.flush();
    while (!this.stopSignal.aborted) {
      const version = this.#wakeup.version;
      const change = findReadySwitch(this.rebuilder.replica);
      if ((change || this.rebuilder.canRunOffline) && !this.#reducerError && !this.mismatchError) {
        // Only the reducer, a cursor of another history or the end of sync can make it fail.
        await this.#rebuildOffline(change).catch((error) => this.stopSignal.aborted || this.#handleFailure(error));
        continue;
      }
      if (this.#isOffline || this.mismatchError) {
        await this.#wakeup.waitForChange(version, this.stopSignal).catch(() => {});
        continue;
      }
      this.#session = new Session(this.#planner, this.endpoint, sessionHost, this.stopSignal);
      await this.#session.run();
      this.#detachConnection();
      if (version === this.#wakeup.version) await this.#waitForRetry(version);
      if (version !== this.#wakeup.version) this.#planner.redialer.resetBackoff();
    }
  }

  async #rebuildOffline(change: TopicSwitch | undefined): Promise<void> {
    const [controller, version] = [deriveController(this.stopSignal), this.#wakeup.version];
    // A new target makes the work useless.
    this.#wakeup.waitForChange(version, controller.signal).then(
      () => controller.abort(),
      () => {},
    );
    try {
      const [{ rebuilder }, flush] = [this, () => this.flush()];
      // A commit that was checked against the previous request adds its keys to the target.
      await this.host.waitForCommits();
      if (version !== this.#wakeup.version) return;
      if (change) await applySwitch(rebuilder.replica, change, rebuilder.createInitialView(), controller.signal, flush);
      else await this.#runRebuild(controller.signal, flush);
    } catch (error) {
      if (!controller.signal.aborted) throw error;
    } finally {
      controller.abort();
    }
  }

  async #runRebuild(signal: AbortSignal, onProgress: () => void): Promise<void> {
    const { replica } = this.rebuilder;
    // The log of the whole store could not be read from a masked position of onConfirmed.
    if (this.machine.held) await this.host.callbacks.waitUntil(() => !replica.reportedCursor, signal);
    await this.rebuilder.run(signal, onProgress);
  }

  /** A wakeup ends the backoff, but not the delay that a node demanded. */
  async #waitForRetry(version: number): Promise<void> {
    const controller = deriveController(this.stopSignal);
    const sleepUntil = (time: number) => time > performance.now() && sleep(time - performance.now(), controller.signal);
    const { permittedTime, retryTime } = this.#planner.redialer;
    try {
      await sleepUntil(permittedTime);
      await Promise.race([sleepUntil(retryTime), this.#wakeup.waitForChange(version, controller.signal)]);
    } catch {
      // Sync has stopped.
    }
    controller.abort();
  }

  #recordFailure(error: LinealError): void {
    this.endpoint.recordError(error);
    const isFatal = hasCode(error, "reducer", "history_mismatch", "store_deleted");
    // Another candidate has the same token.
    if (isFatal || hasCode(error, "topic_forbidden")) this.#session?.close();
    if (this.#session?.primary) return;
    const needsNewToken = error.code === "topic_forbidden" && !this.#wasTopicForbidden;
    if (needsNewToken) this.#wasTopicForbidden = true;
    else if (error instanceof ServerError && error.code === "topic_forbidden")
      this.machine.topics?.releasePendingKeys(error.forbiddenTopics);
    // Subscribers see an error that stops the store only after the stop, because they may close it.
    if (!needsNewToken && !hasCode(error, "redirect", "history_mismatch", "store_deleted")) this.#error = error;
    this.#detachConnection();
    if (isFatal) this.#handleFailure(error);
  }

  async #prepareSession(signal: AbortSignal): Promise<void> {
    const startTime = performance.now();
    const reportProgress = (hasReceivedData: boolean) => {
      if (hasReceivedData) {
        this.#error = undefined;
        // Progress resets the backoff, as a lasting connection does.
        this.#planner.redialer.resetBackoffIfStable(performance.now() - startTime);
      }
      this.flush();
    };
    if (this.machine.topics?.change?.needsBackfill) await this.#waitForBackfillTurn(signal);
    if (!this.#reducerError) await this.host.snapshots.load(signal, reportProgress);
    if (this.rebuilder.isNeeded && !this.#reducerError) {
      await this.#runRebuild(signal, () => {
        reportProgress(true);
        this.host.snapshots.checkBacklog(signal, () => this.stopSignal.aborted || this.#interrupt());
      });
    }
    const { callbacks } = this.host;
    await callbacks.waitUntil(() => !callbacks.isFull, signal);
  }

  async #waitForBackfillTurn(signal: AbortSignal): Promise<void> {
    const now = performance.now();
    const time = Math.max(this.#backfillTime, now - BACKFILL_BURST_COUNT * BACKFILL_INTERVAL_MS) + BACKFILL_INTERVAL_MS;
    if (time > now) await sleep(time - now, signal);
    this.#backfillTime = time;
  }

  /** The connection still pushes and detects a dead link. The next session installs the snapshot, or reads the log. */
  async #downloadSnapshot({ signal, attempt }: Connection): Promise<void> {
    if (signal.aborted) return;
    this.machine.pauseCatchUp();
    await this.host.snapshots.download(attempt.url, signal, () => this.flush());
    if (!signal.aborted) this.#interrupt();
    else if (!this.stopSignal.aborted) this.flush();
  }

  async #readPrimary(connection: Connection, hello: Hello): Promise<never> {
    throwIfAborted(connection.signal);
    this.#setDeletionError(undefined);
    this.#detachConnection();
    if (this.#reducerError) await this.#waitForMark(connection, this.#reducerError.seq);
    this.#connection = connection;
    this.#recordToken(hello.token);
    this.machine.attach(hello);
    this.freshness.attach(connection.helloTime);
    for (let backlogTime = Infinity; ;) {
      const now = performance.now();
      // Sync gets as much time as the app has taken since the last slice. Slow queries would otherwise starve it.
      const sliceMs = Math.min(Math.max(now - backlogTime, TIME_SLICE_MS), MAX_TIME_SLICE_MS);
      for (let message = connection.takeMessage(); message; message = connection.takeMessage()) {
        this.#observeMessage(connection, message);
        this.freshness.receive(readClocks(), message);
        this.machine.receive(now, message);
        // An atomic commit may span several messages of one envelope.
        if (!connection.isInsideEnvelope && performance.now() - now >= sliceMs) break;
      }
      connection.peekHead();
      backlogTime = connection.hasBacklog ? performance.now() : Infinity;
      this.flush();
      this.host.snapshots.checkBacklog(connection.signal, () => void this.#downloadSnapshot(connection));
      if (this.host.callbacks.isFull) await this.#waitForCallbacks(connection);
      await connection.waitForMessages();
      // This lets the page render, and the messages that have arrived share one flush.
      await yieldToEventLoop();
      throwIfAborted(connection.signal);
    }
  }

  #waitForCallbacks(connection: Connection): Promise<void> {
    const controller = deriveController(connection.signal);
    const createError = () => new LinealError("callback", "sync waits for the promise of onConfirmed or onOutcome");
    const { callbacks } = this.host;
    const hasRoom = callbacks.waitUntil(() => !callbacks.isFull, controller.signal);
    return awaitWithTimeout(hasRoom, controller, CALLBACK_TIMEOUT_MS, createError).finally(() => controller.abort());
  }

  /** Ends the session once the event is marked, so that the next one starts without a backoff. */
  async #waitForMark(connection: Connection, failedSeq: number): Promise<never> {
    await this.host.marks.waitForMark(connection, failedSeq, () => {
      this.#isUnmarked = true;
      this.flush();
    });
    this.#resumeAfterFailure();
    throw new LinealError("network", "the failed event is marked");
  }

  /** Maintains the timers that the machine leaves to its caller. */
  #observeMessage(connection: Connection, { body }: ServerMessage): void {
    if (!body) return;
    if (body.$case === "welcome") {
      this.#sendReport();
      this.#wasTopicForbidden = false;
      this.host.replica.setSavedNode(encodeSavedNode(this.endpoint.urls, connection.attempt.url));
    }
    if (body.$case === "welcome" || body.$case === "tokenAccepted") {
      this.#error = undefined;
      this.#isRefreshing = false;
      const lifetimeMs = Number(body.value.tokenLifetimeMs);
      const delayMs = Math.max(lifetimeMs * (0.6 + 0.2 * Math.random()), MIN_REFRESH_DELAY_MS);
      if (lifetimeMs > 0 && this.endpoint.server.getToken) this.#scheduleRefresh(connection, delayMs, 0);
    }
    // The next token may permit the push.
    if (body.$case === "restart" && body.value.code === "forbidden" && this.endpoint.server.getToken)
      this.#scheduleRefresh(connection, MIN_REFRESH_DELAY_MS, 0);
    if (body.$case === "selectionReceipt") this.host.replica.setSignedHead(base64Encode(body.value.data));
    if (body.$case !== "heartbeat") return;
    this.#isStale = !body.value.isCurrent;
    if (body.value.signedHead.length > 0) this.host.replica.setSignedHead(base64Encode(body.value.signedHead));
  }

  #scheduleRefresh(connection: Connection, delayMs: number, failureCount: number): void {
    const { signal } = connection;
    const refreshToken = async () => {
      try {
        const precedingIds = new Set(this.host.listPendingIds());
        const token = await this.endpoint.fetchToken(signal);
        if (connection !== this.#connection) return;
        // The node's answer causes the next push.
        connection.send([{ $case: "refreshToken", value: { token } }]);
        this.#recordToken(token, precedingIds);
      } catch (error) {
        if (signal.aborted) return;
        this.#error = wrapError("unauthenticated", "refresh the token", error);
        this.#scheduleRefresh(connection, getBackoffMs(failureCount), failureCount + 1);
        this.flush();
      }
    };
    clearTimeout(this.#refreshTimer);
    this.#refreshTimer = setTimeout(refreshToken, Math.min(delayMs, MAX_TIMEOUT_MS));
  }
}
