// The sync state machine of a device, a port of Go's internal/device/syncstate. The
// scenarios in spec/scenarios run against both.
//
// It holds a prefix of the confirmed log as a cursor and a view, and the pending
// events as they were committed. Those are replayed in two ways, each from the
// original: on the confirmed view for the app, and on the confirmed view plus the
// rebase queue for the server. The app never sees the second.
//
// This directory does no I/O and reads no clock. Times are in milliseconds.

import { LinealError, ReducerError, ServerError } from "../errors.js";
import { decodeBlock, type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import { areBytesEqual } from "../eventlog/bytes.js";
import { areCursorsEqual, type Cursor, checkCursor, createCursor, getHash } from "../eventlog/cursor.js";
import { ExcerptReader } from "../eventlog/excerpt.js";
import { decodePayloads, SHOULD_GROUP_PAYLOADS } from "../eventlog/payloads.js";
import { areRecordsEqual, decodeRecord, type LogRecord } from "../eventlog/record.js";
import { Subscription } from "../eventlog/subscription.js";
import type {
  Block,
  Dropped,
  Frame,
  Hello,
  Restart,
  ServerMessage,
  TopicsRequest,
} from "../generated/lineal/v1/sync_pb.js";
import { STRUCTURE_VERSION } from "../structure/format.js";
import type { View } from "../types.js";
import { Chain, type ChainContext, type OutgoingMessage, REPEATS_PER_MS } from "./chain.js";
import { replayGroup, splitIncompleteGroup } from "./group.js";
import type { HeldLog } from "./held-log.js";
import { Layer } from "./layer.js";
import { LocalView } from "./local-view.js";
import { type Metadata, type PendingEvent, PendingList, type Resolution } from "./pending.js";
import { TentativeQueue } from "./queue.js";
import {
  createOwnEvent,
  EMPTY_RANGE,
  mergeRanges,
  type OwnEvent,
  type OwnHistory,
  type RecoveredEvent,
  Recovery,
} from "./recovery.js";
import { type AppFunctions, checkDecision, reduceForeign } from "./replay.js";
import { ScratchView } from "./scratch.js";
import type { StoredView, ViewChanges } from "./stored-view.js";
import { TopicLookup } from "./topic-lookup.js";
import { TopicPlanner } from "./topic-planner.js";
import type { TopicSwitch } from "./topic-switch.js";

// The times after which a device that knows of newer events pulls them over a new
// connection. Catch-up may have to wait for admission.
const LIVE_DELIVERY_TIMEOUT_MS = 10_000;
const CATCH_UP_DELIVERY_TIMEOUT_MS = 120_000;
// A live connection may lack events that the device has seen before for MAX_BASE_MISS_COUNT intervals. A node that is
// cut off reports so much sooner. Counting intervals keeps a suspension of the device from using up that time.
const BASE_CHECK_INTERVAL_MS = 10_000;
const MAX_BASE_MISS_COUNT = 6;
/** Separates two retries of the unresolved events, plus 1 ms for each REPEATS_PER_MS events to replay unless a push waits. */
const MIN_RETRY_INTERVAL_MS = 100;

export interface MachineConfig extends AppFunctions {
  readonly storeId: string;
  readonly clientId: string;
  /** Another ID under which the log may hold pending events. */
  readonly formerClientId?: string | undefined;
  /** Reports whether a copy of the storage may push the event under another client ID, so that its ID alone identifies it. */
  readonly isCopyable?: ((id: string) => boolean) | undefined;
  /** Reads the clock of flush, to measure the duration of replays. */
  readonly getTime?: (() => number) | undefined;
}

/** What a device stores. */
export interface MachineState {
  readonly cursor: Cursor;
  /** The reducer's state at cursor. The machine updates it in place, with each checkpoint. */
  readonly view: StoredView;
  /** Is set if the device has a subscription, for which cursor is masked. The machine updates it in place. */
  readonly held?: HeldLog | undefined;
  /** Is set if the server has lost a history of this storage. The machine updates it in place. */
  readonly recovery?: Recovery | undefined;
  /** In commit order. A resolution is set if it is known but waits for that of an earlier event. */
  readonly pending: readonly {
    readonly record: LogRecord;
    readonly metadata?: Metadata;
    readonly resolution?: Resolution | undefined;
  }[];
}

/** A change to MachineState that must be stored atomically. Losing the latest checkpoints is safe. */
export interface Checkpoint {
  readonly cursor: Cursor;
  readonly viewChanges: ViewChanges;
  /** Final and in commit order. Their events are no longer pending. */
  readonly outcomes: Resolution[];
  /** Each appears again in the outcomes of a later checkpoint. */
  readonly deferredOutcomes: Resolution[];
}

export interface Effects {
  /** Go to the node in order. They need not wait for the checkpoint. */
  readonly messages: OutgoingMessage[];
  /** The newly confirmed events. */
  readonly confirmed: RecordBatch[];
  /** The newly confirmed events of this client. */
  readonly ownEvents: OwnEvent[];
  /** Is undefined if the stored state is unchanged. */
  checkpoint?: Checkpoint | undefined;
  /** Means that the caller must close the connection and reconnect. */
  error?: LinealError | undefined;
}

/** The state that ends with a connection. */
interface ConnectionState {
  isWelcomed: boolean;
  isCurrent: boolean;
  readonly queue: TentativeQueue;
  readonly chain: Chain;
  readonly lookup: TopicLookup;
  /** Is set if the connection is a backfill. It is null if the switch has changed since the Hello. */
  backfill?: TopicSwitch | null | undefined;
  /** Stops the node's blocks; see pauseCatchUp. */
  isPaused?: boolean;
  /** Where the unresolved events were last retried. */
  retriedSeq?: number;
  /** When the device began to wait for announced data. */
  waitStartTime: number | undefined;
  /** Set while it waits for the base of a pending event. */
  baseWait?: { checkTime: number; missCount: number } | undefined;
  /** The events that may begin an atomic commit, until a later message completes them. */
  incompleteGroup?: RecordBatch | undefined;
}

/** Synchronizes one store on one device. */
export class Machine {
  cursor: Cursor;
  /** The position after the last confirmed event that has stopped the cursor. */
  failedCursor: Cursor | undefined;
  /** The highest confirmed sequence number that a node has reported. */
  headSeq: number;
  /** Why the last push was delayed, until an event is resolved. */
  pushError: LinealError | undefined;
  /** Counts the confirmed outcomes that have a reason. */
  staleDecisionCount = 0;
  /** When flush must be called without further input. */
  deadline = Infinity;
  /** Can delay the push of record, and so of all later ones, until another flush. */
  canPush: (record: LogRecord) => boolean = () => true;
  /** A change of it causes a checkpoint. */
  recovery: Recovery | undefined;
  held: HeldLog | undefined;
  /** Is undefined while the app requests the whole store. */
  topics: TopicPlanner | undefined;
  hasBeenLive = false;

  readonly #config: MachineConfig;
  #checkpointCursor: Cursor;
  /** Holds the writes since the last checkpoint. */
  #confirmed!: Layer;
  readonly #pending: PendingList;
  #local!: LocalView;
  #scratch!: ScratchView;
  #connection!: ConnectionState;
  #effects: Effects = { messages: [], confirmed: [], ownEvents: [] };
  #hasHadTopics = false;
  #recoveryRevision: number | undefined;
  #retryTime = -Infinity;
  #minRetryTime = -Infinity;

  constructor(config: MachineConfig, state: MachineState) {
    this.#config = config;
    this.cursor = this.#checkpointCursor = state.cursor;
    [this.headSeq, this.held] = [state.cursor.seq, state.held];
    const { recovery } = state;
    [this.recovery, this.#recoveryRevision] = [recovery, recovery?.revision];
    this.#pending = new PendingList(config.clientId, config.formerClientId, config.isCopyable, recovery?.state.count);
    // The stored pending events may depend on these.
    for (const { record, groupId, reason } of recovery?.events.values() ?? [])
      if (!reason) this.#pending.add(record, { groupId }, undefined, true);
    for (const { record, metadata = {}, resolution } of state.pending) this.#pending.add(record, metadata, resolution);
    this.replaceView(state.view);
  }

  /** Makes view the state at the cursor. The machine must be disconnected and flushed. */
  replaceView(view: StoredView): void {
    this.#confirmed = new Layer(view);
    this.#local = new LocalView(this.#config, this.#confirmed, this.#pending, this.held?.subscription);
    this.#scratch = new ScratchView(this.#confirmed);
    this.#connection = this.#createConnectionState();
  }

  /** Is like replaceView for another subscription. cursor is the same position, masked for that. */
  switchSubscription(cursor: Cursor, view: StoredView, held: HeldLog | undefined): void {
    [this.cursor, this.held, this.failedCursor] = [cursor, held, undefined];
    this.topics?.updateTarget(this);
    const { chain } = this.#connection;
    this.replaceView(view);
    this.#connection = this.#createConnectionState(chain);
  }

  /** Takes a request that is already durable. Undefined is the whole store. */
  requestSubscription(requested: Subscription | undefined): void {
    this.#hasHadTopics ||= !!(requested ?? this.held);
    this.topics = requested && new TopicPlanner(this.#config.storeId, requested, this.#pending);
    this.topics?.updateTarget(this);
  }

  /** Reports whether the connection must end, for a backfill or a switch. */
  #isConnectionOutdated(): boolean {
    const [{ topics, held }, { backfill }] = [this, this.#connection];
    if (backfill !== undefined) return backfill !== topics?.change || !backfill.needsBackfill;
    return topics?.target?.topicKey !== held?.subscription.topicKey;
  }

  /** The cursor of a stream that has passed all confirmed events of the view. */
  get streamCursor(): Cursor {
    const { held, cursor } = this;
    return held ? { ...held.getLocalCursor(cursor.seq), seq: cursor.seq } : cursor;
  }

  /** Leaves the link to a snapshot until the connection ends: without Progress, the node's blocks stop. Pushes continue. */
  pauseCatchUp(): void {
    this.#connection.isPaused = true;
  }

  /** Is like replaceView for the view at a later cursor. records are the logged versions of the own events in it, in order. */
  installSnapshot(cursor: Cursor, view: StoredView, records: readonly LogRecord[]): void {
    for (const record of records) this.#confirmListedEvent(record);
    this.cursor = cursor;
    this.#raiseHead(cursor.seq);
    this.replaceView(view);
  }

  /** Reports whether record is a pending event of an atomic group, other than its last. */
  hasSuccessor(record: LogRecord): boolean {
    return this.#pending.hasSuccessor(record);
  }

  #createConnectionState(previousChain?: Chain): ConnectionState {
    const queue = new TentativeQueue();
    const context: ChainContext = {
      app: this.#config,
      pending: this.#pending,
      scratch: this.#scratch,
      queue,
      getTime: this.#config.getTime,
      send: (message) => this.#send(message),
      reportError: (error) => {
        // A new error would announce a change of the status at every flush.
        if (this.pushError?.message !== error.message) this.pushError = error;
      },
      canPush: (record) => record.isTombstone || this.canPush(record),
      // An earlier unresolved event may apply now, and would then have to precede this one.
      hasReachedBase: (pending) =>
        this.#hasReachedBase(pending) && !(pending.isFromLostHistory && this.#requestRetry()),
      markUnresolved: (pending, reason) =>
        this.#resolve(pending, { kind: "unresolved", record: pending.original, isReplaced: false, reason }, 0),
      failConnection: (error) => {
        this.#effects.error = error;
      },
    };
    const chain = new Chain(context, previousChain);
    return { isWelcomed: false, isCurrent: false, queue, chain, lookup: new TopicLookup(), waitStartTime: undefined };
  }

  /** Is false while each confirmed event must be seen, so that a snapshot must not replace any. */
  get canSkipEvents(): boolean {
    return (
      !this.held &&
      !this.topics &&
      (!this.recovery || !!this.recovery.state.hasReachedHead) &&
      !this.#pending.events.some(({ isCopyable }) => isCopyable)
    );
  }

  /** Is set until the node has answered it. */
  get topicsRequest(): TopicsRequest | undefined {
    return this.#connection.lookup.wait?.request;
  }

  /** Is set while the server defers this device's events. */
  get deferralError(): LinealError | undefined {
    return this.#connection.chain.deferralError;
  }

  get pendingCount(): number {
    return this.#pending.events.length;
  }

  /** Whether a node accepted the current connection. */
  get isWelcomed(): boolean {
    return this.#connection.isWelcomed;
  }

  /** Whether catch-up has ended and the node is in contact with a majority of the replicas. */
  get isLive(): boolean {
    return this.#connection.queue.isInStep && this.#connection.isCurrent;
  }

  /** Adds a valid event that is already durable to the pending events. */
  commit(record: LogRecord, metadata: Metadata = {}): void {
    this.#pending.add(record, metadata);
  }

  /** Returns the first message for another connection. The current one is unaffected. With stopCursor, it is no backfill. */
  createHello(token: string, stopCursor?: Cursor): Hello {
    const { storeId, clientId } = this.#config;
    const backfill = !stopCursor && this.topics?.change?.needsBackfill ? this.topics.change : undefined;
    const cursor = stopCursor ?? backfill?.position ?? this.cursor;
    return {
      storeId,
      clientId,
      cursorSeq: BigInt(cursor.seq),
      cursorHash: getHash(cursor),
      token,
      acceptsRedirect: false,
      report: undefined,
      acceptsRepeatedRedirect: false,
      acceptsPartialBlocks: true,
      signedHead: new Uint8Array(),
      structureVersion: STRUCTURE_VERSION,
      order: undefined,
      urlHashes: [],
      acceptsOnlyListedUrls: false,
      acceptsOptionalMove: false,
      contactIntervalMs: 0,
      subscription: (backfill?.added ?? this.held?.subscription)?.fields,
      backfillEndSeq: BigInt(backfill?.cursor.seq ?? 0),
      heldHash: this.held && !backfill ? getHash(this.streamCursor) : 0n,
    };
  }

  /**
   * Replaces the connection with the one that has sent hello. If the previous one has delivered events since
   * createHello, the new one repeats them. It pushes nothing until it has reached the cursor, which proves
   * that its node has the same history.
   */
  attach(hello: Hello): void {
    this.disconnect();
    const [{ queue }, start] = [this.#connection, createCursor(hello.cursorSeq, hello.cursorHash)];
    queue.isOverlapping = start.seq !== this.cursor.seq;
    const change = this.topics?.change;
    if (hello.backfillEndSeq > 0n)
      this.#connection.backfill = change && areCursorsEqual(change.position, start) ? change : null;
    queue.excerpts = hello.subscription && new ExcerptReader(new Subscription(hello.subscription), start);
  }

  /** Forgets the connection. Pending events stay pending. */
  disconnect(): void {
    this.#connection.chain.end();
    this.#scratch.reset();
    this.#connection = this.#createConnectionState(this.#connection.chain);
    this.#effects.messages.length = 0;
    this.deadline = Infinity;
  }

  #send(message: OutgoingMessage): void {
    this.#effects.messages.push(message);
  }

  /** Handles one message. If it throws, the caller must close the connection; the state so far stays valid. */
  receive(now: number, message: ServerMessage): void {
    const [connection, { body }] = [this.#connection, message];
    if (connection.lookup.deferMessage(message)) return;
    const { excerpts } = connection.queue;
    if (body?.$case === (excerpts ? "frame" : "excerpt") || (excerpts && body?.$case === "block"))
      throw new LinealError("corrupt", `a ${body.$case} does not match the connection's subscription`);
    switch (body?.$case) {
      case "welcome":
        if (excerpts && !body.value.hasSubscription)
          throw new ServerError({ code: "upgrade_required", message: "the node does not support topics" });
        connection.isWelcomed = connection.isCurrent = true;
        this.headSeq = Math.max(this.cursor.seq, Number(body.value.headSeq));
        break;
      case "block":
        this.#receiveBlock(body.value);
        break;
      case "frame":
        connection.waitStartTime = undefined;
        if (connection.incompleteGroup) this.#applyConfirmed(connection.incompleteGroup);
        connection.incompleteGroup = undefined;
        if (!connection.lookup.deferMessage(message))
          this.#applyConfirmed(connection.queue.applyFrame(body.value, this.cursor));
        break;
      case "topicLists": {
        const wait = connection.lookup.addLists(body.value, this.cursor.seq);
        if (!wait) break;
        const { batch, messages } = wait;
        connection.waitStartTime = undefined;
        this.#applyConfirmed(batch);
        // Each flush may find the device waiting, as while another storage with its client ID commits.
        if (messages.some(({ body }) => body?.$case === "frame")) this.#advanceConnection(now);
        for (const deferred of messages) this.receive(now, deferred);
        break;
      }
      case "excerpt":
        this.#receiveExcerpt(body.value);
        break;
      case "offer":
        connection.chain.receiveOffer(body.value);
        break;
      case "acknowledgement":
        if (connection.chain.receiveAcknowledgement(body.value)) this.pushError = undefined;
        break;
      case "deferral":
        connection.chain.receiveDeferral(body.value);
        break;
      case "restart":
        this.#resolveDuplicates(body.value);
        connection.chain.receiveRestart(now, body.value);
        break;
      case "dropped":
        this.#resolveDrops(body.value);
        break;
      case "heartbeat":
        this.#raiseHead(body.value.headSeq);
        connection.isCurrent = body.value.isCurrent;
        if (body.value.pingId !== 0n) this.#send({ $case: "pong", value: { pingId: body.value.pingId } });
        break;
      case "error":
        throw new ServerError(body.value);
    }
  }

  #raiseHead(seq: number | bigint): void {
    this.headSeq = Math.max(this.headSeq, Number(seq));
  }

  #receiveBlock(block: Block): void {
    const connection = this.#connection;
    connection.queue.invalidate();
    connection.waitStartTime = undefined;
    const held = connection.incompleteGroup ?? { end: this.cursor, records: [] };
    // The next block may continue this one's stream, so even a redundant one is decompressed.
    const bytes = connection.queue.decompressor.decompressData(block);
    if (block.endSeq > held.end.seq) {
      const { end, records } = decodeBlock(block, held.end, bytes);
      connection.queue.isOverlapping = false;
      const batch = { start: this.cursor, end, records: [...held.records, ...records] };
      const [complete, incomplete] = splitIncompleteGroup(batch, this.#pending, block.isPartial);
      connection.incompleteGroup = undefined;
      this.#raiseHead(end.seq);
      this.#applyConfirmed(complete);
      connection.incompleteGroup = incomplete;
    }
    if (!connection.isPaused) this.#send({ $case: "progress", value: { seq: block.endSeq } });
  }

  #receiveExcerpt(frame: Frame): void {
    const [{ queue, backfill }, { cursor }, held] = [this.#connection, this, this.held as HeldLog];
    const reader = queue.excerpts as ExcerptReader;
    this.#connection.waitStartTime = undefined;
    const batch = reader.readExcerpt(frame);
    this.#raiseHead(reader.position.seq);
    if (backfill !== undefined) {
      if (batch) backfill?.addBatch(batch);
    } else if (batch) {
      const { start, end, records } = batch;
      const repeated = queue.isOverlapping ? records.filter(({ seq }) => seq <= cursor.seq) : [];
      if (queue.isOverlapping) {
        // An excerpt that passes the cursor has no hash there, so the events themselves show another history.
        const expected = held.listRecords(start.seq, Math.min(end.seq, cursor.seq));
        const isEqual = (record: LogRecord, index: number) =>
          record.seq === expected[index]?.seq && areRecordsEqual(record, expected[index]);
        if (repeated.length !== expected.length || !repeated.every(isEqual))
          throw new LinealError(
            "history_mismatch",
            `the events after seq ${start.seq} differ from those of the device`,
          );
        if (end.seq === cursor.seq) checkCursor("the cursor", cursor, end, "history_mismatch");
        queue.isOverlapping = end.seq < cursor.seq;
      }
      if (end.seq > cursor.seq) this.#applyConfirmed({ start: cursor, end, records: records.slice(repeated.length) });
    }
    if (!reader.isLive) this.#send({ $case: "progress", value: { seq: BigInt(reader.position.seq) } });
  }

  /** Applies a verified batch that starts at the cursor. */
  #applyConfirmed(batch: RecordBatch): void {
    this.#raiseHead(batch.end.seq);
    const missing = batch.records.find((record) => !this.#findTopics(record));
    if (missing) {
      const { queue, lookup } = this.#connection;
      // Another storage may keep committing, and a wait for each of its events would outdate every replay.
      const isContinuous = queue.isInStep && !this.#pending.findPending(missing.id, missing.clientId);
      this.#send({ $case: "topicsRequest", value: lookup.startWait(missing, batch, isContinuous) });
      return;
    }
    if (SHOULD_GROUP_PAYLOADS && this.#config.reduce) decodePayloads(batch.records);
    const firstWrite = this.#confirmed.nextWrite;
    // A failure also undoes the earlier events of an atomic group of this device.
    let [completeSeq, completeWrite] = [batch.start.seq, firstWrite];
    for (const record of batch.records) {
      const own = this.#pending.findPending(record.id, record.clientId);
      if (
        own &&
        checkDecision(this.#config, this.#confirmed, own, this.#restoreTopics(record), this.held?.subscription)
      ) {
        this.#confirmed.rollBack(firstWrite);
        this.#applyConfirmed(batch);
        return;
      }
      try {
        reduceForeign(this.#config, this.#confirmed, record);
      } catch (error) {
        this.#confirmed.rollBack(completeWrite);
        this.#connection.queue.invalidate();
        if (!this.held) {
          this.#advanceCursor(sliceBatch(batch, batch.start, completeSeq), firstWrite);
          this.failedCursor = sliceBatch(batch, batch.start, record.seq).end;
        }
        throw new ReducerError(record.seq, error);
      }
      // No cursor exists inside an excerpt.
      if (own?.hasSuccessor || this.held) continue;
      completeSeq = record.seq;
      completeWrite = this.#confirmed.nextWrite;
    }
    this.#advanceCursor(batch, firstWrite);
  }

  /** Reports whether record is a pending or an unresolved event, which it then ends. record must have its topics. */
  #confirmListedEvent(record: LogRecord): boolean {
    const { id, clientId } = record;
    const own = this.#pending.findPending(id, clientId);
    if (own) this.#resolveConfirmed(own, record);
    const entry = this.recovery?.events.get(id);
    if (!entry || !(this.#pending.isOwnClient(clientId) || this.#pending.isCopyable(id))) return own !== undefined;
    this.recovery?.setEvent(id, undefined);
    this.#effects.ownEvents.push(createOwnEvent(record, entry.groupId));
    return true;
  }

  /** Follows the confirmed view, which has just applied batch with the writes from number firstWrite on. */
  #advanceCursor(batch: RecordBatch, firstWrite: number): void {
    this.cursor = batch.end;
    if (batch.records.length === 0) return;
    this.held?.addRecords(batch.records);
    for (const logged of batch.records) {
      this.#scratch.confirm(logged);
      const record = this.#restoreTopics(logged);
      const isListed = this.#confirmListedEvent(record);
      if (!this.#pending.isOwnClient(record.clientId)) continue;
      if (!isListed) this.#effects.ownEvents.push({ ...createOwnEvent(record), isFromOtherStorage: true });
      this.recovery?.countOwnEvent(record.seq, isListed);
    }
    this.#effects.confirmed.push(batch);
    this.#local.invalidateWrites(firstWrite);
  }

  #resolveDuplicates(restart: Restart): void {
    this.#raiseHead(restart.minSeq);
    for (const { eventId, seq } of restart.duplicates) {
      // A later event arrives with the log. An earlier one was delivered before it
      // was pending, as when the app starts from a cursor; the view already has it.
      const own = this.#pending.findPending(eventId);
      if (own && seq <= this.cursor.seq) this.#resolveConfirmed(own, own.original.withSeq(Number(seq)));
    }
  }

  #resolveDrops(dropped: Dropped): void {
    this.#raiseHead(dropped.seq);
    const refusal = dropped.refusal ? ({ kind: "refused", reason: dropped.refusal } as const) : undefined;
    const general = dropped.isFailure
      ? ({ kind: "refused", reason: "an earlier replay failed on the event" } as const)
      : ({ kind: "dropped", reason: "an earlier replay dropped the event" } as const);
    for (const id of dropped.eventIds) {
      const own = this.#pending.findPending(id);
      if (!own) continue;
      // The kind comes from the server, and the reason from the device's replays.
      const sent = own.sentDrops?.findLast(({ kind }) => kind === general.kind);
      const { kind, reason } = refusal ?? sent ?? general;
      this.#resolve(own, { kind, reason, record: own.original, isReplaced: false }, Number(dropped.seq));
      // A tombstone of an earlier process may be due to a revocation, which the server does not record.
      const isKept = refusal ? this.held : sent ? sent.isRevoked : dropped.isFailure && this.#hasHadTopics;
      if (!isKept || own.isRecovered) continue;
      // The author has lost a right, and the app may want to hand the event to someone else.
      this.recovery ??= new Recovery({ count: 0, discarded: EMPTY_RANGE, hasReachedHead: true });
      this.recovery.setEvent(id, { record: own.original, groupId: own.metadata.groupId, reason, isRefused: true });
    }
  }

  /** Returns the topics that the device keeps of a confirmed event, or undefined if only a node knows them. */
  #findTopics({ seq, id, clientId, conflictKeys, bytes, topics }: LogRecord): readonly string[] | undefined {
    if (this.held || !conflictKeys) return topics;
    const list = this.#pending;
    const own = list.findPending(id, clientId);
    if (!own && !list.isOwnClient(clientId) && !(this.recovery?.events.has(id) && list.isCopyable(id))) return topics;
    const sent = this.hasBeenLive && !own?.hasOtherTopics && own?.lastSent;
    return sent && areBytesEqual(sent.bytes, bytes) ? sent.topics : this.#connection.lookup.findTopics(clientId, seq);
  }

  /** Adds the topics of an own event, which a device without a subscription does not receive. */
  #restoreTopics(logged: LogRecord): LogRecord {
    const topics = this.#findTopics(logged);
    return topics?.length && !this.held ? logged.withSeq(logged.seq, topics) : logged;
  }

  /** Accepts any version in the log as the event's outcome. record must have its topics. */
  #resolveConfirmed(pending: PendingEvent, record: LogRecord): void {
    const { sent, original } = pending;
    // The server sees no duplicate, so the next replay of this chain would commit the event again.
    if (record.clientId !== this.#config.clientId && sent) this.#connection.chain.end();
    this.#effects.ownEvents.push(createOwnEvent(record, pending.metadata.groupId));
    const isReplaced = !areRecordsEqual(record.withClientId(this.#config.clientId), original);
    if (pending.staleReason) this.staleDecisionCount++;
    this.#resolve(pending, { kind: "confirmed", record, isReplaced, reason: pending.staleReason ?? "" }, record.seq);
  }

  #resolve(pending: PendingEvent, resolution: Resolution, seq: number): void {
    this.#pending.resolve(pending, resolution, seq);
    this.recovery?.recordResolution(pending, resolution);
    this.#connection.chain.recordResolution(pending);
    this.#local.invalidateEvent(pending);
    this.pushError = undefined;
  }

  /** Does the work that the inputs since the last call require, once for all of them. */
  flush(now: number): Effects {
    const effects = this.#effects;
    this.#advanceConnection(now);
    effects.checkpoint = this.#takeCheckpoint();
    this.#effects = { messages: [], confirmed: [], ownEvents: [] };
    return effects;
  }

  /** Pushes, answers the offer and checks the timeouts. */
  #advanceConnection(now: number): void {
    if (!this.hasBeenLive && this.isLive && !this.topicsRequest) {
      // The first catch-up has shown what earlier processes have committed.
      this.hasBeenLive = true;
      for (const pending of this.#pending.events) pending.hasOtherTopics = pending.wasSent;
    }
    const effects = this.#effects;
    this.deadline = Infinity;
    this.topics?.updateTarget(this);
    if (this.#connection.isWelcomed && this.#isConnectionOutdated()) {
      // A push would refuse the events whose keys the target adds.
      effects.error = new LinealError("subscription_changed", "the subscription has changed");
    } else if (this.#connection.isWelcomed) {
      const { chain, queue } = this.#connection;
      const isWaiting = queue.isOverlapping || this.topicsRequest;
      if (!isWaiting) this.#retryUnresolved(now);
      const chainDeadline = isWaiting ? Infinity : chain.advance(now, this.cursor.seq);
      this.deadline = Math.min(this.deadline, chainDeadline);
      if (this.#connection.retriedSeq === this.cursor.seq && this.topics?.releaseUnresolvedKeys(this))
        this.deadline = now;
      effects.error ??= this.#checkDelivery(now) ?? this.#checkBase(now);
    }
  }

  #takeCheckpoint(): Checkpoint | undefined {
    // A restore may have removed the events that preceded an earlier connection's drop.
    const isAtHead = this.isLive && this.headSeq <= this.cursor.seq;
    const { outcomes, deferredOutcomes } = this.#pending.takeOutcomes(isAtHead ? Infinity : this.cursor.seq);
    const { recovery } = this;
    if (this.hasBeenLive && !recovery?.state.hasReachedHead) recovery?.updateState({ hasReachedHead: true });
    const hasChanged = recovery?.revision !== this.#recoveryRevision || outcomes.length + deferredOutcomes.length > 0;
    this.#recoveryRevision = recovery?.revision;
    if (!hasChanged && areCursorsEqual(this.cursor, this.#checkpointCursor)) return undefined;
    this.#checkpointCursor = this.cursor;
    return { cursor: this.cursor, viewChanges: this.#confirmed.mergeIntoStored(), outcomes, deferredOutcomes };
  }

  /** Ends a connection that announces data and does not deliver it. */
  #checkDelivery(now: number): LinealError | undefined {
    const connection = this.#connection;
    if (connection.isPaused || (this.headSeq <= this.cursor.seq && !connection.chain.hasOffer)) {
      connection.waitStartTime = undefined;
      return undefined;
    }
    const timeoutMs = connection.queue.isInStep ? LIVE_DELIVERY_TIMEOUT_MS : CATCH_UP_DELIVERY_TIMEOUT_MS;
    connection.waitStartTime ??= now;
    if (now >= connection.waitStartTime + timeoutMs) {
      return new LinealError("network", `no data for ${timeoutMs} ms at seq ${this.cursor.seq}, head ${this.headSeq}`);
    }
    this.deadline = Math.min(this.deadline, connection.waitStartTime + timeoutMs);
    return undefined;
  }

  /** The server checks a replay only within the event's scope, so it would accept a decision that an older view has caused. */
  #hasReachedBase({ metadata: { baseSeq }, isFromLostHistory }: PendingEvent): boolean {
    return baseSeq === undefined || isFromLostHistory ? this.hasBeenLive : this.cursor.seq >= baseSeq;
  }

  /** Detects a log that was restored to between the stored cursor and an event's base, which the handshake cannot notice. */
  #checkBase(now: number): LinealError | undefined {
    const connection = this.#connection;
    const next = this.#pending.events[this.#pending.findUnsentIndex()];
    if (!next || !this.isLive || this.headSeq > this.cursor.seq || this.#hasReachedBase(next)) {
      connection.baseWait = undefined;
      return undefined;
    }
    const checkTime = now + BASE_CHECK_INTERVAL_MS;
    connection.baseWait ??= { checkTime, missCount: 0 };
    if (now >= connection.baseWait.checkTime) {
      connection.baseWait = { checkTime, missCount: connection.baseWait.missCount + 1 };
    }
    if (connection.baseWait.missCount >= MAX_BASE_MISS_COUNT) {
      const message = `event "${next.original.id}" was committed at seq ${next.metadata.baseSeq}, but the log ends at seq ${this.cursor.seq}`;
      return new LinealError("history_mismatch", message);
    }
    this.deadline = Math.min(this.deadline, connection.baseWait.checkTime);
    return undefined;
  }

  /** Makes the unresolved events that apply pending again, once for each connection and position. */
  #retryUnresolved(now: number): void {
    const [{ recovery }, connection, list] = [this, this.#connection, this.#pending];
    if (!recovery || !this.isLive || connection.retriedSeq === this.cursor.seq) return;
    if (recovery.unresolvedCount > 0 && now < this.#retryTime) {
      this.deadline = this.#retryTime;
      return;
    }
    connection.retriedSeq = this.cursor.seq;
    if (recovery.unresolvedCount === 0) return;
    let replayCount = recovery.unresolvedCount;
    const returnedIds = new Set<string>();
    const groups: RecoveredEvent[][] = [];
    for (const event of recovery.listUnresolved()) {
      if (event.hasTombstone || event.isRefused || list.findPending(event.record.id)) continue;
      if (event.groupId && event.groupId === groups.at(-1)?.[0]?.groupId) groups.at(-1)?.push(event);
      else groups.push([event]);
    }
    const target = new Layer(this.#confirmed);
    let seq = this.cursor.seq + 1;
    for (const group of groups) {
      const members = group.map(({ record }) => list.createEvent(record, {}));
      if (replayGroup(this.#config, target, members, seq, this.held?.subscription)[0]?.version.drop) continue;
      seq += group.length;
      for (const { record, groupId } of group) {
        recovery.setEvent(record.id, { record, groupId, reason: "" });
        returnedIds.add(record.id);
      }
    }
    if (returnedIds.size > 0) {
      const removed = list.insertRecovered(recovery.events.values(), returnedIds);
      for (const pending of removed) this.#local.invalidateEvent(pending);
      replayCount += removed.length;
    }
    this.#minRetryTime = now + MIN_RETRY_INTERVAL_MS;
    this.#retryTime = this.#minRetryTime + Math.floor(replayCount / REPEATS_PER_MS);
  }

  /** Reports whether a retry is due. A push then waits for it, so it gets its earliest time. */
  #requestRetry(): boolean {
    if (!this.recovery?.unresolvedCount || this.#connection.retriedSeq === this.cursor.seq) return false;
    if (this.#retryTime > this.#minRetryTime) {
      this.#retryTime = this.#minRetryTime;
      this.deadline = Math.min(this.deadline, this.#retryTime);
    }
    return true;
  }

  /** Returns the Recovery for a new Machine at the start of the log. own has this one's events, and discarded counts the earlier ones. */
  createRecovery({ events: own, discarded, unread = EMPTY_RANGE }: OwnHistory): Recovery {
    const { state, events } = this.recovery ?? {};
    const recovered = own
      .map(({ bytes, groupId, topics }) => ({ record: decodeRecord(bytes, 0, topics), groupId, reason: "" }))
      .filter(({ record }) => !this.#pending.findPending(record.id));
    const remaining = [...(events?.values() ?? [])].map((event) => ({
      ...event,
      hasTombstone: false,
      wasReplayed: false,
    }));
    return new Recovery(
      {
        count: (state?.count ?? 0) + 1,
        discarded: [state?.discarded ?? EMPTY_RANGE, discarded, unread].reduce(mergeRanges),
        ...((own[0]?.seq ?? Infinity) <= unread.lastSeq && { hasGaps: true }),
      },
      [...recovered, ...remaining],
    );
  }

  /** Returns the state at the cursor. It is valid until the next input. */
  getConfirmedView(): View {
    return this.#confirmed;
  }

  /** Is replaced with the confirmed view. */
  get localView(): LocalView {
    return this.#local;
  }

  /** Returns the confirmed state plus the effects of the pending events. It is valid until the next input. */
  getView(): View {
    return this.#local.updateView();
  }

  /** Returns the pending events as replayed on the confirmed log, without those that the replay drops. */
  getPendingRecords(): LogRecord[] {
    return this.#local.listRecords();
  }
}
