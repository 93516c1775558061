// The contract between a store and its storage engine. The whole state is a few
// append-only logs, so an engine needs no knowledge of events; saved-state.ts
// defines their content.
import type { LinealError } from "../errors.js";
import type { Cursor } from "../eventlog/cursor.js";

export const LOG_NAMES = [
  "device",
  "pending",
  "view",
  "rebuild",
  "versions",
  "confirmed",
  "outcomes",
  "drops",
  "own",
  "recovery",
  "download",
] as const;
export type LogName = (typeof LOG_NAMES)[number];

/** The version of the logs and of their rows. */
export const FORMAT_VERSION = 3;
/** The version of the first release. Its rows are still valid, so the migration only creates the missing logs. */
export const OLDEST_FORMAT_VERSION = 2;

export type RowValue = string | Uint8Array;

/** The keys of a log start at 1, grow by 1 with each row and are never reused. */
export interface Row {
  readonly key: number;
  readonly value: RowValue;
}

export type ByLog<Value> = Partial<Record<LogName, Value>>;

/** What outlasts a reload of a checkpoint that has not fit into the quota, once its pending rows are deleted. */
export interface UploadMarker {
  readonly cursor: Cursor;
  /** The client's confirmed events up to cursor, kept or discarded. */
  readonly ownEventCount: number;
}

/** One atomic transaction, in the order of its fields. */
export interface Batch {
  readonly append: ByLog<readonly RowValue[]>;
  /** Deletes the rows up to and including a key. */
  readonly deleteThrough: ByLog<number>;
  /** Returns the rows after a key, in order. */
  readonly readAfter: ByLog<number>;
  /** Makes the batch fail with OwnershipLostError if another store has become the owner. */
  readonly needsOwnership?: boolean;
  /** Leaves a deferred checkpoint and quotaError as they are. The batch must have no writes. */
  readonly isReadOnly?: boolean;
  /** The caller's last key of each log, counting the checkpoint's rows. With it, a full quota does not fail the batch. */
  readonly lastKeys?: ByLog<number>;
  /** Whether the checkpoint keeps no event for a recovery. */
  readonly isOwnLogEmpty?: boolean;
  /** The rows of the own log from this key on count all earlier events. */
  readonly firstCountingOwnKey?: number;
  /** That of the checkpoint. */
  readonly uploadMarker?: UploadMarker | undefined;
}

/** The batch had no effect, and the Database remains usable. */
export class OwnershipLostError extends Error {}

/** An open storage. Calls are sequential. */
export interface Database {
  /** Resolves once the batch is durable. */
  runBatch(batch: Batch): Promise<ByLog<Row[]>>;
  /**
   * Is set while the last batch with writes has exceeded the quota. Its commits and its version are then
   * not stored, and its checkpoint is stored with a later batch.
   */
  readonly quotaError?: LinealError | undefined;
  /** Whether a checkpoint waits in memory for space. */
  readonly hasDeferredCheckpoint?: boolean;
  /** The first key of the pending log at the last read of the view log, or Infinity if it was empty. */
  readonly firstPendingKey?: number | undefined;
  /** The latest stored marker, as of the last read that began a term or returned a device row. */
  readonly uploadMarker?: UploadMarker | undefined;
  close(): Promise<void>;
  /** Is set if other stores can have the same storage open. */
  readonly tabs?: TabGroup;
}

/** Connects the stores that share a Database. */
export interface TabGroup {
  /**
   * Reports whether this store has become the owner: only if there is none, after all earlier owners, or
   * in place of the current one. Aborting term ends the ownership or the wait. The group aborts it when
   * another store takes over.
   */
  acquire(mode: "if_free" | "wait" | "steal", term: AbortController): Promise<boolean>;
  /** Makes reducerVersion count for listVersions until this store closes, also while it is suspended. */
  announceVersion(reducerVersion: number): Promise<void>;
  /** Returns 0 if no open store has announced a version. */
  findNewestVersion(tabGroupName?: string): Promise<number>;
  /** Returns the announced version of each open store of a group, by default this one. */
  listVersions(tabGroupName?: string): Promise<number[]>;
  broadcast(message: unknown): void;
  listen(onMessage: (message: unknown) => void): void;
}

/** Says where a store keeps its state. */
export interface StorageBackend {
  /** Whether only one store at a time can have it open. */
  readonly isExclusive?: boolean;
  /** Identifies the TabGroup of its databases, in which a store that is closing counts as another tab. */
  readonly tabGroupName?: string;
  /** Opens the storage. If it is new, it is created atomically with initialRows; without them, the call fails. */
  open(initialRows?: Batch["append"]): Promise<Database>;
}
