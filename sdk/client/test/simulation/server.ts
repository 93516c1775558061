// A node with one store and no rebase queue: it ends each chain that has missed an event.
import assert from "node:assert/strict";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { advanceOverRecords } from "../../src/eventlog/batch.js";
import { concatenateBytes, encodeText } from "../../src/eventlog/bytes.js";
import { type Cursor, createCursor, formatCursor, getHash, getStartCursor } from "../../src/eventlog/cursor.js";
import { decodeRecord, type LogRecord } from "../../src/eventlog/record.js";
import { Subscription } from "../../src/eventlog/subscription.js";
import * as encoders from "../../src/generated/lineal/v1/sync_encode_pb.js";
import * as wire from "../../src/generated/lineal/v1/sync_pb.js";
import type { Server, Socket } from "../../src/index.js";
import { encodeExcerpt, listTopics } from "../support/excerpts.js";
import { Process, type Scheduler } from "./scheduler.js";

export const STORE_ID = "store";
const HEARTBEAT_INTERVAL_MS = 2000;
const PLAIN = { encoding: 0, structuredSize: 0 } as const;

type Body = NonNullable<wire.ServerMessage["body"]>;

interface Connection {
  send(...bodies: Body[]): void;
  close(): void;
  isWelcomed: boolean;
  /** seq is the end of the last excerpt. */
  filter?: { subscription: Subscription; seq: number; isBackfill: boolean };
  /** seqs are those of its confirmed events. */
  chain: { number: bigint; hasEnded: boolean; seqs: Set<number> };
}

/** Fills in the fields that fields omits with their defaults. */
function createBody<Case extends Body["$case"]>(
  $case: Case,
  codec: { decode(bytes: Uint8Array): object },
  fields: Partial<Extract<Body, { $case: Case }>["value"]>,
): Body {
  return { $case, value: { ...codec.decode(new Uint8Array()), ...fields } } as unknown as Body;
}

export class SimulatedServer {
  readonly log: LogRecord[] = [];
  /** The head at the time of each drop. */
  readonly dropSeqs = new Map<string, number>();
  /** The log up to each cursor that has ever existed. */
  readonly logsByCursor = new Map<string, readonly LogRecord[]>([[formatCursor(getStartCursor(STORE_ID)), []]]);
  /** Counts the pushes of events whose keys their connection does not follow. */
  blindWriteCount = 0;
  readonly #cursors = [getStartCursor(STORE_ID)];
  readonly #connections = new Set<Connection>();
  readonly #process: Process;

  constructor(readonly scheduler: Scheduler) {
    this.#process = new Process(scheduler);
  }

  /** Returns the option server for tab. */
  createAccess(tab: Process): Server {
    const fetch = (url: string) =>
      new Promise<Response>((resolve) => {
        const response = this.#answerRequest(new URL(url));
        tab.scheduleTask(this.scheduler.drawLatencyMs(), () => resolve(response));
      });
    return { urls: ["http://node.invalid"], createSocket: () => this.#createSocket(tab), fetch };
  }

  appendRecords(records: readonly LogRecord[]): void {
    for (const record of records) {
      this.log.push(record.withSeq(this.log.length + 1));
      this.#cursors.push(advanceOverRecords(this.#head, [record]));
      this.logsByCursor.set(formatCursor(this.#head), this.log.slice());
    }
    const change = { kind: wire.ChangeKind.CONFIRM_RECORDS, ref: 0n, count: 0, replacedRef: 0n };
    const frame = this.#createFrame(0n, [{ ...change, records: concatenateBytes(records.map(({ bytes }) => bytes)) }]);
    for (const connection of this.#connections) {
      if (connection.filter?.isBackfill === false) this.#sendExcerpt(connection, this.log.length, false);
      else if (connection.isWelcomed && !connection.filter) connection.send(frame);
    }
  }

  #sendExcerpt({ filter, send }: Connection, endSeq: number, isCatchUp: boolean): void {
    assert(filter);
    const value = encodeExcerpt(STORE_ID, this.log, filter.subscription, [filter.seq, endSeq], { isCatchUp });
    filter.seq = endSeq;
    send({ $case: "excerpt", value });
  }

  closeConnections(): void {
    for (const connection of this.#connections) connection.close();
  }

  /** Loses the events and drops after seq. */
  restoreBackup(seq: number): void {
    [this.log.length, this.#cursors.length] = [seq, seq + 1];
    for (const [id, dropSeq] of this.dropSeqs) if (dropSeq >= seq) this.dropSeqs.delete(id);
    this.closeConnections();
  }

  get #head(): Cursor {
    return this.#cursors.at(-1) as Cursor;
  }

  #findSeq(token: string, subscription?: Subscription): number {
    return this.#cursors.findIndex(
      (cursor) => formatCursor(subscription?.rebindCursor(cursor, undefined) ?? cursor) === token,
    );
  }

  #createFrame(resetTerm: bigint, changes: wire.Change[]): Body {
    const update = {
      resetTerm,
      changes,
      revision: 0n,
      headSeq: BigInt(this.log.length),
      headHash: getHash(this.#head),
    };
    return createBody("frame", wire.Frame, {
      data: encoders.Update.encode({ ...update, metadata: new Uint8Array(), excerpt: undefined }).finish(),
    });
  }

  #createBlock(startSeq: number): wire.Block {
    const data = concatenateBytes(this.log.slice(startSeq).map(({ bytes }) => bytes));
    const start = { startSeq: BigInt(startSeq), startHash: getHash(this.#cursors[startSeq] as Cursor) };
    const end = { endSeq: BigInt(this.log.length), endHash: getHash(this.#head) };
    return { ...start, ...end, ...PLAIN, plainSize: data.length, data, metadata: new Uint8Array(), isPartial: false };
  }

  #createSocket(tab: Process): Socket {
    const [sendToTab, sendToNode] = [tab.createTaskSource(), this.#process.createTaskSource()];
    const listeners = new Map<string, (event: object) => void>();
    const emitEvent = (type: string, event = {}) =>
      this.#connections.has(connection) && sendToTab(() => listeners.get(type)?.(event));
    const connection: Connection = {
      isWelcomed: false,
      chain: { number: 0n, hasEnded: true, seqs: new Set() },
      send(...bodies) {
        const envelope = encoders.ServerEnvelope.encode({ messages: bodies.map((body) => ({ body })) }).finish();
        emitEvent("message", { data: envelope.slice().buffer });
      },
      close: () => {
        emitEvent("close");
        this.#connections.delete(connection);
      },
    };
    this.#connections.add(connection);
    emitEvent("open");
    return {
      binaryType: "",
      addEventListener: (type, listener) => listeners.set(type, listener),
      send: (data) =>
        sendToNode(() => {
          for (const { body } of wire.ClientEnvelope.decode(data).messages)
            if (this.#connections.has(connection)) this.#handleMessage(connection, body, tab);
        }),
      close: () => sendToNode(connection.close),
    };
  }

  #handleMessage(connection: Connection, body: wire.ClientMessage["body"], tab: Process): void {
    const headSeq = BigInt(this.log.length);
    if (body?.$case === "push") this.#handlePush(connection, body.value);
    if (body?.$case === "ping") connection.send();
    if (body?.$case === "headRequest") connection.send({ $case: "head", value: { seq: headSeq } });
    if (body?.$case === "clockRequest") connection.send({ $case: "clock", value: { nodeTimeMs: this.#readClock() } });
    if (body?.$case === "topicsRequest") connection.send(listTopics(this.log, body.value));
    if (body?.$case !== "hello") return;
    const subscription = body.value.subscription && new Subscription(body.value.subscription);
    const seq = this.#findSeq(formatCursor(createCursor(body.value.cursorSeq, body.value.cursorHash)), subscription);
    const backfillEndSeq = Number(body.value.backfillEndSeq);
    if (seq < 0 || backfillEndSeq > this.log.length) {
      connection.send(createBody("error", wire.Error, { code: "history_mismatch" }));
      connection.close();
      return;
    }
    connection.isWelcomed = true;
    const welcome = {
      headSeq,
      heartbeatIntervalMs: HEARTBEAT_INTERVAL_MS,
      hasSubscription: subscription !== undefined,
    };
    connection.send(createBody("welcome", wire.Welcome, welcome));
    if (subscription) {
      connection.filter = { subscription, seq, isBackfill: backfillEndSeq > 0 };
      const endSeq = backfillEndSeq || this.log.length;
      // A fault can then interrupt a backfill halfway.
      if (endSeq > seq + 1) this.#sendExcerpt(connection, (seq + endSeq) >> 1, true);
      this.#sendExcerpt(connection, endSeq, backfillEndSeq > 0);
    } else {
      if (seq < this.log.length) connection.send({ $case: "block", value: this.#createBlock(seq) });
      connection.send(this.#createFrame(1n, []));
    }
    this.#sendHeartbeats(connection, tab);
  }

  #readClock(): bigint {
    return BigInt(Math.floor(this.scheduler.time) + 1);
  }

  #sendHeartbeats(connection: Connection, tab: Process): void {
    if (tab.state === "killed") connection.close();
    if (!this.#connections.has(connection)) return;
    const head = { headSeq: BigInt(this.log.length), isCurrent: true, nodeTimeMs: this.#readClock(), headAgeMs: 1 };
    connection.send(createBody("heartbeat", wire.Heartbeat, { ...head, heartbeatIntervalMs: HEARTBEAT_INTERVAL_MS }));
    this.scheduler.scheduleTask(HEARTBEAT_INTERVAL_MS / 2, () => this.#sendHeartbeats(connection, tab));
  }

  #handlePush(connection: Connection, { chain: number, baseSeq, versions }: wire.Push): void {
    if (number > connection.chain.number) connection.chain = { number, hasEnded: false, seqs: new Set() };
    const { chain } = connection;
    if (number < chain.number || chain.hasEnded || versions.length === 0) return;
    const records = versions.map(({ record, topics }) => decodeRecord(record, 0, topics));
    const { filter } = connection;
    if (filter?.isBackfill || records.some(({ conflictKeys }) => filter?.subscription.checkScope(conflictKeys)))
      this.blindWriteCount++;
    const ids = new Set(records.map(({ id }) => id));
    const sendDrops = (eventIds: string[]) =>
      eventIds.length > 0 &&
      connection.send(
        createBody("dropped", wire.Dropped, { eventIds, seq: BigInt(this.log.length), isFailure: false }),
      );
    const duplicates = this.log.flatMap(({ id, seq }) => (ids.has(id) ? { eventId: id, seq: BigInt(seq) } : []));
    const hasDuplicates = sendDrops([...ids].filter((id) => this.dropSeqs.has(id))) !== false || duplicates.length > 0;
    if (hasDuplicates || this.log.slice(Number(baseSeq)).some(({ seq }) => !chain.seqs.has(seq))) {
      chain.hasEnded = true;
      const restart = { chain: number, minSeq: BigInt(this.log.length), duplicates };
      connection.send(
        createBody("restart", wire.Restart, { ...restart, code: hasDuplicates ? "duplicate" : "server_ahead" }),
      );
      return;
    }
    const [events, tombstones] = [false, true].map((isDrop) =>
      records.filter(({ isTombstone }) => isTombstone === isDrop),
    );
    for (const index of events?.keys() ?? []) chain.seqs.add(this.log.length + index + 1);
    if (events?.length) this.appendRecords(events);
    for (const { id } of tombstones ?? []) this.dropSeqs.set(id, this.log.length);
    sendDrops(tombstones?.map(({ id }) => id) ?? []);
  }

  #answerRequest({ pathname, searchParams }: URL): Response {
    const createResponse = (status: number, ...chunks: Uint8Array[]) => {
      const headers = new Headers({ "Lineal-Node": "1", "Lineal-Head-Seq": String(this.log.length) });
      // A real stream would deliver its chunks in tasks that the scheduler does not order.
      const body = { getReader: () => ({ read: async () => ({ value: chunks.shift() }) }) };
      return { ok: status === 200, status, headers, body } as unknown as Response;
    };
    const encodeJson = (value: unknown) => encodeText(JSON.stringify(value));
    if (pathname.endsWith("/head")) return createResponse(200, encodeJson({ cursor: formatCursor(this.#head) }));
    if (!pathname.endsWith("/blocks")) throw new Error(`the simulated node lacks ${pathname}`);
    const token = searchParams.get("cursor");
    const seq = token ? this.#findSeq(token) : Number(searchParams.get("after_seq"));
    if (seq < 0 || Math.max(seq, Number(searchParams.get("until_seq"))) > this.log.length)
      return createResponse(409, encodeJson({ error: { code: "history_mismatch", message: "" } }));
    return createResponse(
      200,
      new BinaryWriter().bytes(encoders.Block.encode(this.#createBlock(seq)).finish()).finish(),
    );
  }
}
