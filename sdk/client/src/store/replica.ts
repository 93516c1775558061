import type { RecordBatch } from "../eventlog/batch.js";
import { areCursorsEqual, type Cursor, getStartCursor, parseCursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { type Device, type Drop, MAX_DROP_COUNT } from "../eventstream/advance.js";
import { IdList } from "../eventstream/id-list.js";
import type { PendingCommit } from "../storage/pending-rows.js";
import { decodeOutcome, type LoadedRows, listDrops, type SavedCheckpoint } from "../storage/saved-state.js";
import { type Effects, Machine, type MachineConfig } from "../syncstate/machine.js";
import type { Resolution } from "../syncstate/pending.js";
import { StoredView } from "../syncstate/stored-view.js";
import type { Json } from "../types.js";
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
  /** For each live stream, the latest events that it has not read. */
  readonly streamBacklogs = new Set<RetainedLog>();
  /** The stored commits whose outcome has not been reported, in order. */
  readonly pending: PendingCommit[] = [];
  pendingSize = 0;

  #view = new StoredView();
  /** The events that the storage holds as pending. */
  #unresolved = new IdList();
  #drops: readonly Drop[] = [];
  readonly #deferred = new Map<string, Resolution>();
  #resolvedKey = 0;
  /** The sum of the checkpoints since the one at savedSeq. */
  #unsaved: { cursor: Cursor; viewChanges: Map<string, Json | undefined>; outcomes: Resolution[] } | undefined;
  #savedSeq = 0;

  constructor(
    readonly config: MachineConfig,
    readonly retainedSize: number,
  ) {
    this.machine = new Machine(config, { cursor: getStartCursor(config.storeId), view: this.#view, pending: [] });
  }

  getDevice(): Device {
    const { machine } = this;
    const unresolved = new IdList(this.#unresolved.ranges);
    return {
      clientId: this.config.clientId,
      cursor: machine.cursor,
      pending: machine.getPendingRecords(),
      unresolved,
      drops: this.#drops,
    };
  }

  /** Applies rows from the storage, and reports the commits that they resolve. An outcome that is too old is undefined. */
  applyRows(rows: LoadedRows, onResolved: (id: string, resolution: Resolution | undefined) => void): void {
    for (const row of rows.pending) {
      this.pending.push(row);
      this.pendingSize += row.record.bytes.length;
      this.#unresolved.append(row.record.id);
      this.machine.commit(row.record, row.metadata);
    }
    const header = rows.view.at(-1)?.header;
    if (!header) return;

    for (const { copyIndex, changes } of rows.view) {
      if (copyIndex === 0) this.#view.clear();
      this.#view.applyChanges(changes);
    }
    const cursor = parseCursor(header.cursor);
    this.#retainBatches(rows.confirmed);
    if (!areCursorsEqual(this.retained.end ?? cursor, cursor)) this.retained.clear();
    this.#addDrops(rows.drops);
    this.#savedSeq = cursor.seq;

    const outcomeById = new Map([...header.deferred, ...rows.outcomes].map((outcome) => [outcome.id, outcome]));
    const findResolution = (record: LogRecord) => {
      const outcome = outcomeById.get(record.id);
      return outcome && decodeOutcome(outcome, record);
    };
    for (const { record } of this.#takePending(
      this.pending.findLastIndex(({ key }) => key <= header.resolvedKey) + 1,
    )) {
      this.#unresolved.remove(record.id);
      onResolved(record.id, findResolution(record));
    }
    this.#resolvedKey = header.resolvedKey;
    const pending = this.pending.map((commit) => ({ ...commit, resolution: findResolution(commit.record) }));
    this.#deferred.clear();
    for (const { record, resolution } of pending) if (resolution) this.#deferred.set(record.id, resolution);
    this.machine = new Machine(this.config, { cursor, view: this.#view, pending });
  }

  /** Is like applyRows for all rows of the storage, and discards what only this former owner has. */
  reloadRows(rows: LoadedRows, onResolved: (id: string, resolution: Resolution | undefined) => void): void {
    // The later owner has deleted these commits, and their receipts still wait.
    const deleted = this.pending.splice(0).filter(({ key }) => key < (rows.pending[0]?.key ?? Infinity));
    this.pendingSize = 0;
    this.retained.clear();
    this.#view = new StoredView();
    this.#unresolved = new IdList();
    this.#drops = [];
    this.#unsaved = undefined;
    this.machine = new Machine(this.config, { cursor: this.machine.cursor, view: this.#view, pending: [] });
    this.applyRows({ ...rows, pending: deleted.concat(rows.pending) }, onResolved);
  }

  #retainBatches(batches: readonly RecordBatch[]): void {
    for (const batch of batches) {
      this.retained.add(batch, this.retainedSize);
      for (const backlog of this.streamBacklogs) backlog.add(batch, MAX_STREAM_BACKLOG_SIZE);
    }
  }

  #takePending(count: number): PendingCommit[] {
    const rows = this.pending.splice(0, count);
    for (const { record } of rows) this.pendingSize -= record.bytes.length;
    this.#resolvedKey = rows.at(-1)?.key ?? this.#resolvedKey;
    return rows;
  }

  #addDrops(drops: readonly Drop[]): void {
    // Streams hold earlier lists, so it is replaced and not modified.
    if (drops.length > 0) this.#drops = this.#drops.concat(drops).slice(-MAX_DROP_COUNT);
  }

  /** Records the result of the owner's machine.flush. */
  applyEffects({ confirmed, checkpoint }: Effects): void {
    this.#retainBatches(confirmed);
    if (!checkpoint) return;
    this.#takePending(checkpoint.outcomes.length);
    this.#unsaved ??= { cursor: checkpoint.cursor, viewChanges: new Map(), outcomes: [] };
    this.#unsaved.cursor = checkpoint.cursor;
    for (const [key, value] of checkpoint.viewChanges) this.#unsaved.viewChanges.set(key, value);
    for (const outcome of checkpoint.deferredOutcomes) this.#deferred.set(outcome.record.id, outcome);
    for (const outcome of checkpoint.outcomes) {
      this.#deferred.delete(outcome.record.id);
      this.#unsaved.outcomes.push(outcome);
    }
  }

  /** Returns the changes since the last call, if there are any. */
  takeCheckpoint(): SavedCheckpoint | undefined {
    const unsaved = this.#unsaved;
    if (!unsaved) return undefined;
    const confirmed = this.retained.select(this.#savedSeq);
    this.#unsaved = undefined;
    this.#savedSeq = unsaved.cursor.seq;
    return {
      ...unsaved,
      view: this.#view.values,
      resolvedKey: this.#resolvedKey,
      deferred: [...this.#deferred.values()],
      confirmed,
    };
  }

  /** Records that the storage no longer holds these events as pending. */
  forgetOutcomes(outcomes: readonly Resolution[]): void {
    for (const { record } of outcomes) this.#unresolved.remove(record.id);
    this.#addDrops(listDrops(outcomes));
  }
}
