// The data types of the public API. Two type parameters recur:
//
//   Events maps each event type to its payload:  { job_claimed: { job: number } }
//   Values maps the view's keys to their values: { [key: `job/${string}`]: Job }

export type Json = null | boolean | number | string | readonly Json[] | { readonly [key: string]: Json | undefined };

/** The default of both type parameters: any name, any JSON value. */
export type Untyped = Record<string, Json>;

/** One entry of a store's log, as a union over the event types. It is frozen, with its payload. */
export type LogEvent<Events = Untyped> = {
  [Type in keyof Events & string]: {
    /** The sequence number, or 0 until the event is confirmed. */
    readonly seq: number;
    readonly clientId: string;
    readonly id: string;
    readonly type: Type;
    /** The parsed payload. Its declared type is not checked at run time. */
    readonly data: Events[Type];
    /** The payload byte for byte, with the numbers that `data` may have rounded. */
    readonly dataJson: string;
    /** Null is the whole store; an empty list conflicts with nothing. */
    readonly conflictKeys: readonly string[] | null;
    /** Is absent in the reducer. Without a subscription, it is reliable only for pending events. */
    readonly topics?: readonly string[] | undefined;
  };
}[keyof Events & string];

/** An event to commit. Its payload is a value or JSON text; if both are given, they must be equal. */
export type NewEvent<Events = Untyped> = {
  [Type in keyof Events & string]: {
    readonly type: Type;
    /** The default is the whole store; an empty list conflicts with nothing. */
    readonly conflictKeys?: readonly string[] | null | undefined;
    /** Up to 16 names under which subscribers receive the event, besides its conflict keys. It requires conflictKeys. */
    readonly topics?: readonly string[] | undefined;
  } & ({ readonly data: Events[Type] } | { readonly dataJson: string });
}[keyof Events & string];

/** A part of a store: the events with a topic or conflict key that is listed, or starts with a listed prefix. */
export type Topics = readonly (string | { readonly prefix: string })[];

/** The entries that a scan of Prefix can return. */
export type EntryWithPrefix<Values, Prefix extends string, Key = keyof Values> = Key extends keyof Values & string
  ? Key extends `${Prefix}${string}`
    ? [key: Key, value: Values[Key]]
    : Prefix extends Key
      ? [key: Key, value: Values[Key]]
      : never
  : never;

/** Bounds the keys of a scan or count. The bounds refer to the ascending order, also with `reverse`. */
export interface RangeOptions<Bound = string> {
  /** The lower bound, inclusive. */
  readonly from?: Bound | undefined;
  /** The lower bound, exclusive. */
  readonly after?: Bound | undefined;
  /** The upper bound, exclusive. */
  readonly before?: Bound | undefined;
}

export interface ScanOptions<Bound = string> extends RangeOptions<Bound> {
  /** The maximum number of entries. */
  readonly limit?: number | undefined;
  /** Starts at the last key in the range, and descends. */
  readonly reverse?: boolean | undefined;
}

/** Reads the key-value state. It is valid only until the function that received it returns. */
export interface View<Values = Untyped> {
  get<Key extends keyof Values & string>(key: Key): Values[Key] | undefined;
  /** Returns the entries whose keys start with prefix, in ascending order of their code points, as UTF-8 sorts. */
  scan<Prefix extends string>(prefix: Prefix, options?: ScanOptions): EntryWithPrefix<Values, Prefix>[];
  /** Returns the number of entries that scan would, without reading them. */
  count(prefix: string, options?: RangeOptions): number;
}

/** Sorts element by element: null, false, true, numbers and then strings, by their code points. */
export type IndexKey = readonly (string | number | boolean | null)[];

/** Declares a secondary index. The object itself identifies it, in the option `indexes` and in queries. */
export interface ViewIndex<Value = Json> {
  /** Selects the view's entries by key. */
  readonly prefix: string;
  /** Returns the keys under which the index lists value: none, one or several. It must depend only on its arguments. */
  getKeys(value: Value, key: string): readonly IndexKey[];
}

/** The view of the confirmed and the pending events, which also has the secondary indexes. */
export interface QueryView<Values = Untyped> extends View<Values> {
  /**
   * Returns the entries whose index keys start with the elements of prefix, ordered by index key and then by view key.
   * A bound is an entry's cursor, or an index key, which stands for all that start with its elements.
   */
  scanIndex<Value>(
    index: ViewIndex<Value>,
    prefix?: IndexKey,
    options?: ScanOptions<IndexKey | string>,
  ): [key: string, value: Value, cursor: string][];
  /** Returns the number of entries that scanIndex would, without reading them. */
  countIndex<Value>(index: ViewIndex<Value>, prefix?: IndexKey, options?: RangeOptions<IndexKey | string>): number;
}

/** The difference in one key between two states of the view. */
export interface KeyChange<Value = Json> {
  readonly key: string;
  /** Is undefined if the key is deleted. */
  readonly value: Value | undefined;
  /** The value that the feed has delivered last. It is undefined for a new key. */
  readonly previous: Value | undefined;
}

/** A View that a reducer can change. */
export interface Transaction<Values = Untyped> extends View<Values> {
  /** Stores a frozen copy of value, which must be JSON data. Members that are undefined are omitted. */
  set<Key extends keyof Values & string>(key: Key, value: Values[Key]): void;
  delete(key: keyof Values & string): void;
  /**
   * Returns the event's sequence number: 0 for a pending event in the app's view, and the one that it is to get in a
   * replay that decides an outcome. To make that exact, the call gives the event the whole store as its conflict scope.
   * So does a reducer's read of `event.seq`, as in a copy of the whole event.
   */
  getSeq(): number;
}

/**
 * Applies one event to the view. It must be synchronous, deterministic and free of other effects,
 * because its runs on unconfirmed events are rolled back. Throwing discards its writes.
 */
export type Reducer<Events = Untyped, Values = Untyped> = (
  transaction: Transaction<Values>,
  event: LogEvent<Events>,
) => void;

/**
 * Decides what becomes of a pending event on top of view. It runs whenever earlier events change,
 * always on the event as it was committed, and only its last result counts.
 */
export type RebaseFunction<Events = Untyped, Values = Untyped> = (
  view: View<Values>,
  event: LogEvent<Events>,
) => Decision<Events>;

/** The result of a RebaseFunction: see keep, replace and drop. */
export type Decision<Events = Untyped> =
  | { readonly kind: "keep" }
  | { readonly kind: "replace"; readonly replacement: NewEvent<Events> }
  | { readonly kind: "drop"; readonly reason: string };

/**
 * - `confirmed`: the event is in the log and durable on a majority.
 * - `dropped`: the rebase function withdrew it.
 * - `refused`: the device's own reducer or rebase function threw on it, or its replacement was invalid.
 * - `unresolved`: it was pending at a call of recover, and does not apply to the new history. It has
 *   moved to getUnresolvedEvents, and may be confirmed from there.
 */
export type OutcomeKind = "confirmed" | "dropped" | "refused" | "unresolved";

/** The final result of a commit. */
export interface Outcome<Events = Untyped> {
  readonly kind: OutcomeKind;
  /** The version in the log if the event is confirmed, and else the event as it was committed. */
  readonly event: LogEvent<Events>;
  /** Whether the version in the log differs from the committed one. */
  readonly isReplaced: boolean;
  /** Why the event was not confirmed. A confirmed event has one only if it counts in `staleDecisionCount`. */
  readonly reason: string;
}

/** An own event of a history that the server has lost, which does not apply to the log as it is. */
export interface UnresolvedEvent<Events = Untyped> {
  readonly event: LogEvent<Events>;
  readonly reason: string;
  /** Is the same for the events of an atomic commit. */
  readonly groupId: string | undefined;
}

/** One element of a stream or a page, as plain data. `cursor` resumes after it. */
export type Message<Events = Untyped> = { readonly cursor: string } & MessageBody<Events>;

export type MessageBody<Events = Untyped> =
  /** Appends to the confirmed list. If there are pending events, this is the first of them, unchanged. */
  | { readonly kind: "confirmed"; readonly event: LogEvent<Events> }
  /** Appends to the pending list. */
  | { readonly kind: "pending"; readonly event: LogEvent<Events> }
  /** Retracts the last entries of the pending list, oldest first. */
  | { readonly kind: "rollback"; readonly eventIds: readonly string[] }
  /** Ends one retracted event. It will never be confirmed or, if `unknown`, only through another copy of the storage. */
  | { readonly kind: "dropped" | "refused" | "unknown"; readonly eventIds: readonly [string]; readonly reason: string }
  /** The store's subscription differs from that of the cursor. The confirmed list becomes empty, and the stream starts again. */
  | { readonly kind: "reset" }
  /** Only advances the cursor, past events that the filter skipped. */
  | { readonly kind: "progress" }
  /** The stream has reached the server's head. */
  | { readonly kind: "caught_up" }
  /** Newer events may exist but cannot be read now. `caught_up` follows the recovery. */
  | { readonly kind: "stale"; readonly reason: string };

/** Selects events. An event must match one value of each non-empty list. */
export interface Filter<Events = Untyped> {
  readonly types?: readonly (keyof Events & string)[];
  readonly clientIds?: readonly string[];
  /** Matches the events that name one of these keys. */
  readonly conflictKeys?: readonly string[];
}

export interface WaitOptions {
  /** Ends the call, which then throws the signal's reason. */
  readonly signal?: AbortSignal | undefined;
}

interface ReadOptions<Events> extends WaitOptions {
  /** A cursor or HEAD. The default is the start of the log. */
  readonly after?: string | undefined;
  /** Adds the device's pending events. It needs a Store. */
  readonly includePending?: boolean;
  readonly filter?: Filter<Events>;
  /** Reads only this part of the store, with cursors that are valid only for it. It needs the result of createReader. */
  readonly topics?: Topics | undefined;
}

export interface StreamOptions<Events = Untyped> extends ReadOptions<Events> {
  /** Waits for new events instead of ending at the head. */
  readonly isLive?: boolean;
}

export interface PageOptions<Events = Untyped> extends ReadOptions<Events> {
  /** A cursor or HEAD asks for a backward page: the confirmed events up to there, newest first. */
  readonly before?: string | undefined;
  /** Bounds the number of messages. The default is 100 and the maximum 10,000. */
  readonly limit?: number;
}

/** A bounded part of a stream. It may be short, or even empty, before the end. */
export interface Page<Events = Untyped> {
  readonly messages: Message<Events>[];
  /** The `after`, or for a backward page the `before`, of the next page. */
  readonly cursor: string;
  /** Whether the page reached the head, or for a backward page the start. */
  readonly isEnd: boolean;
}

export type ConnectionState =
  /** The app has turned sync off, or gave no URLs. */
  | "offline"
  /** Dialing, or waiting to retry. */
  | "connecting"
  /** The token source failed, or a node rejected the token or its topics. The store retries with backoff. */
  | "unauthenticated"
  /** Reading events that were missed, or that are over 2 s old. */
  | "catching_up"
  /** Events arrive as they are confirmed. */
  | "live"
  /** Like `live`, but the token lacks the write right or binds another client ID. The store asks for a new one. */
  | "forbidden"
  /** The node has no contact with a majority of the replicas, or its next message is overdue. */
  | "stale"
  /**
   * Sync has ended for good: `closed`, `storage` or `newer_version`. After `history_mismatch`, recover resumes it.
   * After `reducer` or `store_deleted`, it resumes if an operator marks the event or restores the store.
   */
  | "stopped";

/** A marked event that had no effect on the view, and the error of the reducer. */
export interface PassedEvent {
  readonly seq: number;
  readonly message: string;
}

/** The progress of sync. A store returns the same object until a field changes. */
export interface Status {
  readonly state: ConnectionState;
  /** The address of the current connection, if there is one. */
  readonly url: string | undefined;
  /** The device's position in the confirmed log. */
  readonly cursor: string;
  /** The sequence number of `cursor`. */
  readonly seq: number;
  /** The last confirmed event that the device has heard of. */
  readonly headSeq: number;
  /** `headSeq` minus `seq`. */
  readonly lag: number;
  /** When the view was last known to be current, as `Date.now()`: it has every event that was acknowledged before then. */
  readonly syncedAt: number | undefined;
  /** The share, from 0 to 1, that has been read of the events since the device was last live, or of a rebuild's. */
  readonly catchUpProgress: number;
  /** Whether this storage has ever been live. Until then, the view may lack any number of events. */
  readonly hasSynced: boolean;
  /** Whether another `reducerVersion` built the view. Nothing is pushed until the rebuild has replaced it. */
  readonly isViewOutdated: boolean;
  /** The subscription that the view belongs to, or null for the whole store. */
  readonly topics: Topics | null;
  /** Whether `topics` differs from the latest call of setTopics. */
  readonly isChangingTopics: boolean;
  /** Whether a snapshot of the view is being downloaded. catchUpProgress is then the share of its bytes. */
  readonly isLoadingSnapshot: boolean;
  /** The number of events that onConfirmed still lacks, after a snapshot or because it is slow. */
  readonly callbackLag: number;
  /** The number of commits without an outcome, and of recovered events that wait for their push. */
  readonly pendingCount: number;
  /** Whether the server holds back the pending events, because it is overloaded or they exceed a rate. They commit later. */
  readonly isDeferred: boolean;
  /** The length of getUnresolvedEvents. */
  readonly unresolvedCount: number;
  /** The number of recoveries of this storage. Each has returned `cursor` to the start of the log. */
  readonly recoveryCount: number;
  /** How many of this client's confirmed events the server has lost beyond `recoverySize`. It is 0 until live after recover. */
  readonly unrecoverableCount: number;
  /** The marked events that the reducer has failed on since the store was opened. */
  readonly passedEvents: readonly PassedEvent[];
  /**
   * How many confirmed events `rebase` would have dropped or replaced otherwise at their position in the log, because
   * their `conflictKeys` miss a read. The owner counts them from its opening. Each outcome has a `reason`.
   */
  readonly staleDecisionCount: number;
  /** Whether this tab holds the connection. It is always true for a storage that tabs do not share. */
  readonly isOwner: boolean;
  /** Is false for memoryStorage, and for IndexedDB unless the browser has agreed not to evict the site's data. */
  readonly isStoragePersistent: boolean;
  /** The latest obstacle to sync, until it is overcome. */
  readonly lastError: import("./errors.js").LinealError | undefined;
}

/** A state from which a store can start without reading the log up to it. */
export interface Snapshot<Events = Untyped> {
  /** The default is the start of the log. */
  readonly cursor?: string;
  /** The reducer's state at `cursor`, as `view.scan("")` returns it. */
  readonly view?: Iterable<readonly [key: string, value: unknown]>;
  /** The version that built `view`. A new storage assumes the store's. A rebuild needs it to start from `cursor`. */
  readonly reducerVersion?: number;
  /** This client's events that follow `cursor`, with their IDs. They are pushed once the store has reached the head. */
  readonly pending?: readonly LogEvent<Events>[];
}
