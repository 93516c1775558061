import type { Reader } from "../api.js";
import { deriveController, type Notifier, sleep, yieldToEventLoop } from "../async.js";
import { getMessage, hasCode, LinealError } from "../errors.js";
import { advanceOverRecords, sliceBatch } from "../eventlog/batch.js";
import { advanceCursor, type Cursor, checkCursor, formatCursor, getStartCursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import {
  advancePosition,
  type Device,
  endUnknownEvents,
  isFilterEmpty,
  matchesFilter,
  resetPosition,
} from "../eventstream/advance.js";
import type { Drop } from "../eventstream/drops.js";
import { alignPosition, findLocalCursor } from "../eventstream/held.js";
import { createPosition, formatPosition, type Position } from "../eventstream/token.js";
import { advanceLocalCursor, type HeldLog, LOCAL_HASH_MARKER } from "../syncstate/held-log.js";
import type { RemoteLog } from "../transport/remote-log.js";
import type { Message, Page, PageOptions, Status, StreamOptions } from "../types.js";
import { Consumer, getPageLimit, parseStart, TimeSlice } from "./consumer.js";
import { isAtHead } from "./progress.js";
import type { Replica } from "./replica.js";
import { RetainedLog } from "./retained.js";
import { ServerReader } from "./server-reader.js";

// The bounds of the confirmed events that a stream holds, or fetches in one request.
const BATCH_EVENT_COUNT = 2048;
const MAX_FETCH_SIZE = 4 << 20;
/** The longest pause after such a request, as a multiple of its duration. */
const FETCH_PAUSE_FACTOR = 3;
/** Separates two lookups of the same event IDs. */
const DROP_LOOKUP_INTERVAL_MS = 60_000;

/** The parts of a store that its reads use. */
export interface ReadSource {
  readonly replica: Replica;
  readonly remoteLog: RemoteLog;
  readonly notifier: Notifier;
  /** Aborts when sync stops for good. */
  readonly stopSignal: AbortSignal;
  getStatus(): Status;
  /** Loads what other tabs have stored. It is undefined for a storage without tabs. */
  readonly refresh: (() => Promise<void>) | undefined;
}

/** What a read needs to know of a store at one instant. */
interface ReadSnapshot {
  readonly status: Status;
  /** With held, it is the local cursor of the last event. */
  readonly cursor: Cursor;
  readonly held: HeldLog | undefined;
  /** The device's position, which may follow the last held event. */
  readonly seq: number;
  readonly version: number;
  /** Is undefined for a read without pending events. */
  readonly device: Device | undefined;
}

/** Reads a device's log. Events that the device no longer retains come from the server. */
export class DeviceReader implements Reader {
  readonly #source: ReadSource;
  /** The events that a page last had to get from the server. */
  #fetched: { log: RetainedLog; recoveryCount: number } | undefined;
  #pauseEndTime = 0;
  /** Has a key for each list of event IDs whose lookup is not due. */
  readonly #recentDropLookups = new Map<string, Drop[] | "running" | "failed">();

  constructor(source: ReadSource) {
    this.#source = source;
  }

  #takeSnapshot({ includePending, topics }: StreamOptions): ReadSnapshot {
    if (topics) throw new LinealError("invalid", "the option topics needs createReader; a Store has setTopics");
    const { replica, notifier } = this.#source;
    const { held, cursor: end } = replica.machine;
    const device = includePending ? replica.getDevice() : undefined;
    const cursor = held?.getLocalCursor(end.seq) ?? end;
    return { status: this.#source.getStatus(), cursor, held, seq: end.seq, version: notifier.version, device };
  }

  /** Returns `reset` if position is not in the held events. After a crash the device is behind its consumers for a while. */
  #alignPosition(position: Position, { held, seq, status }: ReadSnapshot): Message[] {
    if (!held || (position.confirmed.seq > seq && !isAtHead(status.state))) return [];
    return alignPosition(this.#source.remoteLog.endpoint.storeId, held, position, status.recoveryCount);
  }

  /** Reports whether error means that a read of the whole store has started from a cursor of an earlier subscription. */
  #needsReset(error: unknown, { confirmed }: Position, first: Cursor, { status }: ReadSnapshot): boolean {
    const isForeign = confirmed === first && hasCode(error, "history_mismatch") && status.state !== "stopped";
    return isForeign && (this.#source.replica.hasHadTopics || first.high === LOCAL_HASH_MARKER);
  }

  /** The cursor may be that of another tab, whose commits would be unknown until this one has read them. */
  async #refreshSnapshot({ open }: Position, snapshot: ReadSnapshot, options: StreamOptions): Promise<ReadSnapshot> {
    const { device } = snapshot;
    if (!this.#source.refresh || !device || open.toArray().every((id) => device.unsettled.has(id))) return snapshot;
    await this.#source.refresh();
    return this.#takeSnapshot(options);
  }

  #resolvePosition(cursor: string | undefined, snapshot: ReadSnapshot): Position {
    return parseStart(this.#source.remoteLog.endpoint.storeId, cursor) ?? createPosition(snapshot.cursor);
  }

  /** HEAD and the end of a bounded stream are fixed by this call, not by the first iteration. */
  stream(options: StreamOptions = {}): AsyncGenerator<Message, void> {
    const snapshot = this.#takeSnapshot(options);
    const position = this.#resolvePosition(options.after, snapshot);
    const consumer = new Consumer(position, options.signal);
    return consumer.deliver(this.#followWithBacklog(consumer, position, snapshot, options));
  }

  async *#followWithBacklog(
    consumer: Consumer,
    position: Position,
    snapshot: ReadSnapshot,
    options: StreamOptions,
  ): AsyncGenerator<Message | Iterable<Message>> {
    const { retained, streamBacklogs } = this.#source.replica;
    const backlog = retained.clone();
    const release = () => streamBacklogs.delete(backlog);
    if (options.isLive) streamBacklogs.add(backlog);
    // After an abort, the app may never resume this generator.
    options.signal?.addEventListener("abort", release);
    try {
      yield* this.#follow(consumer, position, snapshot, options, backlog);
    } finally {
      options.signal?.removeEventListener("abort", release);
      release();
    }
  }

  async *#follow(
    consumer: Consumer,
    position: Position,
    snapshot: ReadSnapshot,
    options: StreamOptions,
    backlog: RetainedLog,
  ): AsyncGenerator<Message | Iterable<Message>> {
    const { isLive, filter, signal } = options;
    snapshot = await this.#refreshSnapshot(position, snapshot, options);
    const [first, start] = [position.confirmed, getStartCursor(this.#source.remoteLog.endpoint.storeId)];
    for (let isLocal = Boolean(snapshot.held); ; snapshot = isLive ? this.#takeSnapshot(options) : snapshot) {
      try {
        const resets =
          isLocal && !snapshot.held ? resetPosition(position, start) : this.#alignPosition(position, snapshot);
        isLocal = Boolean(snapshot.held);
        if (resets.length > 0) {
          // The end of the repeated events is announced too.
          consumer.lastSignal = undefined;
          yield resets;
        }
        backlog.discardThrough(position.confirmed.seq);
        const records = await this.#readConfirmed(position.confirmed, snapshot, BATCH_EVENT_COUNT, signal, backlog);
        yield advancePosition(position, records, snapshot.device, filter);
        if (!checkEnd(position.confirmed, snapshot)) {
          await yieldToEventLoop();
          continue;
        }
        if (position.unknownIds.length > 0) yield await this.#reportRemoteDrops(position, snapshot, signal, isLive);
        yield reportFreshness(consumer, snapshot.status, !isLive);
        if (!isLive) return;
      } catch (error) {
        isLocal ||= this.#needsReset(error, position, first, snapshot);
        if (isLocal && !snapshot.held) continue;
        if (!hasCode(error, "offline") || !isLive) {
          if (this.#source.stopSignal.aborted) throw error;
          yield* consumer.waitAfterFailure(this.#source.remoteLog, error);
          continue;
        }
        yield consumer.reportFreshness(getMessage(error));
      }
      // The consumer has everything from before sync stopped.
      if (snapshot.status.state === "stopped") throw snapshot.status.lastError;
      await this.#source.notifier.waitForChange(snapshot.version, signal);
    }
  }

  /** Ends the unknown events once the server has answered. A failure leaves them open, and fails no local read. */
  async #reportRemoteDrops(
    position: Position,
    snapshot: ReadSnapshot,
    signal: AbortSignal | undefined,
    isLive?: boolean,
  ): Promise<Iterable<Message>> {
    const [{ notifier }, lookups] = [this.#source, this.#recentDropLookups];
    const key = position.unknownIds.join("\n");
    if (!key || !isAtHead(snapshot.status.state)) return [];
    // The IDs of a live stream may change at each step, so it starts no lookup beside another.
    const isDeferred = isLive && [...lookups.values()].includes("running");
    // It rejects when the store stops.
    if (!lookups.has(key) && !isDeferred) this.#runDropLookup(key, position.unknownIds, snapshot).catch(() => {});
    // A live stream continues meanwhile, and the result wakes it.
    while (!isLive && lookups.get(key) === "running") await notifier.waitForChange(notifier.version, signal);
    const drops = lookups.get(key);
    return Array.isArray(drops) ? endUnknownEvents(position, drops) : [];
  }

  async #runDropLookup(key: string, ids: readonly string[], { device, status }: ReadSnapshot): Promise<void> {
    const { remoteLog, notifier, stopSignal } = this.#source;
    // The other copy may have replaced a random client ID.
    const clientId = ids.some((id) => device?.isCopyable?.(id)) ? undefined : device?.clientId;
    this.#recentDropLookups.set(key, "running");
    const request = this.#callServer(status.seq, undefined, (signal) => remoteLog.findDrops(clientId, ids, signal));
    this.#recentDropLookups.set(key, await request.catch(() => "failed" as const));
    notifier.notify();
    await sleep(DROP_LOOKUP_INTERVAL_MS, stopSignal);
    this.#recentDropLookups.delete(key);
    // A live stream repeats a lookup that has failed.
    notifier.notify();
  }

  /** Returns up to maxCount of the events from after to the snapshot's cursor, and at least one if there are any. */
  async #readConfirmed(
    after: Cursor,
    snapshot: ReadSnapshot,
    maxCount: number,
    signal: AbortSignal | undefined,
    backlog?: RetainedLog,
  ): Promise<readonly LogRecord[]> {
    if (snapshot.held) return snapshot.held.listRecords(after.seq, snapshot.cursor.seq, maxCount);
    if (after.seq > snapshot.cursor.seq && isAtHead(snapshot.status.state)) {
      // After a crash the device is behind its consumers for a while. If it is live
      // and still behind, only the server can tell whether the cursor is foreign.
      await this.#fetchEvents(after, after.seq, signal).catch((error) => {
        if (hasCode(error, "history_mismatch")) throw error;
      });
    }
    if (checkEnd(after, snapshot)) return [];
    const untilSeq = Math.min(snapshot.cursor.seq, after.seq + maxCount);
    const { recoveryCount } = snapshot.status;
    const fetched = this.#fetched?.recoveryCount === recoveryCount ? this.#fetched.log : undefined;
    let log = [backlog, this.#source.replica.retained, fetched].find((candidate) =>
      candidate?.containsEvent(after.seq + 1),
    );
    if (!log) {
      await this.#yieldToSync(signal);
      const startTime = performance.now();
      // Fetching more than a small page lets the next pages share the request.
      log = await this.#fetchEvents(
        after,
        Math.min(snapshot.cursor.seq, after.seq + Math.max(maxCount, BATCH_EVENT_COUNT)),
        signal,
      );
      const endTime = performance.now();
      this.#pauseEndTime = endTime + FETCH_PAUSE_FACTOR * (endTime - startTime);
      if (maxCount < BATCH_EVENT_COUNT) this.#fetched = { log, recoveryCount };
    }
    const batch = log.select(after.seq, untilSeq);
    return batch ? sliceBatch(batch, after, untilSeq).records : [];
  }

  /**
   * Leaves the link to sync until the device is at the head and its current pending events have their
   * outcomes. A download takes half of a narrow link, with which sync may fall behind without bound.
   */
  async #yieldToSync(signal: AbortSignal | undefined): Promise<void> {
    const [source, remainingMs] = [this.#source, this.#pauseEndTime - performance.now()];
    // Node.js warns about a negative delay, and a hidden tab extends any delay.
    if (remainingMs <= 0) return;
    const pause = deriveController(signal);
    const timer = setTimeout(() => pause.abort(), remainingMs);
    let status = source.getStatus();
    let awaitedCount = status.pendingCount;
    while (!pause.signal.aborted && (status.state === "catching_up" || (status.state === "live" && awaitedCount > 0))) {
      await source.notifier.waitForChange(source.notifier.version, pause.signal).catch(() => {});
      const { pendingCount } = status;
      status = source.getStatus();
      // A commit in the same change hides an outcome, which only prolongs the pause.
      awaitedCount -= Math.max(pendingCount - status.pendingCount, 0);
    }
    clearTimeout(timer);
    pause.abort();
  }

  #fetchEvents(after: Cursor, untilSeq: number, signal: AbortSignal | undefined): Promise<RetainedLog> {
    return this.#callServer(after.seq + 1, signal, async (callSignal) => {
      const fetched = new RetainedLog();
      for await (const batch of this.#source.remoteLog.readBatches(after, untilSeq, callSignal)) {
        fetched.add(batch);
        if (fetched.size >= MAX_FETCH_SIZE) break;
      }
      return fetched;
    });
  }

  /** Runs read, which needs event seq, unless the store is offline or stopped. */
  async #callServer<Result>(
    seq: number,
    signal: AbortSignal | undefined,
    read: (signal: AbortSignal) => Promise<Result>,
  ): Promise<Result> {
    const { state, lastError } = this.#source.getStatus();
    if (state === "offline")
      throw new LinealError("offline", `the store is offline and no longer retains event ${seq}`);
    if (state === "stopped") throw lastError;
    const controller = deriveController(signal, this.#source.stopSignal);
    return read(controller.signal).finally(() => controller.abort());
  }

  async readPage(options: PageOptions = {}): Promise<Page> {
    const limit = getPageLimit(options);
    const initial = this.#takeSnapshot(options);
    const position = this.#resolvePosition(options.before || options.after, initial);
    const snapshot = await this.#refreshSnapshot(position, initial, options);
    const scanCount = isFilterEmpty(options.filter) ? limit : Math.max(limit, BATCH_EVENT_COUNT);
    if (options.before) return this.#readBackwardPage(position.confirmed, options, limit, scanCount);
    let [resets, records] = [this.#alignPosition(position, snapshot), [] as readonly LogRecord[]];
    try {
      records = await this.#readConfirmed(position.confirmed, snapshot, scanCount, options.signal);
    } catch (error) {
      if (!this.#needsReset(error, position, position.confirmed, snapshot)) throw error;
      resets = resetPosition(position, getStartCursor(this.#source.remoteLog.endpoint.storeId));
    }
    resets = resets.slice(0, limit);
    if (resets.length > 0) return { messages: resets, cursor: (resets.at(-1) as Message).cursor, isEnd: false };
    const messages: Message[] = [];
    const slice = new TimeSlice();
    for (const getMessages of [
      () => advancePosition(position, records, snapshot.device, options.filter),
      () => this.#reportRemoteDrops(position, snapshot, options.signal),
    ]) {
      for (const message of await getMessages()) {
        if (message.kind === "progress") continue;
        if (messages.length === limit) return { messages, cursor: (messages.at(-1) as Message).cursor, isEnd: false };
        messages.push(message);
        if (slice.isUsed) await slice.waitForNext();
      }
    }
    return { messages, cursor: formatPosition(position), isEnd: checkEnd(position.confirmed, snapshot) };
  }

  async #readBackwardPage(before: Cursor, options: PageOptions, limit: number, scanCount: number): Promise<Page> {
    const { replica, remoteLog } = this.#source;
    const { held } = replica.machine;
    if (held) {
      const end = findLocalCursor(remoteLog.endpoint.storeId, held, before, replica.recoveryCount);
      if (!end) throw new LinealError("history_mismatch", "the cursor belongs to another subscription or history");
      const endIndex = held.countUntil(end.seq);
      const records = held.records.slice(Math.max(0, endIndex - scanCount), endIndex);
      return createBackwardPage(held.getLocalCursor((records[0]?.seq ?? 1) - 1), records, end, options, limit, true);
    }
    if (before.seq === 0) {
      checkCursor("the cursor", before, getStartCursor(remoteLog.endpoint.storeId), "history_mismatch");
      return { messages: [], cursor: formatCursor(before), isEnd: true };
    }
    const batch =
      replica.retained.containsEvent(before.seq) && replica.retained.select(before.seq - scanCount, before.seq);
    if (!batch) {
      const reader = new ServerReader(remoteLog);
      return this.#callServer(before.seq, options.signal, (signal) =>
        reader.readPage({ ...options, before: formatCursor(before), signal }),
      );
    }
    const records = batch.records.slice(0, before.seq - batch.start.seq);
    const start = advanceOverRecords(batch.start, records.splice(0, Math.max(0, records.length - scanCount)));
    return createBackwardPage(start, records, before, options, limit);
  }
}

/** records lead from start to before. */
function createBackwardPage(
  start: Cursor,
  records: readonly LogRecord[],
  before: Cursor,
  options: PageOptions,
  limit: number,
  isLocal = false,
): Page {
  let previous = start;
  const matches: { record: LogRecord; start: Cursor; end: Cursor }[] = [];
  for (const record of records) {
    const end = isLocal ? advanceLocalCursor(previous, record) : advanceCursor(previous, record.bytes, 1);
    if (matchesFilter(record, options.filter)) matches.push({ record, start: previous, end });
    previous = end;
  }
  checkCursor("the cursor", before, previous, "history_mismatch");
  start = matches.at(-limit)?.start ?? start;
  const messages = matches
    .slice(-limit)
    .reverse()
    .map(({ record, end }): Message => ({ kind: "confirmed", event: record.event, cursor: formatCursor(end) }));
  return { messages, cursor: formatCursor(start), isEnd: start.seq === 0 };
}

/** Reports whether position has reached the device's cursor. */
function checkEnd(position: Cursor, { cursor }: ReadSnapshot): boolean {
  if (position.seq === cursor.seq) checkCursor("the cursor", position, cursor, "history_mismatch");
  return position.seq >= cursor.seq;
}

/** Tells a consumer that has the device's events whether those are the server's too. */
function reportFreshness(consumer: Consumer, { state, lastError }: Status, isFinal: boolean): Message[] {
  if (isAtHead(state)) return consumer.reportFreshness();
  // A new live stream says nothing while sync is making progress.
  const isProgressing = state === "catching_up" || (state === "connecting" && !lastError);
  return isProgressing && !isFinal && !consumer.lastSignal ? [] : consumer.reportFreshness(`the store is ${state}`);
}
