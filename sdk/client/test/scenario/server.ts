import { base64Decode } from "@bufbuild/protobuf/wire";
import { advanceOverRecords } from "../../src/eventlog/batch.js";
import { concatenateBytes } from "../../src/eventlog/bytes.js";
import { type Cursor, getHash, getStartCursor } from "../../src/eventlog/cursor.js";
import type { LogRecord } from "../../src/eventlog/record.js";
import { Subscription } from "../../src/eventlog/subscription.js";
import * as encoders from "../../src/generated/lineal/v1/sync_encode_pb.js";
import { type Change, ChangeKind, type Hello, ServerMessage } from "../../src/generated/lineal/v1/sync_pb.js";
import { encodeExcerpt } from "../support/excerpts.js";
import { parseEvents } from "./app.js";

export const STORE_ID = "store";

const CHANGE_KINDS: Record<string, ChangeKind> = {
  confirm: ChangeKind.CONFIRM_RECORDS,
  promote: ChangeKind.CONFIRM_QUEUED,
  enqueue: ChangeKind.ENQUEUE,
  replace: ChangeKind.REPLACE,
  remove: ChangeKind.REMOVE,
  stage: ChangeKind.STAGE,
  admit: ChangeKind.ENQUEUE_STAGED,
  evict: ChangeKind.STAGE_QUEUED,
  unstage: ChangeKind.REMOVE_STAGED,
};

/** One line of a step. */
export class Command {
  readonly name: string;
  readonly words: string[] = [];
  readonly options = new Map<string, string>();

  constructor(line: string) {
    const [name = "", ...fields] = line.split(" ");
    this.name = name;
    for (const field of fields) {
      const [option = "", value] = name === "raw" ? [field] : field.split("=");
      this.options.set(option, value ?? "1");
      if (value === undefined) this.words.push(field);
    }
  }

  /** Returns 0 for an omitted option and 1 for a flag. */
  getNumber(name: string): number {
    return Number(this.options.get(name) ?? 0);
  }
}

const joinRecords = (records: readonly LogRecord[]) => concatenateBytes(records.map((record) => record.bytes));

/** Turns commands into messages. It decides nothing. */
export class ScriptedServer {
  readonly log: LogRecord[] = [];
  readonly #queued = new Map<number, LogRecord>();
  readonly #changes: Change[] = [];

  /** That of the device's connection. */
  #subscription: Subscription | undefined;
  #excerptSeq = 0;

  attach({ subscription, cursorSeq }: Hello): void {
    [this.#subscription, this.#excerptSeq] = [subscription && new Subscription(subscription), Number(cursorSeq)];
  }

  getCursor(seq: number): Cursor {
    return advanceOverRecords(getStartCursor(STORE_ID), this.log.slice(0, seq));
  }

  /** Returns undefined for a command that sends no message. */
  runCommand(command: Command): ServerMessage["body"] {
    const get = (name: string) => BigInt(command.getNumber(name));
    const getHashAt = (seq: bigint) => getHash(this.getCursor(Number(seq)));
    const headSeq = BigInt(this.log.length);
    const failure = { code: command.options.get("code") ?? "", message: "", retryAfterMs: command.getNumber("delay") };
    switch (command.name) {
      case "append":
        this.log.push(...parseEvents(command.words));
        return undefined;
      case "truncate":
        this.log.length = command.getNumber("seq");
        return undefined;
      case "frame": {
        const head = { headSeq, headHash: getHashAt(headSeq) ^ get("damaged") };
        const update = {
          resetTerm: get("reset"),
          changes: this.#changes.splice(0),
          revision: get("revision"),
          ...head,
        };
        return {
          $case: "frame",
          value: {
            encoding: 0,
            structuredSize: 0,
            plainSize: 0,
            data: encoders.Update.encode({ ...update, metadata: new Uint8Array(), excerpt: undefined }).finish(),
          },
        };
      }
      case "block": {
        const data = joinRecords(this.log.slice(command.getNumber("from"), command.getNumber("to")));
        const start = { startSeq: get("from"), startHash: getHashAt(get("from")) };
        const end = { endSeq: get("to"), endHash: getHashAt(get("to")) ^ get("damaged") };
        const isPartial = get("partial") !== 0n;
        return {
          $case: "block",
          value: {
            ...start,
            ...end,
            encoding: 0,
            structuredSize: 0,
            plainSize: data.length,
            data,
            metadata: new Uint8Array(),
            isPartial,
          },
        };
      }
      case "excerpt": {
        const range = [this.#excerptSeq, command.getNumber("to") || this.log.length] as const;
        const flags = {
          isCatchUp: !!get("catch_up"),
          isPartial: !!get("partial"),
          isDamaged: !!get("damaged"),
          isUnfiltered: !!get("all"),
        };
        this.#excerptSeq = range[1];
        return {
          $case: "excerpt",
          value: encodeExcerpt(STORE_ID, this.log, this.#subscription as Subscription, range, flags),
        };
      }
      case "welcome":
        return {
          $case: "welcome",
          value: {
            headSeq,
            heartbeatIntervalMs: 0,
            tokenLifetimeMs: 0n,
            acceptsReports: false,
            acceptsPing: false,
            failoverUrls: [],
            structureVersion: 0,
            hasSubscription: this.#subscription !== undefined && !get("old"),
          },
        };
      case "heartbeat":
        return {
          $case: "heartbeat",
          value: {
            headSeq,
            isCurrent: !get("stale"),
            pingId: get("ping"),
            heartbeatIntervalMs: 0,
            minMarginMs: 0,
            nodeTimeMs: 0n,
            headAgeMs: 0,
            signedHead: new Uint8Array(),
          },
        };
      case "offer": {
        const state = { firstIndex: get("first"), minSeq: get("seq"), minRevision: get("revision") };
        return { $case: "offer", value: { chain: get("chain"), term: get("term"), number: get("number"), ...state } };
      }
      case "restart": {
        const duplicates = command.words
          .map((word) => word.split(":"))
          .map(([eventId = "", seq = ""]) => ({ eventId, seq: BigInt(seq) }));
        return { $case: "restart", value: { chain: get("chain"), minSeq: get("seq"), duplicates, ...failure } };
      }
      case "defer":
        return { $case: "deferral", value: { chain: get("chain"), code: failure.code, pushSize: Number(get("size")) } };
      case "acknowledge":
        return { $case: "acknowledgement", value: { chain: get("chain"), endIndex: get("end") } };
      case "dropped": {
        const isFailure = get("failure") === 1n;
        return {
          $case: "dropped",
          value: { eventIds: command.words, seq: get("seq"), isFailure, refusal: command.options.get("refusal") ?? "" },
        };
      }
      case "error":
        return { $case: "error", value: { ...failure, redirectUrl: "", forbiddenTopics: [] } };
      case "raw":
        return ServerMessage.decode(base64Decode(command.words.join(""))).body;
      default:
        this.#addChange(command);
        return undefined;
    }
  }

  #addChange(command: Command): void {
    const kind = CHANGE_KINDS[command.name];
    if (!kind) throw new Error(`unknown command "${command.name}"`);
    const [records, ref, count] = [parseEvents(command.words), command.getNumber("ref"), command.getNumber("count")];
    this.#changes.push({
      kind,
      ref: BigInt(ref),
      count,
      replacedRef: BigInt(command.getNumber("old")),
      records: joinRecords(records),
    });
    if (kind === ChangeKind.CONFIRM_RECORDS) this.log.push(...records);
    else for (const [offset, record] of records.entries()) this.#queued.set(ref + offset, record);
    const isMove = kind === ChangeKind.ENQUEUE_STAGED || kind === ChangeKind.STAGE_QUEUED;
    for (let offset = 0; isMove && offset < count; offset++) {
      const record = this.#queued.get(command.getNumber("old") + offset);
      if (record) this.#queued.set(ref + offset, record);
    }
    for (let offset = 0; kind === ChangeKind.CONFIRM_QUEUED && offset < count; offset++) {
      const record = this.#queued.get(ref + offset);
      if (record && !record.isTombstone) this.log.push(record);
    }
  }
}
