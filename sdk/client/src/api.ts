import type { StorageBackend } from "./storage/database.js";
import type {
  Decision,
  EntryWithPrefix,
  KeyChange,
  LogEvent,
  Message,
  NewEvent,
  Outcome,
  Page,
  PageOptions,
  QueryView,
  RebaseFunction,
  Reducer,
  Snapshot,
  Status,
  StreamOptions,
  Topics,
  UnresolvedEvent,
  Untyped,
  View,
  ViewIndex,
  WaitOptions,
} from "./types.js";

/** Stands for the end of the confirmed log, wherever a cursor is expected. */
export const HEAD = "head";

/** Leaves a pending event as it was committed. */
export function keep(): { readonly kind: "keep" } {
  return { kind: "keep" };
}

/** Gives a pending event the type, payload and conflict keys of replacement, and its topics if it has that field. */
export function replace<Events = Untyped>(replacement: NoInfer<NewEvent<Events>>): Decision<Events> {
  return { kind: "replace", replacement };
}

/** Withdraws a pending event. Its outcome carries reason. */
export function drop(reason: string): { readonly kind: "drop"; readonly reason: string } {
  return { kind: "drop", reason };
}

/** Says how to reach a cluster. */
export interface Server {
  /**
   * Nodes or load balancers, such as "https://sync.example.com". They are tried in random order. A device
   * moves to its store's leader if that is listed, or if the cluster advertises its nodes, and returns there after a restart.
   */
  readonly urls: readonly string[];
  /** Ignores the nodes that the cluster advertises, unless urls lists them. */
  readonly restrictToUrls?: boolean | undefined;
  /**
   * Returns an access token. It is called for the first request, before the token expires and
   * after a node rejects it. Failures are retried with backoff.
   */
  readonly getToken?: ((signal: AbortSignal) => string | Promise<string>) | undefined;
  /** Opens a WebSocket. The default is the platform's, and the package `ws` on Node.js. */
  readonly createSocket?: (url: string, subprotocol: string) => Socket;
  /** Reads over HTTP, with streamed response bodies. The default is the platform's. */
  readonly fetch?: (url: string, init: FetchOptions) => Promise<Response>;
}

/** The part of the standard's RequestInit that the SDK uses. */
export interface FetchOptions {
  headers: Record<string, string>;
  signal: AbortSignal;
  method?: string;
  redirect?: "manual";
  body?: string | Uint8Array<ArrayBuffer>;
}

/** The part of the WebSocket standard that the SDK uses. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error" | "message", listener: (event: object) => void): void;
  send(data: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export interface StoreOptions<Events = Untyped, Values = Untyped> {
  readonly storeId: string;
  /** Identifies the device. The default is random. The storage keeps it, and refuses to open with another. */
  readonly clientId?: string | undefined;
  /** indexedDbStorage(name), sqliteStorage(openDriver), sqliteFileStorage(path) or memoryStorage(). */
  readonly storage: StorageBackend;
  /** A store without a server stays offline. */
  readonly server?: Server | undefined;

  /** Builds the view. It must not call the store. By default the view stays as it is. */
  readonly reduce?: Reducer<Events, Values> | undefined;
  /** The version of `reduce`: a positive integer, by default 1. A storage of another version rebuilds its view. */
  readonly reducerVersion?: number | undefined;
  /** Checks each pending event against those before it. It must not call the store. The default keeps all. */
  readonly rebase?: RebaseFunction<Events, Values> | undefined;
  /** Is asked whether to pass a confirmed event on which `reduce` threw. By default sync stops before it. */
  readonly skipEvent?: ((event: LogEvent<Events>, error: unknown) => boolean) | undefined;
  /** The secondary indexes that queries may use. They are built in memory at each open, so they can change freely. */
  readonly indexes?: readonly ViewIndex<unknown>[] | undefined;

  /**
   * Receives each batch of confirmed events, in log order, once the view includes it. After a crash,
   * the events since the last checkpoint arrive again. Among tabs, it runs only in the owner.
   * A returned promise is awaited before the next call of either callback. A call that throws or
   * rejects is repeated with backoff, and `lastError` has the code `callback` meanwhile.
   * After a snapshot it lags behind the view, until it has received the events that the view skipped.
   */
  readonly onConfirmed?: ((events: LogEvent<Events>[]) => unknown) | undefined;
  /**
   * Receives the outcome of every commit, in commit order, including commits from before a restart.
   * A crash can repeat the latest outcomes but never loses one. It runs like onConfirmed.
   */
  readonly onOutcome?: ((outcome: Outcome<Events>) => unknown) | undefined;

  /**
   * Follows only a part of the store, as after setTopics; null is the whole store. By default the storage keeps its last
   * setting. It excludes start, isViewShared and minSnapshotBacklog.
   */
  readonly topics?: Topics | null | undefined;
  /** The initial state of a new storage. An existing one uses it only for a rebuild or a recovery. */
  readonly start?: Snapshot<Events> | undefined;
  /**
   * States that all devices and snapshot workers with this reducerVersion build the same view, whoever their user is.
   * Only then does the device take published snapshots. It is false by default, unless minSnapshotBacklog is set.
   */
  readonly isViewShared?: boolean | undefined;
  /** The number of missing events from which the device looks for a snapshot. The default is 10,000, and Infinity means never. */
  readonly minSnapshotBacklog?: number | undefined;
  /** Defers the first connection until goOnline. A tab that joins others adopts their setting. */
  readonly startOffline?: boolean | undefined;
  /** The initial value of Store.setContactInterval. */
  readonly contactIntervalMs?: number | undefined;
  /** How many bytes of the latest confirmed events to keep for offline streams. The default is 1 MiB. */
  readonly retainedSize?: number | undefined;
  /** How many bytes of its own confirmed events the device keeps for a recovery. The default is 16 MiB or retainedSize, whichever is larger. */
  readonly recoverySize?: number | undefined;
  /** Bounds the pending events, in bytes. The default is 256 MiB. */
  readonly maxPendingSize?: number | undefined;
}

/** Stands for one committed event until its outcome is known. */
export interface Receipt<Events = Untyped> {
  /** The event's ID, the same in the log, in streams and in its outcome. */
  readonly id: string;
  /** Returns the final outcome. If the signal or sync ends first, it throws and the event stays pending. */
  wait(options?: WaitOptions): Promise<Outcome<Events>>;
}

/** Reads a store's log. The result of createReader reads confirmed events from the server and keeps no state. */
export interface Reader<Events = Untyped> {
  /**
   * Yields the log as messages. The cursor of any message resumes there, also after a restart.
   * A slow consumer never delays sync.
   */
  stream(options?: StreamOptions<Events>): AsyncGenerator<Message<Events>, void>;
  /** Returns the next messages of the stream that options describe, or a backward page. */
  readPage(options?: PageOptions<Events>): Promise<Page<Events>>;
}

/**
 * A device's copy of one event log. Its view is always the result of a prefix of the confirmed log
 * followed by the device's pending events. Every commit gets one final outcome, in commit order.
 */
export interface Store<Events = Untyped, Values = Untyped> extends Reader<Events> {
  readonly storeId: string;
  readonly clientId: string;

  /**
   * Adds a pending event without waiting for the network. On return it is durable in the local storage
   * and visible in the view. After the error `storage` it may or may not be pending at the next open;
   * after any other error it was not committed.
   */
  commit(event: NewEvent<Events>): Promise<Receipt<Events>>;
  /**
   * Commits independent events in order, with one write to the local storage. Each has its own
   * outcome: some may be confirmed while others are dropped. For one outcome, use commitAtomic.
   */
  commitAll(events: readonly NewEvent<Events>[]): Promise<Receipt<Events>[]>;
  /**
   * Commits events with one outcome: all are confirmed, at consecutive sequence numbers, or none is.
   * If one is dropped or refused, all are, with its reason. The limits are 256 events and 1 MiB.
   */
  commitAtomic(events: readonly NewEvent<Events>[]): Promise<Receipt<Events>[]>;

  /** Returns the result of query on the view of the confirmed and the pending events. */
  query<Result>(query: (view: QueryView<Values>) => Result): Result;
  /**
   * Returns a function for the current result of query, which runs it again only if something that it has read from
   * the view or the store has changed. The result keeps its identity while arrays and plain objects stay equal.
   */
  memoizeQuery<Result>(query: (view: QueryView<Values>) => Result): () => Result;
  /**
   * Is for subscriptions built on subscribe, which should await it before they run their queries again. It leaves the
   * sync twice the time that memoized queries have taken, and updates the indexes in short tasks. It returns
   * undefined if there is nothing to wait for.
   */
  prepareQueries(): Promise<void> | undefined;
  /** Returns the result of query on the view of the confirmed events up to cursor. */
  queryConfirmed<Result>(query: (view: View<Values>, cursor: string) => Result): Result;
  /** Returns the pending events as the view shows them: rebased, and without those that the rebase drops. */
  getPendingEvents(): LogEvent<Events>[];
  getStatus(): Status;

  /** Calls listener after each change of the status or the view, until the returned function is called. */
  subscribe(listener: () => void): () => void;
  /** Yields the status at once and after each change. A slow consumer gets only the latest. It ends on close. */
  changes(options?: WaitOptions): AsyncGenerator<Status, void>;
  /** Yields the result of memoizeQuery at once, and again whenever it differs. It ends on close. */
  watch<Result>(query: (view: QueryView<Values>) => Result, options?: WaitOptions): AsyncGenerator<Result, void>;
  /**
   * Yields all entries below prefix, and then the differences from one state of the view to a later one, in no
   * defined order. A slow consumer gets each key once, with its latest value. It ends on close.
   */
  watchKeys<Prefix extends string>(
    prefix: Prefix,
    options?: WaitOptions,
  ): AsyncGenerator<KeyChange<EntryWithPrefix<Values, Prefix>[1]>[], void>;
  /**
   * Waits until the view has every event that was acknowledged before the call, to any client, and no event is pending.
   * It asks the store's leader, so it also waits while the store is offline or its node has no contact with a majority.
   */
  waitUntilSynced(options?: WaitOptions): Promise<void>;

  /**
   * Follows only the events with one of topics, those without conflict keys and the device's own, or with null the whole
   * store. It resolves once that is stored, for all tabs, and does not wait for the network. The old view stays until
   * the new one is complete. A removed key stays until its pending events have their outcomes.
   */
  setTopics(topics: Topics | null): Promise<void>;
  /** Waits until the view has the topics of the latest setTopics, and others only for pending events. */
  waitForTopics(options?: WaitOptions): Promise<void>;

  /** Closes the connection, for all tabs, until goOnline. */
  goOffline(): void;
  goOnline(): void;
  /** Skips the backoff and replaces a silent connection. A browser's `online` event calls it. */
  notifyNetworkAvailable(): void;
  /**
   * Sets how often the node writes to the device: 0 for the default, or 500 to 60,000 ms. Below 5 s, as in the foreground,
   * the device notices a hung node that soon. From 5 s, as in the background, events arrive only once in each interval,
   * except for 10 s after a commit or waitUntilSynced. Tabs that share a connection get the shortest of their intervals.
   */
  setContactInterval(intervalMs: number): void;

  /**
   * Continues on the server's history after sync has stopped with `history_mismatch`, and else does nothing.
   * It resolves once that is durable, for all tabs, and does not wait for the network. The view returns to the
   * start of the log, and onConfirmed gets the log from there. This client's confirmed events (see `recoverySize`)
   * that the server has lost are pushed again, and then the pending ones. Those that do not apply become unresolved.
   */
  recover(options?: WaitOptions): Promise<void>;
  /**
   * Returns, in commit order, this client's events of a lost history that do not apply to the log as they are,
   * and on a device with topics those that were refused for lack of a right.
   * They are stored, and are not in the view. Each is retried when the log changes, and leaves the list only
   * once it applies or through discardUnresolved.
   */
  getUnresolvedEvents(): UnresolvedEvent<Events>[];
  /** Durably removes unresolved events, and the others of their atomic commits. Any other ID makes the call `invalid`. */
  discardUnresolved(ids: readonly string[], options?: WaitOptions): Promise<void>;
  /** Returns the latest confirmed events of all clients; see `retainedSize`. With topics, it returns all that they select. */
  getRetainedEvents(): LogEvent<Events>[];

  /** Stops sync and saves a last checkpoint. Pending events stay in the storage. It throws if the storage failed. */
  close(): Promise<void>;
}
