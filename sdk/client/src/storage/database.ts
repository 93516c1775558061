// The contract between a store and its storage engine. The whole state is a few
// append-only logs, so an engine needs no knowledge of events; saved-state.ts
// defines their content.
import { LinealError } from "../errors.js";

export const LOG_NAMES = [
  "device",
  "pending",
  "view",
  "rebuild",
  "versions",
  "confirmed",
  "held",
  "outcomes",
  "drops",
  "own",
  "recovery",
  "recovered",
  "download",
] as const;
export type LogName = (typeof LOG_NAMES)[number];

/** The version of the logs and of their rows. */
export const FORMAT_VERSION = 4;
/** The version of the first release. Its rows are still valid, so the migration only creates the missing logs. */
export const OLDEST_FORMAT_VERSION = 2;

export type RowValue = string | Uint8Array;

/** The keys of a log start at 1, grow by 1 with each row and are never reused. */
export interface Row {
  readonly key: number;
  readonly value: RowValue;
}

export type ByLog<Value> = Partial<Record<LogName, Value>>;

/** One atomic transaction, in the order of its fields. With needsOwnership, a crash may omit the deletions. */
export interface Batch {
  readonly append: ByLog<readonly RowValue[]>;
  /** Deletes the rows up to and including a key. */
  readonly deleteThrough: ByLog<number>;
  /** Returns the rows after a key, in order. */
  readonly readAfter: ByLog<number>;
  /** Makes the batch fail with OwnershipLostError if another store has become the owner. */
  readonly needsOwnership?: boolean;
  /** Gives a checkpoint the space that the database holds back from commits. */
  readonly mayUseReserve?: boolean;
}

/** The batch had no effect, and the Database remains usable. */
export class OwnershipLostError extends Error {}

/** The batch had no effect, and the Database remains usable. */
export class QuotaError extends LinealError {
  constructor(databaseName: string, cause?: unknown) {
    const message = `a write to the IndexedDB database "${databaseName}" exceeds the browser's storage quota for this site`;
    super("storage", message, { cause });
  }
}

/** No later batch may write, but the stored events may still be uploaded. */
export class DiskFullError extends Error {}

export function ignoreQuotaError(error: unknown): void {
  if (!(error instanceof QuotaError)) throw error;
}

/** An open storage. Calls are sequential. */
export interface Database {
  /** Resolves once the batch is durable. */
  runBatch(batch: Batch): Promise<ByLog<Row[]>>;
  /**
   * Throws QuotaError unless a commit of size bytes would fit. In the owner, it first replaces the reserve that a
   * checkpoint has used. A Database without this method never throws QuotaError.
   */
  checkSpace?(size: number): Promise<void>;
  /** Is false if the data can be lost without an action of the user or the app. The default is true. */
  readonly isPersistent?: boolean;
  /** Is called when isPersistent changes, or when later batches begin to fail. */
  onStateChanged?: (() => void) | undefined;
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
