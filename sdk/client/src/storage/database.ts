// The contract between a store and its storage engine. The whole state is a few
// append-only logs, so an engine needs no knowledge of events; saved-state.ts
// defines their content.

export const LOG_NAMES = ["device", "pending", "view", "confirmed", "outcomes", "drops"] as const;
export type LogName = (typeof LOG_NAMES)[number];

/** The version of the logs and of their rows. */
export const FORMAT_VERSION = 1;

export type RowValue = string | Uint8Array;

/** The keys of a log start at 1, grow by 1 with each row and are never reused. */
export interface Row {
  readonly key: number;
  readonly value: RowValue;
}

export type ByLog<Value> = Partial<Record<LogName, Value>>;

/** One atomic transaction, in the order of its fields. */
export interface Batch {
  readonly append: ByLog<readonly RowValue[]>;
  /** Deletes the rows up to and including a key. */
  readonly deleteThrough: ByLog<number>;
  /** Returns the rows after a key, in order. */
  readonly readAfter: ByLog<number>;
}

/** An open storage. Calls are sequential. */
export interface Database {
  /** Resolves once the batch is durable. */
  runBatch(batch: Batch): Promise<ByLog<Row[]>>;
  close(): Promise<void>;
  /** Is set if other stores can have the same storage open. */
  readonly tabs?: TabGroup;
}

/** Connects the stores that share a Database. */
export interface TabGroup {
  /** Becomes the owner if there is none. */
  tryAcquire(): Promise<boolean>;
  /** Calls onAcquired once all earlier owners are gone. */
  acquire(onAcquired: () => void): void;
  /** Gives up the ownership or the wait for it. */
  release(): void;
  broadcast(message: unknown): void;
  listen(onMessage: (message: unknown) => void): void;
}

/** Says where a store keeps its state. */
export interface StorageBackend {
  /** Opens the storage. If it is new, it is created atomically with initialRows. */
  open(initialRows: Batch["append"]): Promise<Database>;
}
