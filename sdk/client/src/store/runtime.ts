import type { StoreOptions } from "../api.js";
import {
  awaitWithTimeout,
  createController,
  deriveController,
  Notifier,
  raceSignal,
  sleep,
  throwIfAborted,
  yieldToEventLoop,
} from "../async.js";
import { LinealError, ServerError } from "../errors.js";
import { formatCursor } from "../eventlog/cursor.js";
import { areValuesEqual } from "../eventlog/json.js";
import type { LogRecord } from "../eventlog/record.js";
import { platform } from "../platform.js";
import { RemoteSnapshots } from "../snapshot/remote.js";
import { DownloadRows } from "../storage/download-rows.js";
import {
  decodeOutcome,
  encodeOutcome,
  type LoadedRows,
  type SavedOutcome,
  type SavedState,
} from "../storage/saved-state.js";
import type { Effects } from "../syncstate/machine.js";
import type { Resolution } from "../syncstate/pending.js";
import type { Endpoint } from "../transport/endpoint.js";
import { RemoteLog } from "../transport/remote-log.js";
import type { Outcome, Status, Topics } from "../types.js";
import { Backfill } from "./backfill.js";
import { CallbackQueue } from "./callbacks.js";
import { ContactIntervals, validateContactInterval } from "./contact-interval.js";
import { HeadReads } from "./head-reads.js";
import type { EventMarks } from "./marks.js";
import { OwnBackfill } from "./own-backfill.js";
import { computeCatchUpProgress, getStateAtHead, isAtHead } from "./progress.js";
import type { Rebuilder } from "./rebuilder.js";
import { Receipts } from "./receipts.js";
import type { Replica } from "./replica.js";
import { Saver } from "./saver.js";
import { DEFAULT_MIN_SNAPSHOT_BACKLOG, SnapshotLoader } from "./snapshot-loader.js";
import { StatusExpiry } from "./status-expiry.js";
import { type LinkState, Syncer, type SyncerHost } from "./syncer.js";
import { NO_SETTING_TIME, type OfflineSetting, type OwnerRequest, Tabs } from "./tabs.js";

/** How long the last checkpoint waits for a callback, which may itself be waiting for close. */
const CALLBACK_GRACE_MS = 1000;
/** Each checkpoint repeats the outcomes that wait for onOutcome. Beyond this many, it has the delay of a catch-up. */
const MAX_PROMPT_OUTCOME_COUNT = 1024;
/** A request is repeated after this time, because its owner may have closed. */
const REQUEST_INTERVAL_MS = 500;
const TOPIC_RETRY_DELAY_MS = 1000;
const INITIAL_LINK: LinkState = {
  recoveryCount: 0,
  state: "connecting",
  seq: 0,
  headSeq: 0,
  liveSeq: 0,
  passedEvents: [],
  staleDecisionCount: 0,
  syncedAt: 0,
  isLate: false,
  expiryTime: Infinity,
};

/**
 * Keeps a replica in step with its storage, the other tabs and, while this tab is the owner, the server.
 *
 * Every tab appends its commits to the storage itself, so none depends on the owner staying open. Only
 * the owner connects, runs the callbacks and writes checkpoints. A change of owner is the same as a crash
 * and a restart, also for a suspended owner that resumes: it reloads the storage.
 */
export class DeviceRuntime {
  readonly notifier = new Notifier();
  readonly saver: Saver;
  readonly deletionError = new ServerError({ code: "store_deleted", message: "the store is deleted" });
  readonly headReads = new HeadReads(
    () => this.#syncer,
    (message) => this.#tabs.send(message),
  );
  readonly #expiry = new StatusExpiry(() => this.#publishStatus(false));
  readonly #receipts = new Receipts();
  readonly #stopController = createController();
  #haltController = createController();
  /** The position at which this tab last gave up the ownership because its reducer failed. */
  #yieldedSeq: number | undefined;
  readonly #tabs: Tabs;
  #syncer: Syncer | undefined;
  /** Ends this tab's ownership, or its wait for it. */
  #term: AbortController | undefined;
  /** Ends the sync of the current term, whose last checkpoint is then a recovery. */
  #recoveryRequest = createController();
  /** Resolves once the current term has ended and the storage is reloaded. */
  #termEnd: Promise<void> | undefined;
  #isOwnerSilent = false;
  /** That of the term in which the store was last live, unless a history mismatch has followed. */
  #confirmedSyncer: Syncer | undefined;
  /** Whether this tab has chosen to end its latest term, because it cannot sync. */
  #hasYielded = false;
  /** Resolves when sync has stopped and the ownership is given up. */
  readonly #ownership: Promise<void>;
  #closing: Promise<void> | undefined;
  #topicRetry: AbortController | undefined;
  /** The setting that all tabs share. A tab without a server is offline regardless. */
  #isOffline: boolean;
  /** The time of the OfflineSetting that #isOffline follows. */
  #settingTime = 0;
  /** The owner's state, for a tab that is not the owner. */
  #ownerLink = INITIAL_LINK;
  /** The latest link state whose cursor this tab has reached. A recovery or a reload can take the view behind it again. */
  #reachedLink = INITIAL_LINK;
  #status: Status;
  readonly #contactIntervals: ContactIntervals;
  readonly #onOnline = () => this.#syncer?.notifyNetworkAvailable();

  constructor(
    readonly options: StoreOptions,
    readonly endpoint: Endpoint,
    readonly replica: Replica,
    readonly rebuilder: Rebuilder,
    readonly marks: EventMarks,
    state: SavedState,
    ownedTerm: AbortController | undefined,
  ) {
    this.#isOffline = Boolean(options.startOffline);
    this.#contactIntervals = new ContactIntervals(options.contactIntervalMs ?? 0);
    if (ownedTerm && options.startOffline) this.#settingTime = Date.now();
    const isOwner = () => this.#syncer !== undefined;
    this.saver = new Saver(state, replica, {
      isOwner,
      isHistoryConfirmed: () => isOwner() && this.#syncer === this.#confirmedSyncer,
      onSaved: (rows, hasWritten, isReload) => this.#handleSaved(rows, hasWritten, isReload),
      onOwnershipLost: () => this.#term?.abort(),
      onFailure: (error) => this.#stop(error),
      onDiskFull: () => this.#publishStatus(false),
      onQuotaExceeded: () => this.#tabs.send({ kind: "quota" }),
      onSpaceCheckFailed: () => this.#tabs.send({ kind: "space_check" }),
    });
    this.#tabs = new Tabs(state.database.tabs, {
      isOwner,
      canConnect: () => this.#hasServer && !this.stopSignal.aborted,
      measureProgress: () => replica.measureProgress(),
      onOwnerSilent: () => {
        this.#isOwnerSilent = true;
        this.#term?.abort();
      },
      onStorageChanged: () => this.saver.refresh(),
      onTabJoined: () => {
        // Each failed tab ahead of the new one must yield again.
        this.#yieldedSeq = undefined;
        if (!this.#syncer) return;
        this.saver.saveCheckpoint().then(() => {
          this.#shareLinkState(true);
          this.#yieldAfterReducerError();
        });
      },
      onQuotaExceeded: () => this.saver.requestSpace(),
      onSpaceCheckFailed: () => {
        // With an error, the owner repeats the check by itself.
        if (this.#syncer && !this.saver.quotaError) this.saver.checkSpace(0);
      },
      onPing: (canSenderConnect) => {
        this.#shareLinkState(true);
        if (canSenderConnect && this.#syncer && !this.#hasServer) this.#yieldOwnership();
      },
      onLinkState: (link, setting) => this.#followOwner(link, setting),
      onOfflineChanged: (setting) => this.#applyOffline(setting),
      onOutcomes: (outcomes) => this.#receiveOutcomes(outcomes),
      onHeadMessage: (message) => this.headReads.receiveMessage(message),
      onNetworkAvailable: this.#onOnline,
      getContactIntervalMs: () => this.#contactIntervals.ownMs,
      onContactInterval: (intervalMs) => this.#applyContactInterval(intervalMs),
      onRequest: (request) => void this.#handleRequest(request),
    });
    globalThis.addEventListener?.("online", this.#onOnline);
    this.#ownership = this.#runTerms(ownedTerm).catch((cause) => void this.saver.fail(cause));
    this.#status = this.#computeStatus();
    if (this.#status.state === "stopped") this.#haltController.abort(this.#status.lastError);
  }

  /** Aborts when sync has ended for good, with the reason. */
  get stopSignal(): AbortSignal {
    return this.#stopController.signal;
  }

  /** Aborts when the state becomes stopped. A new signal follows if sync resumes. */
  get haltSignal(): AbortSignal {
    return this.#haltController.signal;
  }

  get isClosed(): boolean {
    return this.#closing !== undefined;
  }

  get #hasServer(): boolean {
    return this.endpoint.urls.length > 0;
  }

  get #isSyncDisabled(): boolean {
    return this.#isOffline || !this.#hasServer;
  }

  /** Whether the owner's connection delivers live events, however late. */
  get isLive(): boolean {
    const { state, liveSeq } = this.#getLink();
    return state === "live" && this.replica.machine.cursor.seq >= liveSeq && !this.replica.isViewOutdated;
  }

  /** The link of another history says nothing about the replica. */
  #getLink(): LinkState {
    const link = this.#syncer?.getLinkState() ?? this.#ownerLink;
    return link.recoveryCount === this.replica.recoveryCount ? link : INITIAL_LINK;
  }

  getStatus(): Status {
    // React reads the status during a render, which permits no notification.
    if (this.#expiry.hasExpired && this.#updateStatus()) queueMicrotask(() => this.notifier.notify());
    return this.#status;
  }

  /** Returns the outcome of a commit of this tab, or the reason why this tab will not learn it. */
  waitForOutcome(record: LogRecord): Promise<Outcome | LinealError> {
    if (this.stopSignal.aborted) return Promise.resolve(this.stopSignal.reason);
    return this.#receipts.waitForOutcome(record);
  }

  /** Follows the write of records. A large one is read back in pages, between which the owner may delete rows. */
  resolveUnreadCommits(records: readonly LogRecord[]): void {
    for (const record of records) {
      if (this.replica.isStoredAsPending(record.id)) continue;
      const outcome = this.replica.relayed.get(record.id);
      this.replica.relayed.delete(record.id);
      this.#receipts.resolveReceipt(record.id, outcome && decodeOutcome(outcome, record));
    }
  }

  sendHeartbeat(): void {
    this.#tabs.sendHeartbeat();
  }

  /** Implements Store.recover. */
  async recover(signal: AbortSignal | undefined): Promise<void> {
    throwIfAborted(this.stopSignal);
    const { lastError, recoveryCount } = this.#status;
    if (lastError?.code !== "history_mismatch") return;
    await this.#runRequest(
      { kind: "recover", recoveryCount },
      () => this.replica.recoveryCount > recoveryCount,
      signal,
    );
  }

  /** Implements Store.discardUnresolved. */
  async discardUnresolved(ids: readonly string[], signal: AbortSignal | undefined): Promise<void> {
    const isUnresolved = (id: string) => Boolean(this.replica.machine.recovery?.events.get(id)?.reason);
    const otherId = ids.find((id) => !isUnresolved(id));
    if (otherId !== undefined) throw new LinealError("invalid", `event "${otherId}" is not unresolved`);
    await this.#runRequest({ kind: "discard", ids: [...ids] }, () => !ids.some(isUnresolved), signal);
  }

  /** Implements Store.setTopics for validated topics. */
  async setTopics(topics: Topics | null): Promise<void> {
    if (this.isClosed) throw this.stopSignal.reason;
    this.#topicRetry?.abort();
    this.#topicRetry = undefined;
    await this.#saveTopics(topics);
  }

  async #saveTopics(topics: Topics | null): Promise<void> {
    await this.saver.saveTopics(topics);
    this.#tabs.send({ kind: "saved" });
  }

  /** Stores the topics of an open at a full quota once they fit, unless setTopics replaces them. */
  retryTopics(topics: Topics | null): void {
    const controller = deriveController(this.stopSignal);
    const retry = async () => {
      await sleep(TOPIC_RETRY_DELAY_MS, controller.signal);
      await this.#saveTopics(topics);
      this.#topicRetry = undefined;
      this.#publishStatus(true);
    };
    this.#topicRetry = controller;
    this.#publishStatus(false);
    retry()
      .catch(() => controller.signal.aborted || this.retryTopics(topics))
      .finally(() => controller.abort());
  }

  /** Whether the view has the topics of the open, or of the latest setTopics. */
  get hasRequestedTopics(): boolean {
    return !this.#topicRetry && this.replica.hasRequestedTopics;
  }

  /** Resolves once isDone holds for the stored state. */
  async #runRequest(request: OwnerRequest, isDone: () => boolean, signal: AbortSignal | undefined): Promise<void> {
    for (let sendTime = 0; ;) {
      for (const reason of [signal, this.stopSignal]) throwIfAborted(reason);
      if (this.#syncer) await raceSignal(this.#handleRequest(request), signal);
      else {
        if (performance.now() >= sendTime) {
          sendTime = performance.now() + REQUEST_INTERVAL_MS;
          this.#tabs.send(request);
        }
        const wait = deriveController(signal);
        const waits = [
          sleep(REQUEST_INTERVAL_MS, wait.signal),
          this.notifier.waitForChange(this.notifier.version, wait.signal),
        ];
        await Promise.race(waits).finally(() => wait.abort());
      }
      // The replica of an owner is ahead of the storage until its transactions have ended.
      await this.saver.refresh();
      const { error, quotaError, hasDeferredCheckpoint } = this.saver;
      if (isDone() && !error && !hasDeferredCheckpoint) return;
      if (error ?? quotaError) throw error ?? quotaError;
    }
  }

  /** Does nothing unless this tab is the owner. */
  async #handleRequest(request: OwnerRequest): Promise<void> {
    if (!this.#syncer) return;
    if (request.kind === "discard") {
      this.replica.machine.recovery?.discardUnresolved(request.ids);
      this.#syncer.flush();
      return this.saver.saveCheckpoint(true);
    }
    if (request.recoveryCount === this.replica.recoveryCount) this.#recoveryRequest.abort();
    if (this.#recoveryRequest.signal.aborted) await this.#termEnd;
  }

  /** Alternates between waiting for the ownership and holding it, until sync stops. */
  async #runTerms(ownedTerm: AbortController | undefined): Promise<void> {
    this.#termEnd = ownedTerm && this.#runOwnedTerm(ownedTerm);
    await this.#termEnd;
    while (!this.stopSignal.aborted) {
      const [term, isOwnerSilent] = [createController(), this.#isOwnerSilent];
      [this.#term, this.#isOwnerSilent] = [term, false];
      const { tabs } = this.saver.state.database;
      this.#tabs.startPolling();
      if (tabs && !(await tabs.acquire(isOwnerSilent ? "steal" : "wait", term))) continue;
      await this.saver.refresh();
      const progress = this.replica.measureProgress();
      this.#termEnd = this.#runOwnedTerm(term);
      await this.#termEnd;
      // This tab cannot repeat the work that its takeover has interrupted, so the next owner needs more time.
      if (isOwnerSilent && this.#hasYielded) this.#tabs.recordLostTerm(term, progress + 1);
    }
  }

  async #runOwnedTerm(term: AbortController): Promise<void> {
    [this.#term, this.#hasYielded] = [term, false];
    if (term.signal.aborted) return;
    this.#recoveryRequest = createController();
    const { signal } = deriveController(this.stopSignal, term.signal, this.#recoveryRequest.signal);
    const callbackTerm = deriveController(term.signal);
    const callbacks = new CallbackQueue(this.options, this.replica, callbackTerm.signal, () => {
      this.#requestCheckpoint(this.replica.hasUnsavedChanges);
      this.#shareLinkState(false);
      this.#publishStatus(false);
    });
    const backfill = new Backfill(this.replica, new RemoteLog(this.endpoint), this.notifier, signal, {
      flush: () => syncer.flush(),
      deliverBatch: (batch) => {
        callbacks.addBatch(batch);
        this.#publishStatus(false);
        return callbacks.waitUntil(() => !this.replica.unreportedCursor, signal);
      },
    });
    const ownBackfill = new OwnBackfill(this.replica, new RemoteSnapshots(this.endpoint), signal, () => syncer.flush());
    const host: SyncerHost = {
      snapshots: this.#createSnapshotLoader(),
      callbacks,
      marks: this.marks,
      identity: { clientId: this.replica.config.clientId, reducerVersion: this.replica.reducerVersion },
      syncedAt: this.replica.progress.syncedAt ?? 0,
      replica: this.replica,
      listPendingIds: () => this.replica.listUnsettledIds(),
      waitForCommits: () => (this.saver.unsavedSize > 0 ? this.saver.refresh() : undefined),
      onEffects: (effects: Effects) => {
        if (term.signal.aborted) return;
        this.#handleEffects(effects, callbacks);
        backfill.startIfNeeded();
        ownBackfill.startIfNeeded();
        this.headReads.resolveAnswered();
      },
      onFatalError: (error: LinealError) => this.#stop(error),
    };
    const syncer = new Syncer(this.replica.machine, this.rebuilder, this.endpoint, host, signal, this.#isSyncDisabled);
    this.#syncer = syncer;
    this.#applyContactInterval(undefined);
    if (this.replica.config.isAbandoned && this.replica.recoveryCount === 0)
      syncer.mismatchError = new LinealError("history_mismatch", "another storage has recovered from this one");
    this.saver.checkSpace(0);
    this.headReads.repeatRequests();
    let reloaded: Promise<void> | undefined;
    term.signal.addEventListener("abort", () => {
      this.#syncer = undefined;
      this.#ownerLink = INITIAL_LINK;
      if (this.stopSignal.aborted) return this.saver.discardUnsavedChanges();
      reloaded = this.#discardTerm(term, callbacks);
      // This tab has ignored the link state of its successor so far.
      this.#tabs.send({ kind: "ping" });
    });
    // The callbacks for stored outcomes must not run before openStore has returned.
    await yieldToEventLoop();
    if (!signal.aborted) await syncer.run();
    if (!callbacks.isIdle && !callbacks.error) {
      const drained = callbacks.waitUntil(() => callbacks.isIdle);
      await awaitWithTimeout(drained, callbackTerm, CALLBACK_GRACE_MS, () => signal.reason).catch(() => {});
    }
    // The last checkpoint could not cover a later call.
    callbackTerm.abort();
    if (this.#recoveryRequest.signal.aborted) await this.saver.runExclusively(async () => this.#startRecovery(term));
    if (!term.signal.aborted) await this.saver.saveCheckpoint(true);
    // The next tab finds the reason for a stop by itself, or has the code that overcomes it.
    term.abort();
    this.#publishStatus(false);
    // A checkpoint of this term must not run with the fence of the next.
    await reloaded;
    // A successor whose reducer fails must yield again, now that this tab is about to wait for the lock.
    if (!this.#hasYielded && !this.stopSignal.aborted) this.#tabs.send({ kind: "join" });
  }

  /** Runs between two transactions, and makes the next one store the recovery. The next term continues from there. */
  #startRecovery(term: AbortController): void {
    if (term.signal.aborted) return;
    this.#syncer?.flush();
    this.replica.recover(this.rebuilder.createInitialView());
    this.saver.saveCheckpoint(true);
  }

  /** Reloads the storage, and records the work that a successor must repeat. */
  async #discardTerm(term: AbortController, { pendingResult, hasLongCall }: CallbackQueue): Promise<void> {
    const progress = this.replica.measureProgress();
    const { hasDeferredCheckpoint } = this.saver;
    await this.saver.reload();
    // At a full quota no successor stores the work, so each suspension would lengthen the timeout.
    if (!hasDeferredCheckpoint || hasLongCall) this.#tabs.recordLostTerm(term, progress);
    // That call may have blocked this tab. One that never completes must not delay takeovers.
    pendingResult?.then(() => this.#tabs.recordLostTerm(term, progress + 1)).catch(() => {});
  }

  #createSnapshotLoader(): SnapshotLoader {
    const { reduce, minSnapshotBacklog = DEFAULT_MIN_SNAPSHOT_BACKLOG } = this.options;
    const { isViewShared = this.options.minSnapshotBacklog !== undefined } = this.options;
    const rows = new DownloadRows((task) => this.saver.runExclusively(task));
    const minBacklog = reduce && isViewShared && platform.canDecodeSnapshots() ? minSnapshotBacklog : Infinity;
    return new SnapshotLoader(this.replica, this.rebuilder, new RemoteSnapshots(this.endpoint), rows, minBacklog);
  }

  #stop(reason: LinealError): void {
    this.#stopController.abort(reason);
    this.#receipts.rejectAll(reason);
    if (!this.#syncer) this.#term?.abort();
    this.#publishStatus(false);
  }

  #handleEffects(effects: Effects, callbacks: CallbackQueue): void {
    const { onConfirmed, onOutcome } = this.options;
    this.replica.applyEffects(effects, onOutcome !== undefined);
    if (this.#syncer) this.replica.recordSyncedAt(this.#syncer.getLinkState().syncedAt);
    const wasCatchingUp = this.#status.state === "catching_up";
    const hasStatusChanged = this.#updateStatus();
    const isCatchingUp = this.#status.state === "catching_up";
    if (!onConfirmed) this.replica.callbackCursor = undefined;
    else if (!this.replica.callbackCursor) for (const batch of effects.confirmed) callbacks.addBatch(batch);
    this.#relayOutcomes(effects.checkpoint?.outcomes ?? []);
    for (const resolution of effects.checkpoint?.outcomes ?? []) {
      this.#receipts.resolveReceipt(resolution.record.id, resolution);
      if (onOutcome) callbacks.addOutcome(resolution);
      this.sendHeartbeat();
    }
    const { checkpoint } = effects;
    this.#requestCheckpoint(checkpoint !== undefined, Boolean(checkpoint?.outcomes.length));
    if (wasCatchingUp && !isCatchingUp) this.saver.expediteCheckpoint();
    this.#saveIfDisconnected();
    this.#shareLinkState(false);
    if (hasStatusChanged || effects.checkpoint) this.notifier.notify();
    this.#yieldAfterReducerError();
  }

  /** Other tabs see only what is stored, and the timers of a background tab are slow. */
  #requestCheckpoint(isVisibleToTabs: boolean, hasOutcomes = false): void {
    const isCatchingUp = this.#status.state === "catching_up";
    const isLarge = this.replica.unreportedOutcomeCount > MAX_PROMPT_OUTCOME_COUNT;
    if (isVisibleToTabs && this.#tabs.hasPeers && (!isCatchingUp || hasOutcomes) && !isLarge)
      this.saver.saveCheckpoint();
    else if (this.replica.hasUnsavedChanges) this.saver.scheduleCheckpoint(isCatchingUp || isLarge);
  }

  /** Another tab may have a reducer that accepts the event. */
  #yieldAfterReducerError(): void {
    const { state, seq, lastError } = this.#status;
    if (
      state !== "stopped" ||
      lastError?.code !== "reducer" ||
      this.stopSignal.aborted ||
      !this.#tabs.hasPeers ||
      seq === this.#yieldedSeq
    )
      return;
    this.#yieldedSeq = seq;
    this.#yieldOwnership();
  }

  #yieldOwnership(): void {
    const term = this.#term;
    this.#hasYielded = true;
    this.saver.saveCheckpoint().then(() => term?.abort());
  }

  /** Without a connection, a reload could not fetch the unsaved events on which the next commits are made. */
  #saveIfDisconnected(): void {
    const { state } = this.#status;
    if (!isAtHead(state) && state !== "catching_up") this.saver.expediteCheckpoint();
  }

  /** Sends what the receipts, views and streams of other tabs need. A tab that is suspended may be unknown to this one. */
  #relayOutcomes(outcomes: readonly Resolution[]): void {
    if (this.saver.state.database.tabs && outcomes.length > 0)
      this.#tabs.send({ kind: "outcomes", outcomes: outcomes.map(encodeOutcome) });
  }

  #receiveOutcomes(outcomes: readonly SavedOutcome[]): void {
    for (const outcome of outcomes) {
      if (this.#receipts.resolveOverdue(outcome)) continue;
      if (this.#receipts.has(outcome.id) || this.replica.isStoredAsPending(outcome.id))
        this.replica.relayed.set(outcome.id, outcome);
    }
  }

  #handleSaved(rows: LoadedRows, hasWritten: boolean, isReload: boolean): void {
    const { requested } = this.replica;
    this.replica[isReload ? "reloadRows" : "applyRows"](rows, (id, resolution) =>
      this.#receipts.resolveReceipt(id, resolution),
    );
    // An older version that opens beside this one must not downgrade the view.
    if ((rows.claimedVersion ?? Infinity) < this.replica.reducerVersion && !this.stopSignal.aborted)
      this.saver.claimVersion();
    const hasNewRequest = this.replica.requested !== requested;
    if ((rows.pending.length > 0 || hasNewRequest) && !this.stopSignal.aborted) this.#syncer?.flush();
    if (hasWritten) {
      this.#tabs.send({ kind: "saved" });
      this.#shareLinkState(this.#tabs.hasPeers);
    }
    this.#publishStatus(hasWritten || hasNewRequest || rows.pending.length + rows.view.length > 0);
  }

  #shareLinkState(isForced: boolean): void {
    if (!this.#syncer) return;
    const link = this.#syncer.getLinkState();
    // It explains why the other tabs' views do not advance.
    const error = link.error ?? (this.saver.hasDeferredCheckpoint ? this.saver.quotaError : undefined);
    this.#tabs.shareLinkState({ ...link, error }, this.#getOfflineSetting(), isForced);
  }

  #getOfflineSetting(): OfflineSetting {
    return { isOffline: this.#isOffline, time: this.#settingTime || (this.#hasServer ? 0 : NO_SETTING_TIME) };
  }

  #followOwner(link: LinkState, setting: OfflineSetting): void {
    if (link.recoveryCount === this.replica.recoveryCount) this.marks.addPassedEvents(link.passedEvents);
    if (this.#syncer) return;
    // The owner may have written between this tab's first read and its join message.
    if (link.state !== this.#ownerLink.state || link.headSeq > this.replica.machine.cursor.seq) this.saver.refresh();
    this.#ownerLink = link;
    this.headReads.repeatRequests();
    // An owner that has opened since the call does not know of it.
    if (Math.max(setting.time, 0) < this.#settingTime)
      this.#tabs.send({ kind: "offline", ...this.#getOfflineSetting() });
    this.#applyOffline(setting);
  }

  setOffline(isOffline: boolean): void {
    if (this.isClosed) return;
    const setting = { isOffline, time: Math.max(Date.now(), this.#settingTime + 1) };
    this.#tabs.send({ kind: "offline", ...setting });
    this.#applyOffline(setting);
  }

  #applyOffline({ isOffline, time }: OfflineSetting): void {
    if (time >= this.#settingTime) {
      this.#isOffline = isOffline;
      this.#settingTime = time;
    }
    this.#syncer?.setOffline(this.#isSyncDisabled);
    this.#publishStatus(false);
    this.#saveIfDisconnected();
  }

  setContactInterval(contactIntervalMs: number): void {
    this.#contactIntervals.ownMs = validateContactInterval(contactIntervalMs);
    if (this.#syncer) this.#applyContactInterval(undefined);
    else if (!this.isClosed) this.#tabs.send({ kind: "ping", contactIntervalMs });
  }

  #applyContactInterval(otherTabMs: number | undefined): void {
    if (otherTabMs !== undefined) this.#contactIntervals.recordOtherTab(performance.now(), otherTabMs);
    this.#syncer?.setContactInterval(this.#contactIntervals.findShortestMs(performance.now()));
  }

  notifyNetworkAvailable(): void {
    this.#tabs.send({ kind: "network" });
    this.#onOnline();
  }

  #publishStatus(hasStateChanged: boolean): void {
    if (this.#updateStatus() || hasStateChanged) this.notifier.notify();
  }

  #updateStatus(): boolean {
    if (this.replica.recoveryCount !== this.#status.recoveryCount) {
      this.marks.clear();
      this.marks.passedEvents = [];
    }
    const status = this.#computeStatus();
    if (areValuesEqual(status, this.#status)) return false;
    this.#status = status;
    if (status.lastError?.code === "history_mismatch") this.#confirmedSyncer = undefined;
    else if (status.state === "live") this.#confirmedSyncer = this.#syncer;
    if (status.state === "stopped") this.#haltController.abort(status.lastError);
    else if (this.haltSignal.aborted) this.#haltController = createController();
    return true;
  }

  #computeStatus(): Status {
    const { recoveryCount } = this.replica;
    const link = this.#getLink();
    const { cursor, streamCursor, recovery, held } = this.replica.machine;
    const { requested, progress, reducedSeq, isViewOutdated } = this.replica;
    const headSeq = Math.max(link.headSeq, progress.headSeq, cursor.seq);
    let { state } = link;
    if (this.stopSignal.aborted || state === "stopped") state = "stopped";
    else if (this.#isSyncDisabled) state = "offline";
    else if (state === "offline") state = "connecting";
    else if (state === "live" && (cursor.seq < link.liveSeq || isViewOutdated)) state = "catching_up";
    const hasCaughtUp = state === "live";
    if (hasCaughtUp && link.isLate) state = "catching_up";
    else if (hasCaughtUp && Date.now() >= link.expiryTime) state = "stale";
    this.#expiry.setExpiryTime(state === "live" ? link.expiryTime : Infinity);
    if (cursor.seq >= link.seq && link !== INITIAL_LINK) this.#reachedLink = link;
    const reached = this.#reachedLink;
    const linkSyncedAt = reached.recoveryCount === recoveryCount && cursor.seq >= reached.seq ? reached.syncedAt : 0;
    // A time in the future precedes a step of the clock.
    const syncedTimes = [linkSyncedAt, (!this.#syncer && progress.syncedAt) || 0].filter((time) => time <= Date.now());
    const snapshotProgress = state === "catching_up" ? link.snapshotProgress : undefined;
    const lag = headSeq - cursor.seq;
    const syncError = this.replica.isStoreDeleted && link.state !== "stopped" ? this.deletionError : link.error;
    return {
      state: state === "live" ? getStateAtHead(link.error?.code) : state,
      url: state === "stopped" || state === "offline" ? undefined : link.url,
      cursor: formatCursor(streamCursor),
      seq: cursor.seq,
      headSeq,
      lag,
      syncedAt: Math.max(0, ...syncedTimes) || undefined,
      catchUpProgress: hasCaughtUp
        ? 1
        : (snapshotProgress ?? computeCatchUpProgress({ ...progress, headSeq }, reducedSeq)),
      hasSynced: progress.hasSynced || hasCaughtUp,
      isViewOutdated,
      topics: held?.subscription.topics ?? null,
      isChangingTopics: held?.subscription.topicKey !== requested?.topicKey || this.#topicRetry !== undefined,
      isLoadingSnapshot: snapshotProgress !== undefined,
      callbackLag: cursor.seq - (this.replica.reportedCursor ?? cursor).seq,
      pendingCount: this.replica.pendingCount,
      isDeferred: this.replica.pendingCount > 0 && ["overloaded", "rate_limited"].includes(link.error?.code ?? ""),
      unresolvedCount: recovery?.unresolvedCount ?? 0,
      recoveryCount,
      unrecoverableCount: recovery?.unrecoverableCount ?? 0,
      passedEvents: this.marks.passedEvents,
      staleDecisionCount: link.staleDecisionCount,
      isOwner: this.#syncer !== undefined || !this.saver.state.database.tabs,
      isStoragePersistent: this.saver.state.database.isPersistent ?? true,
      lastError: this.saver.error ?? this.stopSignal.reason ?? syncError ?? this.saver.quotaError,
    };
  }

  close(): Promise<void> {
    if (!this.#closing) {
      this.#closing = Promise.resolve().then(() => this.#closeStorage());
      globalThis.removeEventListener?.("online", this.#onOnline);
      this.#stop(new LinealError("closed", `store "${this.endpoint.storeId}" is closed`));
      this.notifier.notify();
    }
    return this.#closing;
  }

  async #closeStorage(): Promise<void> {
    await this.#ownership;
    // The first transaction stores and announces the commits in progress, and the second is the last.
    await this.saver.refresh();
    this.#tabs.close();
    await this.saver.close();
  }
}
