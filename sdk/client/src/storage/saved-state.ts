// The content of a storage's logs. Each is a queue: rows are appended at the end
// and deleted from the front.
//
//   device     the Identity in JSON; a later row replaces some of its fields; all tabs write it
//   pending    commits, in order (pending-rows.ts); all tabs write it
//   view       ViewRows, whose changes add up to the confirmed view
//   rebuild    the same for the incomplete view of another reducer version
//   versions   the reducer version that the tabs must have
//   confirmed  a cursor token followed by the records after it
//   held       the active subscription and all events that it selects (held-rows.ts), instead of confirmed
//   outcomes   lists of SavedOutcomes, for the tabs that wait for them
//   drops      lists of Drops, for streams
//   own        the confirmed events of this client (own-rows.ts)
//   recovered  the own events of lost histories that the log has not shown (recovered-rows.ts)
//   recovery   the RecoveryState of format version 3, which the next checkpoint moves to its header
//   download   an incomplete snapshot (download-rows.ts), which is no part of the state
//
// A checkpoint thus costs a few rows however many keys it changes, and another tab
// follows by reading the rows that it has not seen. journal/typescript-sdk.md gives the reasons.
import { TimeSlicer } from "../async.js";
import { getMessage } from "../errors.js";
import { decodeBatch, type RecordBatch } from "../eventlog/batch.js";
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { type Cursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { formatJson } from "../eventlog/json.js";
import { createRecord, type LogRecord, type RecordFields } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
import { type Drop, MAX_DROP_COUNT } from "../eventstream/drops.js";
import type { Progress } from "../store/progress.js";
import type { HeldLog } from "../syncstate/held-log.js";
import type { Checkpoint } from "../syncstate/machine.js";
import type { Commit, Resolution } from "../syncstate/pending.js";
import { EMPTY_RANGE, type EventRange, type RecoveryState } from "../syncstate/recovery.js";
import type { Json, OutcomeKind, Topics } from "../types.js";
import {
  type Batch,
  type ByLog,
  type Database,
  LOG_NAMES,
  type LogName,
  OwnershipLostError,
  QuotaError,
  type Row,
  type RowValue,
} from "./database.js";
import { encodeHeldRow, type HeldRow, HeldRows } from "./held-rows.js";
import { type OwnEvents, OwnRows } from "./own-rows.js";
import { decodePendingRow, encodePendingRows, PENDING_ROW_RECORD_COUNT, type PendingCommit } from "./pending-rows.js";
import { encodeViewRows, ViewLog, type ViewRow, type ViewUpdate, weighRow } from "./view-log.js";

const RETAINED_OUTCOME_SIZE = 1 << 20;
const CURSOR_TOKEN_LENGTH = 23;

export interface Identity {
  readonly storeId: string;
  readonly clientId: string;
  /** Whether the app set clientId. Format version 2 did not record that. */
  readonly isChosen?: boolean;
  /** The random ID that clientId has replaced, in format version 3. The log may have events under either. */
  readonly formerClientId?: string | undefined;
  /** The view before the first event, which the log cannot supply again. */
  readonly initialView?: readonly (readonly [string, Json])[] | undefined;
  /**
   * Whether an SDK of format version 3 has copied this storage for a recovery. The copy can have
   * reproduced the lost history, so that no node refuses the cursor any longer.
   */
  readonly isAbandoned?: boolean;
  /** What the app has requested last. The default is null, the whole store. */
  readonly topics?: Topics | null | undefined;
}

export interface SavedOutcome {
  readonly id: string;
  readonly kind: OutcomeKind;
  readonly seq: number;
  readonly reason: string;
  readonly replacement?: RecordFields | undefined;
}

/** The part of a checkpoint that replaces that of the previous one. */
interface CheckpointHeader {
  readonly cursor: string;
  /** The key of the last PendingCommit whose outcome is final. */
  readonly resolvedKey: number;
  /** The outcomes of pending events that wait for an earlier outcome. */
  readonly deferred: readonly SavedOutcome[];
  /** Format version 2 lacks the rest. */
  readonly reducerVersion?: number | undefined;
  readonly progress?: Progress;
  readonly isStoreDeleted?: boolean;
  readonly signedHead?: string;
  readonly savedNode?: string | undefined;
  readonly callbackCursor?: string | undefined;
  /**
   * The position of the last installed snapshot. The retained events up to it may begin inside
   * an atomic commit, so a recovery must not push them.
   */
  readonly snapshotSeq?: number | undefined;
  /** OwnLog.unread. Releases up to 0.4.0 omit it. */
  readonly unreadOwnEvents?: EventRange | undefined;
  readonly recovery?: RecoveryState | undefined;
}

/** Describes the view in the rebuild log. */
interface RebuildHeader {
  readonly cursor: string;
  readonly reducerVersion: number;
}

/** The rows that are new to one store. */
export interface LoadedRows {
  readonly identity: Identity | undefined;
  readonly pending: PendingCommit[];
  readonly view: ViewRow<CheckpointHeader>[];
  /** A last row without a header ends the rebuild. */
  readonly rebuild: ViewRow<RebuildHeader | undefined>[];
  /** The last new row of the versions log. */
  readonly claimedVersion: number | undefined;
  readonly confirmed: RecordBatch[];
  readonly held: HeldRow[];
  readonly outcomes: SavedOutcome[];
  readonly drops: Drop[];
  readonly own: OwnEvents[];
  readonly recovery: RecoveryState | undefined;
  readonly recovered: ViewRow<undefined>[];
}

/** A checkpoint with the rest of the state at its cursor. */
export interface SavedCheckpoint extends Omit<Checkpoint, "deferredOutcomes" | "viewChanges">, ViewUpdate {
  /** The version of the reducer that built the view. */
  readonly reducerVersion: number;
  readonly progress: Progress;
  readonly rebuild: (ViewUpdate & { readonly header?: RebuildHeader }) | undefined;
  readonly resolvedKey: number;
  readonly deferred: readonly Resolution[];
  /** The retained events since the previous checkpoint. */
  readonly confirmed: RecordBatch | undefined;
  /** Is set if the device has a subscription. */
  readonly held?: HeldLog | undefined;
  /** Is read before runTransaction first yields. */
  readonly own: OwnEvents & { readonly size: number };
  readonly recovery: RecoveryState | undefined;
  /** Is set if the recovered events have changed. */
  readonly recovered: ViewUpdate | undefined;
  readonly isStoreDeleted: boolean;
  readonly signedHead: string;
  /** The result of encodeSavedNode for the latest connection. */
  readonly savedNode?: string;
  readonly callbackCursor: Cursor | undefined;
  readonly snapshotSeq?: number | undefined;
  readonly unreadOwnEvents?: EventRange | undefined;
  /** Omits the rows that the server or the owner's messages can replace, and may use the reserve of the quota. */
  readonly isMinimal?: boolean;
  /** Is set if the view has new events of this client that were never pending in this tab, and recognizes those. */
  readonly isConfirmedUnread?: ((id: string) => boolean) | undefined;
}

function mergeViewUpdates(first: ViewUpdate | undefined, second: ViewUpdate): ViewUpdate {
  if (!first) return second;
  const changes = first.viewChanges && second.viewChanges && [...first.viewChanges, ...second.viewChanges];
  const viewChanges = changes && new Map(changes.map(([key, value]) => [key, value]));
  return { view: second.view, viewChanges };
}

/** Returns the minimal checkpoint that replaces first, which has not fit into the quota, and its successor. */
export function mergeCheckpoints(first: SavedCheckpoint, second: SavedCheckpoint): SavedCheckpoint {
  return {
    ...second,
    ...mergeViewUpdates(first, second),
    rebuild: second.rebuild ? { ...second.rebuild, ...mergeViewUpdates(first.rebuild, second.rebuild) } : first.rebuild,
    outcomes: [...first.outcomes, ...second.outcomes],
    recovered: second.recovered ? mergeViewUpdates(first.recovered, second.recovered) : first.recovered,
    isConfirmedUnread: second.isConfirmedUnread ?? first.isConfirmedUnread,
    confirmed: undefined,
    isMinimal: true,
  };
}

export function listDrops(outcomes: readonly Resolution[]): Drop[] {
  return outcomes.flatMap(({ kind, record, reason }) =>
    kind === "dropped" || kind === "refused" ? [{ id: record.id, kind, reason }] : [],
  );
}

export function encodeOutcome({ kind, record, reason, isReplaced }: Resolution): SavedOutcome {
  const { clientId, id, type, conflictKeys, topics, seq } = record;
  const replacement = isReplaced
    ? { clientId, id, type, conflictKeys, topics, dataJson: record.event.dataJson }
    : undefined;
  return { id, kind, seq, reason, replacement };
}

export function decodeOutcome({ kind, seq, reason, replacement }: SavedOutcome, original: LogRecord): Resolution {
  const record = replacement ? createRecord(replacement, seq) : original.withSeq(seq);
  return { kind, record, reason, isReplaced: Boolean(replacement) };
}

/** Returns the rows of a new storage. */
export async function encodeInitialRows(
  identity: Identity,
  cursor: Cursor,
  view: (readonly [string, Json])[],
  pending: readonly Commit[],
  reducerVersion?: number,
  subscription?: Subscription,
): Promise<Batch["append"]> {
  const progress = { headSeq: cursor.seq, startSeq: cursor.seq, hasSynced: false };
  const header: CheckpointHeader = {
    cursor: formatCursor(cursor),
    resolvedKey: 0,
    deferred: [],
    reducerVersion,
    progress,
    unreadOwnEvents: EMPTY_RANGE,
  };
  return {
    device: [formatJson({ ...identity, initialView: cursor.seq === 0 ? view : undefined })],
    view: await encodeViewRows(view, true, header),
    pending: encodePendingRows(pending),
    ...(subscription && { held: [encodeHeldRow({ isCopy: true, subscription: subscription.fields, records: [] })] }),
  };
}

/** Tracks the rows of a log that are worth keeping: the last, and before it enough for minWeight. */
class LogIndex {
  lastKey = 0;
  totalWeight = 0;
  #weights: number[] = [];

  constructor(readonly minWeight = Infinity) {}

  /** The last key that can be deleted. */
  get obsoleteKey(): number {
    return this.lastKey - this.#weights.length;
  }

  add(weight: number, key = this.lastKey + 1): void {
    // A gap means that the owner has deleted all rows that this tab knew.
    if (key !== this.lastKey + 1) this.clear();
    this.lastKey = key;
    this.totalWeight += weight;
    this.#weights.push(weight);
    while (this.#weights.length > 1 && this.totalWeight - (this.#weights[0] as number) >= this.minWeight) {
      this.totalWeight -= this.#weights.shift() as number;
    }
  }

  clear(): void {
    this.totalWeight = this.#weights.length = 0;
  }

  clone(): LogIndex {
    const copy = new LogIndex(this.minWeight);
    [copy.lastKey, copy.totalWeight, copy.#weights] = [this.lastKey, this.totalWeight, this.#weights.slice()];
    return copy;
  }
}

type IndexedLogName = Exclude<LogName, "view" | "rebuild" | "recovered" | "own" | "held" | "download">;
const STATE_LOG_NAMES = LOG_NAMES.filter((name) => name !== "download");

/** Reads and writes one store's state in a Database. After an error other than QuotaError it must not be used again. */
export class SavedState {
  #indexes: Record<IndexedLogName, LogIndex> & {
    view: ViewLog<CheckpointHeader>;
    rebuild: ViewLog<RebuildHeader | undefined>;
    recovered: ViewLog<undefined>;
    own: OwnRows;
    held: HeldRows;
  };
  /** The bytes of the view that the last checkpoint wrote. */
  checkpointSize = 0;
  /** The sum of the device rows so far. */
  #identity: Identity | undefined;

  constructor(
    readonly database: Database,
    retainedSize: number,
  ) {
    this.#indexes = {
      device: new LogIndex(),
      pending: new LogIndex(),
      view: new ViewLog("view"),
      rebuild: new ViewLog("rebuild"),
      versions: new LogIndex(),
      confirmed: new LogIndex(retainedSize),
      outcomes: new LogIndex(RETAINED_OUTCOME_SIZE),
      drops: new LogIndex(MAX_DROP_COUNT),
      own: new OwnRows(),
      held: new HeldRows(),
      recovery: new LogIndex(),
      recovered: new ViewLog("recovered"),
    };
  }

  /**
   * Stores commits and checkpoint atomically, and returns the new rows, including those of commits.
   * Only the owner passes checkpoints, so for it only the logs that all tabs write can have new rows.
   */
  async runTransaction(
    commits: readonly Commit[],
    checkpoint: SavedCheckpoint | undefined,
    isOwner: boolean,
    claimedVersion?: number,
  ): Promise<LoadedRows> {
    const batch: Batch = {
      append: { pending: encodePendingRows(commits) },
      deleteThrough: {},
      readAfter: {},
      needsOwnership: checkpoint !== undefined,
      mayUseReserve: Boolean(checkpoint?.isMinimal),
    };
    if (claimedVersion) {
      batch.append.versions = [String(claimedVersion)];
      batch.deleteThrough.versions = this.#indexes.versions.lastKey;
    }
    const restoreIndexes = checkpoint && this.database.checkSpace && this.#backUpIndexes();
    if (checkpoint) await this.#addCheckpoint(batch, checkpoint);
    if (checkpoint?.isConfirmedUnread && this.database.tabs) await this.#checkUnreadRows(checkpoint.isConfirmedUnread);
    for (const name of isOwner ? (["device", "pending", "versions"] as const) : STATE_LOG_NAMES)
      batch.readAfter[name] = this.#indexes[name].lastKey;
    const rows = await this.database.runBatch(batch).catch((error) => {
      if (error instanceof QuotaError) restoreIndexes?.();
      throw error;
    });
    return this.#decodeRows(rows).catch((cause) => {
      throw new Error(`a stored row is damaged: ${getMessage(cause)}`, { cause });
    });
  }

  /**
   * Throws if another tab has acted as the owner and pushed a commit whose row this one has not read. A checkpoint
   * would store that event both in the view and as pending. The row precedes the push, so this read finds it.
   */
  async #checkUnreadRows(isConfirmedUnread: (id: string) => boolean): Promise<void> {
    const readAfter = { pending: this.#indexes.pending.lastKey };
    const { pending = [] } = await this.database.runBatch({ append: {}, deleteThrough: {}, readAfter });
    if (pending.flatMap(decodePendingRow).some(({ record }) => isConfirmedUnread(record.id)))
      throw new OwnershipLostError();
  }

  #backUpIndexes(): () => void {
    const entries = Object.entries(this.#indexes).map(([name, index]) => [name, index.clone()]);
    return () => {
      this.#indexes = Object.fromEntries(entries);
    };
  }

  /** Stores the app's request. The next transaction reads it, as does that of every other tab. */
  async saveTopics(topics: Topics | null): Promise<void> {
    const append = { device: [formatJson({ ...this.#identity, topics })] };
    await this.database.runBatch({ append, deleteThrough: { device: this.#indexes.device.lastKey }, readAfter: {} });
  }

  /** Deletes stored own events up to seq without a checkpoint, and returns the seq of the last, or 0. */
  async deleteOwnRows(seq: number): Promise<number> {
    const batch: Batch = { append: {}, deleteThrough: {}, readAfter: {} };
    const deletedSeq = this.#indexes.own.addDeletion(batch, seq);
    await this.database.runBatch(batch);
    return deletedSeq;
  }

  async #addCheckpoint(batch: Batch, checkpoint: SavedCheckpoint): Promise<void> {
    const { append, deleteThrough } = batch;
    const { resolvedKey, outcomes, confirmed } = checkpoint;
    const appendRow = (name: IndexedLogName, value: RowValue, weight: number) => {
      append[name] = [value];
      this.#indexes[name].add(weight);
      deleteThrough[name] = this.#indexes[name].obsoleteKey;
    };
    deleteThrough.pending = Math.floor(resolvedKey / PENDING_ROW_RECORD_COUNT);
    if (checkpoint.isMinimal || (checkpoint.held && !checkpoint.viewChanges)) {
      // The retained events must lead up to the cursor.
      this.#indexes.confirmed.clear();
      deleteThrough.confirmed = this.#indexes.confirmed.obsoleteKey;
    }
    if (!checkpoint.isMinimal && outcomes.length > 0 && this.database.tabs) {
      const value = JSON.stringify(outcomes.map(encodeOutcome));
      appendRow("outcomes", value, weighRow(value));
    }
    const drops = listDrops(outcomes);
    if (drops.length > 0) appendRow("drops", JSON.stringify(drops), drops.length);
    this.#indexes.own.addUpdate(batch, checkpoint.own);
    deleteThrough.recovery = this.#indexes.recovery.lastKey;
    if (confirmed) {
      const value = concatenateBytes([
        encodeText(formatCursor(confirmed.start)),
        ...confirmed.records.map((record) => record.bytes),
      ]);
      appendRow("confirmed", value, value.length - CURSOR_TOKEN_LENGTH);
    }

    const { reducerVersion, progress, rebuild } = checkpoint;
    const header = {
      cursor: formatCursor(checkpoint.cursor),
      resolvedKey,
      deferred: checkpoint.deferred.map(encodeOutcome),
      reducerVersion,
      progress,
      isStoreDeleted: checkpoint.isStoreDeleted,
      signedHead: checkpoint.signedHead,
      savedNode: checkpoint.savedNode,
      snapshotSeq: checkpoint.snapshotSeq,
      unreadOwnEvents: checkpoint.unreadOwnEvents,
      recovery: checkpoint.recovery,
      callbackCursor: checkpoint.callbackCursor && formatCursor(checkpoint.callbackCursor),
    };
    const [viewSize, rebuildSize = 0] = await Promise.all([
      this.#indexes.view.addUpdate(batch, checkpoint, header),
      rebuild && this.#indexes.rebuild.addUpdate(batch, rebuild, rebuild.header),
      checkpoint.recovered && this.#indexes.recovered.addUpdate(batch, checkpoint.recovered, undefined),
      this.#indexes.held.addUpdate(batch, checkpoint.held, checkpoint.cursor.seq, checkpoint.recovery?.count),
    ]);
    this.checkpointSize = viewSize + rebuildSize;
  }

  async #decodeRows(rows: ByLog<Row[]>): Promise<LoadedRows> {
    const parseLists = <Element>(name: IndexedLogName, weigh: (value: RowValue, list: Element[]) => number) =>
      (rows[name] ?? []).flatMap(({ key, value }) => {
        const list: Element[] = JSON.parse(value as string);
        this.#indexes[name].add(weigh(value, list), key);
        return list;
      });
    for (const name of ["device", "pending", "versions"] as const)
      this.#indexes[name].lastKey = rows[name]?.at(-1)?.key ?? this.#indexes[name].lastKey;
    for (const { value } of rows.device ?? []) this.#identity = { ...this.#identity, ...JSON.parse(value as string) };
    const view = await this.#indexes.view.decodeRows(rows.view);
    const legacy = parseLists<RecoveryState>("recovery", () => 1).at(-1);
    const confirmed: RecordBatch[] = [];
    const slicer = new TimeSlicer();
    for (const row of rows.confirmed ?? []) {
      if (slicer.isExpired) await slicer.yieldTask();
      confirmed.push(...this.#decodeConfirmedRow(row));
    }
    return {
      identity: this.#identity,
      pending: (rows.pending ?? []).flatMap(decodePendingRow),
      view,
      rebuild: await this.#indexes.rebuild.decodeRows(rows.rebuild),
      claimedVersion: Number(rows.versions?.at(-1)?.value) || undefined,
      confirmed,
      held: await this.#indexes.held.decodeRows(rows.held),
      outcomes: parseLists<SavedOutcome>("outcomes", weighRow),
      drops: parseLists<Drop>("drops", (_, list) => list.length),
      own: this.#indexes.own.decodeRows(rows.own),
      recovery:
        view.at(-1)?.header?.recovery ??
        (legacy && { count: 0, discarded: legacy.discarded, hasReachedHead: legacy.hasReachedHead }),
      recovered: await this.#indexes.recovered.decodeRows(rows.recovered),
    };
  }

  /** The server has these events too, so a damaged row is left out. */
  #decodeConfirmedRow({ key, value }: Row): RecordBatch[] {
    const bytes = value as Uint8Array;
    this.#indexes.confirmed.add(bytes.length - CURSOR_TOKEN_LENGTH, key);
    try {
      return [
        decodeBatch(
          parseCursor(decodeText(bytes.subarray(0, CURSOR_TOKEN_LENGTH))),
          bytes.subarray(CURSOR_TOKEN_LENGTH),
        ),
      ];
    } catch {
      return [];
    }
  }
}
