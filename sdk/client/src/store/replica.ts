import type { RecordBatch } from "../eventlog/batch.js";
import { areCursorsEqual, type Cursor, formatCursor, getStartCursor, parseCursor } from "../eventlog/cursor.js";
import { areValuesEqual } from "../eventlog/json.js";
import { decodeRecord, type LogRecord } from "../eventlog/record.js";
import { getFirstCursor, parseTopics, type Subscription } from "../eventlog/subscription.js";
import type { Device } from "../eventstream/advance.js";
import { type Drop, MAX_DROP_COUNT } from "../eventstream/drops.js";
import { IdList } from "../eventstream/id-list.js";
import type { SnapshotTail } from "../snapshot/tail.js";
import { applyHeldRows } from "../storage/held-rows.js";
import type { PendingCommit } from "../storage/pending-rows.js";
import { RecoveredRows } from "../storage/recovered-rows.js";
import {
  decodeOutcome,
  type Identity,
  type LoadedRows,
  listDrops,
  type SavedCheckpoint,
  type SavedOutcome,
} from "../storage/saved-state.js";
import { applyViewRows } from "../storage/view-log.js";
import { HeldLog } from "../syncstate/held-log.js";
import { type Effects, Machine, type MachineConfig } from "../syncstate/machine.js";
import type { Resolution } from "../syncstate/pending.js";
import { DEFAULT_REDUCER_VERSION, Rebuild } from "../syncstate/rebuild.js";
import { createOwnEvent, Recovery } from "../syncstate/recovery.js";
import { findPartitionPoint } from "../syncstate/search.js";
import { StoredView } from "../syncstate/stored-view.js";
import type { Json, Topics } from "../types.js";
import { DEFAULT_RECOVERY_SIZE, OwnLog } from "./own-log.js";
import { type Progress, SYNCED_AT_SAVE_INTERVAL_MS } from "./progress.js";
import { RetainedLog } from "./retained.js";

/**
 * Bounds the unread events that a device keeps for a live stream. A stream beyond it downloads events
 * a second time, and never reaches the head on a link with less than twice the store's rate.
 */
const MAX_STREAM_BACKLOG_SIZE = 32 << 20;

/**
 * The state of one open store in memory. The owner's replica is ahead of the storage by at most one
 * unsaved checkpoint. That of another tab only follows the storage, so it never moves backward when
 * the owner closes.
 */
export class Replica {
  /** Is replaced when another tab's checkpoint is loaded, and so never during a connection. */
  machine: Machine;
  readonly retained = new RetainedLog();
  own: OwnLog;
  /** The app's latest request, which machine.held follows. It is undefined for the whole store. */
  requested: Subscription | undefined;
  /** Whether the storage has ever had a subscription, so that the app may have cursors of that. */
  hasHadTopics = false;
  /** The latest answer of a node. */
  isStoreDeleted = false;
  /** The latest from a heartbeat, as base64. It lets a cluster that has lost the device's cursor notice that. */
  signedHead = "";
  savedNode = "";
  /** For each live stream, the latest events that it has not read. */
  readonly streamBacklogs = new Set<RetainedLog>();
  /** The stored commits whose outcome has not been reported, in order. */
  readonly pending: PendingCommit[] = [];
  pendingSize = 0;
  progress: Progress = { headSeq: 0, startSeq: 0, hasSynced: false };
  /** The incomplete view of reducerVersion, while the machine's is outdated. */
  rebuild: Rebuild | undefined;
  /** The position of onConfirmed, while a snapshot or a stored checkpoint has taken the view past it. */
  callbackCursor: Cursor | undefined;
  /** The start of the first batch that is queued for onConfirmed. It precedes callbackCursor. */
  unreportedCursor: Cursor | undefined;

  /** The version of the reducer that built the view. */
  #viewVersion = DEFAULT_REDUCER_VERSION;
  /** Whether the next checkpoint must store the whole view. */
  #isViewReplaced = false;
  /** The stored form of requested. */
  #requestedTopics: Topics | null | undefined;
  /** Whether the storage has an incomplete view, of any version. */
  #hasStoredRebuild = false;
  #view = new StoredView();
  /** The events that the storage holds as pending. */
  #unsettled = new IdList();
  /** The confirmed events of this client that were never pending here, as another owner's are. */
  #unlistedIds = new IdList();
  /** Whether #unlistedIds has grown since the last checkpoint. */
  #hasNewUnlistedIds = false;
  #drops: readonly Drop[] = [];
  readonly #deferred = new Map<string, Resolution>();
  /** The outcomes from the owner's messages, until their events leave pending. */
  readonly relayed = new Map<string, SavedOutcome>();
  /** The outcomes that have left pending and wait for onOutcome. Checkpoints store them as deferred. */
  #unreported: { key: number; resolution: Resolution }[] = [];
  #resolvedKey = 0;
  /** The sum of the checkpoints since the one at savedSeq. */
  #unsaved: { cursor: Cursor; viewChanges: Map<string, Json | undefined>; outcomes: Resolution[] } | undefined;
  #savedSeq = 0;
  #snapshotSeq: number | undefined;
  /** Is set if the server has lost a history of this storage. */
  #recovered: RecoveredRows | undefined;

  constructor(
    readonly config: MachineConfig & Identity,
    readonly retainedSize: number,
    readonly reducerVersion = DEFAULT_REDUCER_VERSION,
    recoverySize = DEFAULT_RECOVERY_SIZE,
  ) {
    this.own = new OwnLog(recoverySize);
    this.machine = new Machine(config, { cursor: getStartCursor(config.storeId), view: this.#view, pending: [] });
  }

  /** The IDs under which the log may have events of this device. */
  get clientIds(): string[] {
    return [this.config.clientId, this.config.formerClientId ?? []].flat();
  }

  get viewVersion(): number {
    return this.#viewVersion;
  }

  get isViewOutdated(): boolean {
    return this.#viewVersion !== this.reducerVersion;
  }

  /** Whether the view has the requested topics, and others only for pending events. */
  get hasRequestedTopics(): boolean {
    const { topics, held } = this.machine;
    // A tab that is not the owner never flushes.
    topics?.updateTarget(this.machine);
    return topics ? !topics.change && !held?.subscription.findUncovered(topics.requested) : !held;
  }

  /** The confirmed view as of the last flush. */
  get viewValues(): ReadonlyMap<string, Json> {
    return this.#view.values;
  }

  get hasUnsavedChanges(): boolean {
    return this.#unsaved !== undefined;
  }

  /** Whether the view has confirmed events that no checkpoint covers, or has replaced the stored one. */
  get hasUnsavedEvents(): boolean {
    return (this.#unsaved?.cursor.seq ?? 0) > this.#savedSeq || this.#isViewReplaced;
  }

  /** The commits without an outcome, and the recovered events that wait for their push. */
  get pendingCount(): number {
    const { recovery } = this.machine;
    return this.pending.length + (recovery ? recovery.events.size - recovery.unresolvedCount : 0);
  }

  get unreportedOutcomeCount(): number {
    return this.#unreported.length;
  }

  /** The position up to which onConfirmed has completed, if that precedes the cursor. */
  get reportedCursor(): Cursor | undefined {
    return this.unreportedCursor ?? this.callbackCursor;
  }

  /** The last seq that the reducer of reducerVersion has applied. */
  get reducedSeq(): number {
    return this.isViewOutdated ? (this.rebuild?.cursor.seq ?? 0) : this.machine.cursor.seq;
  }

  /** Returns a number that grows with each reduced event and each completed callback. */
  measureProgress(): number {
    return this.reducedSeq + (this.reportedCursor ?? this.machine.cursor).seq + this.#resolvedKey;
  }

  get recoveryCount(): number {
    return this.#recovered?.recovery.state.count ?? 0;
  }

  isStoredAsPending(id: string): boolean {
    return this.#unsettled.has(id);
  }

  /** Reports whether the log has shown the event before its pending row was read. */
  isConfirmedUnread(id: string): boolean {
    return this.#unlistedIds.has(id);
  }

  /** Returns the events that may still be pushed. */
  listUnsettledIds(): string[] {
    return [
      ...new Set([...(this.machine.recovery?.events.keys() ?? []), ...this.pending.map(({ record }) => record.id)]),
    ];
  }

  getDevice(): Device {
    const { config, machine } = this;
    const unsettled = new IdList(this.#unsettled.ranges);
    for (const [id, { isRefused }] of machine.recovery?.events ?? [])
      if (!isRefused && !this.#unsettled.has(id)) unsettled.append(id);
    return {
      clientId: config.clientId,
      isCopyable: config.isCopyable,
      cursor: machine.held?.getLocalCursor(machine.cursor.seq) ?? machine.cursor,
      pending: machine.getPendingRecords(),
      unsettled,
      drops: this.#drops,
      findOwnTopics: (seq) => {
        const { events } = this.own;
        const event = events[findPartitionPoint(events, (own) => own.seq < seq)];
        return event?.seq === seq ? event.topics : undefined;
      },
    };
  }

  /** Applies rows from the storage, and reports the commits that they resolve. An outcome that is too old is undefined. */
  applyRows(rows: LoadedRows, onResolved: (id: string, resolution: Resolution | undefined) => void): void {
    const { clientId, storeId } = this.config;
    const topics = rows.identity?.topics;
    if (topics !== this.#requestedTopics) this.#applyRequest(topics);
    for (let row of rows.pending) {
      if (row.record.clientId !== clientId) row = { ...row, record: row.record.withClientId(clientId) };
      this.pending.push(row);
      this.pendingSize += row.record.size;
      this.#unsettled.append(row.record.id);
      this.machine.commit(row.record, row.metadata);
    }
    const header = rows.view.at(-1)?.header;
    if (!header) return;

    if (rows.recovery) {
      this.#recovered ??= new RecoveredRows(new Recovery(rows.recovery), true);
      this.#recovered.recovery.state = rows.recovery;
      this.#recovered.applyRows(rows.recovered);
    }
    if (this.own.recoveryCount !== this.recoveryCount) this.#forgetHistory();
    applyViewRows(this.#view, rows.view);
    this.#viewVersion = header.reducerVersion ?? DEFAULT_REDUCER_VERSION;
    if (rows.rebuild.length > 0) this.#applyRebuildRows(rows.rebuild);
    const cursor = parseCursor(header.cursor);
    // Format version 2 has no progress. Only a drop, which is reported at the head, proves that its first sync has ended.
    this.progress = header.progress ?? { headSeq: cursor.seq, startSeq: cursor.seq, hasSynced: rows.drops.length > 0 };
    this.#retainBatches(rows.confirmed);
    if (!areCursorsEqual(this.retained.end ?? cursor, cursor)) this.retained.clear();
    this.#addDrops(rows.drops);
    this.#snapshotSeq = header.snapshotSeq;
    this.#applyOwnRows(rows);
    this.own.unread = header.unreadOwnEvents;
    this.isStoreDeleted = Boolean(header.isStoreDeleted);
    this.signedHead = header.signedHead ?? "";
    this.savedNode = header.savedNode ?? "";
    this.#savedSeq = cursor.seq;
    this.callbackCursor = header.callbackCursor ? parseCursor(header.callbackCursor) : undefined;

    const outcomeById = new Map([...header.deferred, ...rows.outcomes].map((outcome) => [outcome.id, outcome]));
    const findResolution = (record: LogRecord) => {
      const outcome = outcomeById.get(record.id);
      return outcome && decodeOutcome(outcome, record);
    };
    const keptIndex = this.pending.findIndex(({ key }) => key > header.resolvedKey);
    for (const { record } of this.#takePending(keptIndex < 0 ? Infinity : keptIndex)) {
      const outcome = outcomeById.get(record.id) ?? this.relayed.get(record.id);
      const resolution = outcome && decodeOutcome(outcome, record);
      this.#unsettled.remove(record.id);
      this.relayed.delete(record.id);
      onResolved(record.id, resolution);
    }
    this.#resolvedKey = header.resolvedKey;
    this.#deferred.clear();
    for (const { record } of this.pending) {
      const resolution = findResolution(record);
      if (resolution) this.#deferred.set(record.id, resolution);
    }
    this.hasHadTopics ||= rows.held.length > 0;
    this.#replaceMachine(cursor, applyHeldRows(storeId, this.machine.held, rows.held));
  }

  /** A repeated request must not restart its backfill. */
  #applyRequest(topics: Topics | null | undefined): void {
    const requested = topics ? parseTopics(topics, [this.config.clientId]) : undefined;
    this.#requestedTopics = topics;
    if (requested?.topicKey === this.requested?.topicKey) return;
    this.requested = requested;
    this.machine.requestSubscription(requested);
  }

  #replaceMachine(cursor: Cursor, held: HeldLog | undefined): void {
    const pending = this.pending.map((commit) => ({ ...commit, resolution: this.#deferred.get(commit.record.id) }));
    this.machine = new Machine(this.config, {
      cursor,
      view: this.#view,
      held,
      pending,
      recovery: this.#recovered?.recovery,
    });
    this.machine.requestSubscription(this.requested);
    this.machine.headSeq = Math.max(this.progress.headSeq, cursor.seq);
  }

  /**
   * Returns to the start of the log, with view as the state there. The machine must be disconnected and
   * flushed, and no callback may complete any more. The next checkpoint stores the whole change.
   */
  recover(view: StoredView): void {
    const [{ storeId }, subscription] = [this.config, this.machine.held?.subscription];
    const cursor = getFirstCursor(storeId, subscription);
    this.#recovered = new RecoveredRows(this.machine.createRecovery(this.own), false);
    this.#forgetHistory();
    this.progress = { headSeq: 0, startSeq: 0, hasSynced: false };
    this.callbackCursor = this.unreportedCursor = this.#snapshotSeq = undefined;
    this.#savedSeq = 0;
    this.#adoptView(view);
    this.markUnsaved().cursor = cursor;
    this.#replaceMachine(cursor, subscription && new HeldLog(storeId, subscription));
  }

  #forgetHistory(): void {
    this.own = new OwnLog(this.own.maxSize, this.recoveryCount);
    for (const log of [this.retained, ...this.streamBacklogs]) log.clear();
  }

  #applyOwnRows({ own, confirmed }: LoadedRows): void {
    this.own.applyRows(own);
    // In a storage of format version 2, the retained events are the only copy. After a recovery, they may be lost ones.
    if (this.recoveryCount > 0) return;
    const records = confirmed.flatMap((batch) => batch.records).filter(({ seq }) => seq > (this.#snapshotSeq ?? 0));
    const ownRecords = records.filter((record) => this.clientIds.includes(record.clientId));
    this.own.add(ownRecords.map((record) => createOwnEvent(record)));
  }

  setSignedHead(signedHead: string): void {
    if (signedHead !== this.signedHead) this.markUnsaved();
    this.signedHead = signedHead;
  }

  setSavedNode(savedNode: string): void {
    if (savedNode !== this.savedNode) this.markUnsaved();
    this.savedNode = savedNode;
  }

  /** Makes commits fail or work again, also after a restart without a connection. */
  setStoreDeleted(isDeleted: boolean): void {
    if (isDeleted !== this.isStoreDeleted) this.markUnsaved();
    this.isStoreDeleted = isDeleted;
  }

  #applyRebuildRows(rows: LoadedRows["rebuild"]): void {
    const header = rows.at(-1)?.header;
    const view = this.rebuild?.view ?? new StoredView();
    this.#hasStoredRebuild = header !== undefined;
    this.rebuild = undefined;
    if (header?.reducerVersion !== this.reducerVersion) return;
    applyViewRows(view, rows);
    this.rebuild = new Rebuild(this.config, parseCursor(header.cursor), view, true);
  }

  /** Begins to build the view of reducerVersion from its state at cursor. */
  startRebuild(cursor: Cursor, view: StoredView): Rebuild {
    this.progress = { ...this.progress, startSeq: cursor.seq };
    this.rebuild = new Rebuild(this.config, cursor, view, false);
    return this.rebuild;
  }

  /** Switches to the view of reducerVersion at the machine's cursor. One checkpoint stores all of it. */
  replaceView(view: StoredView): void {
    this.machine.replaceView(view);
    this.#adoptView(view);
  }

  /** Is like replaceView for the subscription of held, or for the whole store. cursor is masked for that. */
  switchSubscription(cursor: Cursor, view: StoredView, held: HeldLog | undefined): void {
    for (const log of [this.retained, ...this.streamBacklogs]) log.clear();
    this.hasHadTopics = true;
    this.machine.switchSubscription(cursor, view, held);
    this.#adoptView(view);
    this.markUnsaved().cursor = cursor;
  }

  /** Is like replaceView for a later cursor. The machine must be flushed in the same task. */
  installSnapshot(cursor: Cursor, view: StoredView, records: readonly LogRecord[], tail: SnapshotTail): void {
    this.callbackCursor ??= this.machine.cursor;
    this.retained.clear();
    for (const batch of tail.batches) this.retained.add(batch, this.retainedSize);
    // tail may overlap the stored events, so the checkpoint stores all of it.
    this.#savedSeq = 0;
    this.#snapshotSeq = cursor.seq;
    this.machine.installSnapshot(cursor, view, records);
    this.#adoptView(view);
  }

  #adoptView(view: StoredView): void {
    this.#view = view;
    this.#viewVersion = this.reducerVersion;
    this.#isViewReplaced = true;
    this.rebuild = undefined;
    this.markUnsaved();
  }

  /** Makes the next takeCheckpoint return one. */
  markUnsaved() {
    this.#unsaved ??= { cursor: this.machine.cursor, viewChanges: new Map(), outcomes: [] };
    return this.#unsaved;
  }

  /** Is like applyRows for all rows of the storage, and discards what only this former owner has. */
  reloadRows(rows: LoadedRows, onResolved: (id: string, resolution: Resolution | undefined) => void): void {
    // The later owner has deleted these commits, possibly between two pages of rows, and their receipts still wait.
    const storedKeys = new Set(rows.pending.map(({ key }) => key));
    const deleted = this.pending.splice(0).filter(({ key }) => !storedKeys.has(key));
    const pending = deleted.concat(rows.pending).sort((first, second) => first.key - second.key);
    this.pendingSize = 0;
    this.retained.clear();
    this.#view = new StoredView();
    [this.#unsettled, this.#unlistedIds] = [new IdList(), new IdList()];
    this.#drops = [];
    this.own = new OwnLog(this.own.maxSize, this.own.recoveryCount);
    this.rebuild = this.#recovered = undefined;
    this.#isViewReplaced = false;
    this.#unsaved = this.unreportedCursor = undefined;
    this.#unreported = [];
    this.machine = new Machine(this.config, { cursor: this.machine.cursor, view: this.#view, pending: [] });
    this.applyRows({ ...rows, pending }, onResolved);
  }

  #retainBatches(batches: readonly RecordBatch[]): void {
    for (const batch of batches) {
      this.retained.add(batch, this.retainedSize);
      for (const backlog of this.streamBacklogs) backlog.add(batch, MAX_STREAM_BACKLOG_SIZE);
    }
  }

  #takePending(count: number): PendingCommit[] {
    const rows = this.pending.splice(0, count);
    for (const { record } of rows) this.pendingSize -= record.size;
    return rows;
  }

  #addDrops(drops: readonly Drop[]): void {
    // Streams hold earlier lists, so it is replaced and not modified.
    if (drops.length > 0) this.#drops = this.#drops.concat(drops).slice(-MAX_DROP_COUNT);
  }

  /** Records the result of the owner's machine.flush. If hasOutcomeCallback, each outcome waits for completeOutcomes. */
  applyEffects({ confirmed, ownEvents, checkpoint }: Effects, hasOutcomeCallback = false): void {
    this.own.add(ownEvents);
    for (const { bytes, isFromOtherStorage } of ownEvents) {
      if (!isFromOtherStorage) continue;
      this.#unlistedIds.append(decodeRecord(bytes).id);
      this.#hasNewUnlistedIds = true;
    }
    if (!this.machine.held) this.#retainBatches(confirmed);
    if (this.rebuild && this.machine.held && this.requested) {
      // The app has withdrawn its request for the whole store.
      this.rebuild = undefined;
      this.markUnsaved();
    }
    if (this.machine.recovery) this.#recovered ??= new RecoveredRows(this.machine.recovery, false);
    this.#recordProgress();
    if (!checkpoint) return;
    const unsaved = this.markUnsaved();
    unsaved.cursor = checkpoint.cursor;
    for (const [key, value] of checkpoint.viewChanges) unsaved.viewChanges.set(key, value);
    for (const outcome of checkpoint.deferredOutcomes) this.#deferred.set(outcome.record.id, outcome);
    for (const [index, { key, record }] of this.#takePending(checkpoint.outcomes.length).entries()) {
      this.#deferred.delete(record.id);
      this.relayed.delete(record.id);
      this.#unreported.push({ key, resolution: checkpoint.outcomes[index] as Resolution });
    }
    if (!hasOutcomeCallback) this.completeOutcomes(this.#unreported.length);
  }

  /** Makes the first count unreported outcomes final in the next checkpoint. */
  completeOutcomes(count: number): void {
    const { outcomes } = this.markUnsaved();
    for (let index = 0; index < count; index++) {
      const completed = this.#unreported.shift();
      if (!completed) return;
      this.#resolvedKey = completed.key;
      outcomes.push(completed.resolution);
    }
  }

  #recordProgress(): void {
    const { headSeq, cursor, isLive } = this.machine;
    const progress = isLive
      ? { ...this.progress, headSeq, startSeq: cursor.seq, hasSynced: true }
      : { ...this.progress, headSeq };
    if (!areValuesEqual(progress, this.progress)) this.markUnsaved();
    this.progress = progress;
  }

  /** Follows applyEffects. A connected device stores a new time only with other changes, or after some minutes. */
  recordSyncedAt(syncedAt: number): void {
    const gainMs = syncedAt - (this.progress.syncedAt ?? 0);
    const canWait = this.machine.isWelcomed && !this.#unsaved && gainMs > 0 && gainMs < SYNCED_AT_SAVE_INTERVAL_MS;
    if (gainMs === 0 || canWait) return;
    this.progress = { ...this.progress, syncedAt };
    this.markUnsaved();
  }

  /** Returns the changes since the last call, if there are any. */
  takeCheckpoint(): SavedCheckpoint | undefined {
    const unsaved = this.#unsaved;
    if (!unsaved) return undefined;
    const confirmed = this.retained.select(this.#savedSeq);
    this.#unsaved = undefined;
    this.#savedSeq = unsaved.cursor.seq;
    const viewChanges = this.#isViewReplaced ? undefined : unsaved.viewChanges;
    const isConfirmedUnread = this.#hasNewUnlistedIds ? (id: string) => this.isConfirmedUnread(id) : undefined;
    this.#isViewReplaced = this.#hasNewUnlistedIds = false;
    return {
      ...unsaved,
      isConfirmedUnread,
      view: this.#view.values,
      viewChanges,
      reducerVersion: this.#viewVersion,
      progress: this.progress,
      rebuild: this.#takeRebuildUpdate(),
      resolvedKey: this.#resolvedKey,
      deferred: [...this.#unreported.map(({ resolution }) => resolution), ...this.#deferred.values()],
      confirmed,
      held: this.machine.held,
      own: this.own,
      recovery: this.#recovered?.recovery.state,
      recovered: this.#recovered?.takeUpdate(),
      isStoreDeleted: this.isStoreDeleted,
      signedHead: this.signedHead,
      savedNode: this.savedNode,
      callbackCursor: this.reportedCursor,
      snapshotSeq: this.#snapshotSeq,
      unreadOwnEvents: this.own.unread,
    };
  }

  #takeRebuildUpdate(): SavedCheckpoint["rebuild"] {
    const { rebuild, reducerVersion } = this;
    const wasStored = this.#hasStoredRebuild;
    this.#hasStoredRebuild = rebuild !== undefined;
    // An empty copy frees the space, and tells the other tabs to free their memory.
    if (!rebuild) return wasStored ? { view: [], viewChanges: undefined } : undefined;
    const header = { cursor: formatCursor(rebuild.cursor), reducerVersion };
    return { view: rebuild.view.values, viewChanges: rebuild.takeChanges(), header };
  }

  /** Records that the storage no longer holds these events as pending. */
  forgetOutcomes(outcomes: readonly Resolution[]): void {
    for (const { record } of outcomes) this.#unsettled.remove(record.id);
    this.#addDrops(listDrops(outcomes));
  }
}
