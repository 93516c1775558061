import type { Receipt, Store } from "../api.js";
import { raceSignal, throwIfAborted } from "../async.js";
import { LinealError } from "../errors.js";
import { formatCursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { parseTopics } from "../eventlog/subscription.js";
import { validateGroup } from "../eventlog/validate.js";
import type { QueryEngine } from "../query/engine.js";
import { RemoteLog } from "../transport/remote-log.js";
import type {
  KeyChange,
  LogEvent,
  Message,
  NewEvent,
  Page,
  PageOptions,
  QueryView,
  Status,
  StreamOptions,
  Topics,
  UnresolvedEvent,
  View,
  WaitOptions,
} from "../types.js";
import { DeviceReader } from "./device-reader.js";
import { createIdGenerator, encodeCommit } from "./event-ids.js";
import type { Replica } from "./replica.js";
import { measureRecords } from "./retained.js";
import type { DeviceRuntime } from "./runtime.js";
import { checkTopicOptions } from "./switcher.js";

const DEFAULT_MAX_PENDING_SIZE = 256 << 20;

/** Implements the public methods, which Store documents. */
export class LocalStore implements Store {
  readonly storeId: string;
  readonly clientId: string;
  readonly #runtime: DeviceRuntime;
  readonly #reader: DeviceReader;
  readonly #queries: QueryEngine;
  #ids = createIdGenerator();
  /** The commits that have an ID and are not yet in the replica. */
  #unsavedCount = 0;

  constructor(runtime: DeviceRuntime, queries: QueryEngine) {
    const { replica, notifier, stopSignal, endpoint } = runtime;
    this.storeId = replica.config.storeId;
    this.clientId = replica.config.clientId;
    this.#runtime = runtime;
    this.#queries = queries;
    this.#reader = new DeviceReader({
      replica,
      notifier,
      stopSignal,
      remoteLog: new RemoteLog(endpoint),
      getStatus: () => runtime.getStatus(),
      refresh: runtime.saver.state.database.tabs && (() => runtime.saver.refresh()),
    });
  }

  async commit(event: NewEvent): Promise<Receipt> {
    return (await this.commitAll([event]))[0] as Receipt;
  }

  commitAll(events: readonly NewEvent[]): Promise<Receipt[]> {
    return this.#commitEvents(events, false);
  }

  commitAtomic(events: readonly NewEvent[]): Promise<Receipt[]> {
    return this.#commitEvents(events, true);
  }

  async #commitEvents(events: readonly NewEvent[], isAtomic: boolean): Promise<Receipt[]> {
    const { replica, saver, isClosed, options } = this.#runtime;
    if (isClosed) throw new LinealError("closed", `store "${this.storeId}" is closed`);
    if (saver.error) throw saver.error;
    if (replica.isStoreDeleted) throw this.#runtime.deletionError;
    const [ids, pendingCount] = [{ ...this.#ids }, replica.pending.length + this.#unsavedCount];
    const records = (isAtomic ? [events] : events.map((event) => [event])).flatMap((members, index) =>
      encodeCommit(ids, members, this.clientId, pendingCount + index),
    );
    if (isAtomic) validateGroup(records.length, measureRecords(records));
    for (const subscription of [replica.requested, replica.machine.held?.subscription]) {
      for (const { conflictKeys } of subscription ? records : []) {
        const reason = subscription?.checkScope(conflictKeys);
        if (!reason) continue;
        const remedy = subscription === replica.requested ? "" : "; await waitForTopics first";
        throw new LinealError("not_subscribed", reason + remedy);
      }
    }
    const { maxPendingSize = DEFAULT_MAX_PENDING_SIZE } = options;
    const size = replica.pendingSize + saver.unsavedSize + measureRecords(records);
    if (size > maxPendingSize) {
      throw new LinealError(
        "too_many_pending",
        `pending events would have ${size} bytes, maxPendingSize is ${maxPendingSize}`,
      );
    }
    this.#ids = ids;
    this.#unsavedCount += records.length;
    const receipts = records.map((record) => this.#createReceipt(record));
    const { machine, reducerVersion, recoveryCount } = replica;
    const origin = { baseSeq: machine.cursor.seq, reducerVersion, ...(recoveryCount > 0 && { recoveryCount }) };
    const metadata = isAtomic && records[0] ? { ...origin, groupId: records[0].id } : origin;
    try {
      await saver.saveCommits(records.map((record) => ({ record, metadata })));
    } finally {
      this.#unsavedCount -= records.length;
    }
    this.#runtime.resolveUnreadCommits(records);
    return receipts;
  }

  #createReceipt(record: LogRecord): Receipt {
    const resolved = this.#runtime.waitForOutcome(record);
    const wait = async ({ signal }: WaitOptions = {}) => {
      // The event stays pending during a stop, so a later call can still get its outcome.
      const settled = Promise.race([resolved, raceSignal(resolved, this.#runtime.haltSignal)]);
      const result = await raceSignal(settled, signal);
      if (result instanceof LinealError) throw result;
      return result;
    };
    return { id: record.id, wait };
  }

  query<Result>(query: (view: QueryView) => Result): Result {
    return query(this.#queries.view);
  }

  memoizeQuery<Result>(query: (view: QueryView) => Result): () => Result {
    return this.#queries.memoizeQuery(query);
  }

  prepareQueries(): Promise<void> | undefined {
    return this.#queries.prepareQueries();
  }

  /** Returns the replica, and makes a memoized query that is running depend on every change of the store. */
  #readReplica(): Replica {
    const { replica, notifier } = this.#runtime;
    const { version } = notifier;
    this.#queries.recordRead(() => notifier.version === version);
    return replica;
  }

  queryConfirmed<Result>(query: (view: View, cursor: string) => Result): Result {
    const { machine } = this.#readReplica();
    return query(machine.getConfirmedView(), formatCursor(machine.streamCursor));
  }

  getPendingEvents(): LogEvent[] {
    return this.#readReplica()
      .machine.getPendingRecords()
      .map((record) => record.event);
  }

  getStatus(): Status {
    const status = this.#runtime.getStatus();
    this.#queries.recordRead(() => this.#runtime.getStatus() === status);
    return status;
  }

  subscribe(listener: () => void): () => void {
    return this.#runtime.notifier.subscribe(listener);
  }

  async *changes({ signal }: WaitOptions = {}): AsyncGenerator<Status, void> {
    const { notifier } = this.#runtime;
    throwIfAborted(signal);
    for (;;) {
      const [version, isClosed] = [notifier.version, this.#runtime.isClosed];
      yield this.getStatus();
      if (isClosed) return;
      await notifier.waitForChange(version, signal);
    }
  }

  /** Yields at once and after each change, when it is the turn of the subscriptions. */
  async *#waitForTurns(options: WaitOptions | undefined): AsyncGenerator<void, void> {
    for await (const _ of this.changes(options)) {
      const prepared = this.#queries.prepareQueries();
      if (prepared) await raceSignal(prepared, options?.signal);
      yield;
    }
  }

  async *watch<Result>(query: (view: QueryView) => Result, options?: WaitOptions): AsyncGenerator<Result, void> {
    const getResult = this.memoizeQuery(query);
    let previous: [Result] | undefined;
    for await (const _ of this.#waitForTurns(options)) {
      const result = getResult();
      if (!previous || !Object.is(previous[0], result)) yield result;
      previous = [result];
    }
  }

  async *watchKeys(prefix: string, options?: WaitOptions): AsyncGenerator<KeyChange<never>[], void> {
    const feed = await this.#queries.openFeed(prefix);
    let isFirst = true;
    try {
      for await (const _ of this.#waitForTurns(options)) {
        const changes = feed.takeChanges() as KeyChange<never>[];
        if (isFirst || changes.length > 0) yield changes;
        isFirst = false;
      }
    } finally {
      feed.close();
    }
  }

  async waitUntilSynced({ signal }: WaitOptions = {}): Promise<void> {
    const runtime = this.#runtime;
    const { recoveryCount } = runtime.replica;
    // Another tab may have stored commits that this one has not read yet.
    const [headSeq] = await Promise.all([
      runtime.headReads.readHead(runtime.haltSignal, signal),
      raceSignal(runtime.saver.refresh(), signal),
    ]);
    for await (const { state, seq, pendingCount, lastError } of this.changes({ signal })) {
      if (state === "stopped") throw lastError;
      // headSeq may be that of the lost history.
      if (runtime.replica.recoveryCount !== recoveryCount) return this.waitUntilSynced({ signal });
      const isCurrent = runtime.isLive && runtime.hasRequestedTopics;
      if (isCurrent && seq >= headSeq && pendingCount === 0 && runtime.saver.unsavedSize === 0) return;
    }
  }

  async setTopics(topics: Topics | null): Promise<void> {
    const subscription = topics === null ? undefined : parseTopics(topics, [this.clientId]);
    if (subscription) checkTopicOptions(this.#runtime.options);
    await this.#runtime.setTopics(subscription?.topics ?? null);
  }

  async waitForTopics(options?: WaitOptions): Promise<void> {
    // A call of setTopics may still be in progress.
    await this.#runtime.saver.refresh();
    for await (const { state, lastError } of this.changes(options)) {
      if (this.#runtime.hasRequestedTopics) return;
      if (state === "stopped") throw lastError;
    }
  }

  stream(options?: StreamOptions): AsyncGenerator<Message, void> {
    return this.#reader.stream(options);
  }

  readPage(options?: PageOptions): Promise<Page> {
    return this.#reader.readPage(options);
  }

  goOffline(): void {
    this.#runtime.setOffline(true);
  }

  goOnline(): void {
    this.#runtime.setOffline(false);
  }

  setContactInterval(intervalMs: number): void {
    this.#runtime.setContactInterval(intervalMs);
  }

  notifyNetworkAvailable(): void {
    this.#runtime.notifyNetworkAvailable();
  }

  recover({ signal }: WaitOptions = {}): Promise<void> {
    return this.#runtime.recover(signal);
  }

  getUnresolvedEvents(): UnresolvedEvent[] {
    const events = this.#readReplica().machine.recovery?.listUnresolved() ?? [];
    return events.map(({ record, reason, groupId }) => ({ event: record.event, reason, groupId }));
  }

  discardUnresolved(ids: readonly string[], { signal }: WaitOptions = {}): Promise<void> {
    return this.#runtime.discardUnresolved(ids, signal);
  }

  getRetainedEvents(): LogEvent[] {
    const { machine, retained } = this.#readReplica();
    return (machine.held ?? retained.select(0))?.records.map((record) => record.event) ?? [];
  }

  /** This and the next member serve the React Native entry point. */
  get isClosed(): boolean {
    return this.#runtime.isClosed;
  }

  /** Resolves once the view is stored. */
  async saveCheckpoint(): Promise<void> {
    const { saver } = this.#runtime;
    await (this.isClosed ? this.close() : saver.saveCheckpoint());
    if (saver.error) throw saver.error;
  }

  close(): Promise<void> {
    return this.#runtime.close();
  }
}
