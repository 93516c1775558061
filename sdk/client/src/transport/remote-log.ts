// The reads of the HTTP API (docs/http.md). Payloads are cut from the source text
// of a response, because JSON.parse would not preserve them.
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { throwIfAborted, yieldToEventLoop } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { decodeBlock, type RecordBatch, sliceBatch } from "../eventlog/batch.js";
import { concatenateBytes } from "../eventlog/bytes.js";
import { type Cursor, createCursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { splitElements, splitMembers } from "../eventlog/json.js";
import { createRecord, type LogRecord } from "../eventlog/record.js";
import type { Subscription } from "../eventlog/subscription.js";
import { MAX_PUSH_EVENT_COUNT } from "../eventlog/validate.js";
import { MAX_PLAIN_SIZE } from "../eventlog/zstd.js";
import type { RemoteFilter } from "../eventstream/advance.js";
import type { Drop } from "../eventstream/drops.js";
import { Block } from "../generated/lineal/v1/sync_pb.js";
import type { Filter, LogEvent, Page } from "../types.js";
import { checkPage, checkStep } from "./continuity.js";
import { HttpClient, type Parameters } from "./http.js";

/** A message of an event stream. One without an event is a signal. */
export interface RemoteMessage<Event = LogEvent> {
  readonly kind: string;
  readonly cursor: Cursor;
  readonly event?: Event | undefined;
}

/** A store's confirmed log on the server. */
export class RemoteLog extends HttpClient {
  /** Returns a position that includes every event acknowledged before the call. */
  async readHead(signal: AbortSignal | undefined, subscription?: Subscription): Promise<Cursor> {
    return (await this.requestJson("head", encodeSubscription(subscription), signal)).cursor;
  }

  /** Throws `history_mismatch` unless the log passes through cursor. It reads no events. */
  async verifyCursor(cursor: Cursor, signal: AbortSignal | undefined): Promise<void> {
    await this.readBatches(cursor, cursor.seq, signal).next();
  }

  /** Returns those of ids that have a tombstone. An undefined clientId stands for every client. */
  async findDrops(clientId: string | undefined, ids: readonly string[], signal: AbortSignal): Promise<Drop[]> {
    const drops: Drop[] = [];
    const parseDrops = (text: string): Drop[] =>
      JSON.parse(text).drops.map(({ id, refused }: { id: string; refused: boolean }) => ({
        id,
        kind: refused ? "refused" : "dropped",
        reason: "",
      }));
    for (let index = 0; index < ids.length; index += MAX_PUSH_EVENT_COUNT) {
      const body = JSON.stringify({ client_id: clientId, ids: ids.slice(index, index + MAX_PUSH_EVENT_COUNT) });
      drops.push(...(await this.requestValue({ resource: "drops", method: "POST", body, signal }, parseDrops)));
    }
    return drops;
  }

  async readPage(
    cursor: Cursor,
    isBackward: boolean,
    limit: number,
    filter: Filter | undefined,
    signal: AbortSignal | undefined,
  ): Promise<Page> {
    const parameters: Parameters = [
      ...encodeStart(cursor, filter),
      ["direction", isBackward ? "backward" : "forward"],
      ["limit", limit],
      ["event_cursors", "true"],
    ];
    return this.requestValue({ resource: "events", parameters, signal }, (text) => {
      const endSeq = parseCursor(JSON.parse(text).cursor).seq;
      const members = splitMembers(text);
      const messages = splitElements(members.get("events") ?? "")
        .map(splitMembers)
        .map((event) => ({
          kind: "confirmed" as const,
          event: decodeJsonRecord(event).event,
          cursor: parseMember(event, "cursor"),
        }));
      checkPage(
        cursor.seq,
        messages.map(({ event }) => event.seq),
        endSeq,
        isBackward,
        filter,
      );
      return { messages, cursor: parseMember(members, "cursor"), isEnd: !parseMember(members, "has_more") };
    });
  }

  /**
   * Yields the verified log from start to untilSeq, by default the head. It resumes as long as it progresses.
   * If start is a seq, the first block keeps its events up to that.
   */
  async *readBatches(
    start: Cursor | number,
    untilSeq: number | undefined,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<RecordBatch, void> {
    let [cursor, seq] = typeof start === "number" ? [undefined, start] : [start, start.seq];
    do {
      const startSeq = seq;
      const position: Parameters = cursor ? encodeStart(cursor) : encodeVerifiedSeq(seq);
      const bound = untilSeq === undefined ? (["until", "head"] as const) : (["until_seq", untilSeq] as const);
      const { headers, body } = await this.request("blocks", [...position, bound], signal);
      untilSeq ??= Number(headers.get("Lineal-Head-Seq"));
      try {
        for await (const message of splitDelimited(body)) {
          // Buffered chunks would otherwise be decoded in one task.
          await yieldToEventLoop();
          const decoded = decodeResponse(() => {
            const block = Block.decode(message);
            return decodeBlock(block, cursor ?? createCursor(block.startSeq, block.startHash));
          });
          const batch = sliceBatch(decoded, decoded.start, untilSeq);
          [cursor, seq] = [batch.end, batch.end.seq];
          yield batch;
        }
        if (seq < untilSeq) throw new LinealError("network", `blocks ended at seq ${seq}, expected ${untilSeq}`);
      } catch (error) {
        throwIfAborted(signal);
        this.switchUrl();
        if (seq === startSeq || this.isPermanent(error)) throw error;
      }
    } while (seq < untilSeq);
  }

  /** Yields the messages of one event stream. It throws if that is stale, has a gap or ends before untilSeq, which may be Infinity. */
  async *readMessages(
    cursor: Cursor,
    untilSeq: number,
    filter: Filter | undefined,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<RemoteMessage, void> {
    const parseEvent = (json: string) => decodeJsonRecord(splitMembers(json)).event;
    for await (const messages of this.readMessageGroups(cursor, untilSeq, filter, parseEvent, signal)) yield* messages;
  }

  /** Is like readMessages, but yields the messages that arrived together, with their events from parseEvent. */
  async *readMessageGroups<Event>(
    cursor: Cursor,
    untilSeq: number,
    filter: Filter | undefined,
    parseEvent: (json: string) => Event,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<RemoteMessage<Event>[], void> {
    const parameters: Parameters = [
      ...encodeStart(cursor, filter),
      untilSeq === Infinity ? ["until", "never"] : ["until_seq", untilSeq],
      ["signals", "true"],
    ];
    const { body } = await this.request("stream", parameters, signal);
    try {
      for await (const texts of splitServerSentEvents(body)) {
        const messages = decodeResponse(() => texts.flatMap((text) => decodeMessage(text, parseEvent) ?? []));
        const staleIndex = messages.findIndex(({ kind }) => kind === "stale");
        for (const message of messages) {
          checkStep(cursor.seq, message.cursor.seq, message.kind === "message" ? 1 : 0, filter);
          cursor = message.cursor;
        }
        yield staleIndex < 0 ? messages : messages.slice(0, staleIndex);
        // Another node may still reach a majority.
        if (staleIndex >= 0)
          throw new LinealError("network", "the node has no contact with a majority of the replicas");
      }
      if (cursor.seq < untilSeq) throw new LinealError("network", `the event stream ended at seq ${cursor.seq}`);
    } catch (error) {
      this.switchUrl();
      throw error;
    }
  }
}

/** Starts a read after seq, which the caller has derived from a cursor that it verifies. */
export function encodeVerifiedSeq(seq: number): Parameters {
  return [
    ["after_seq", seq],
    ["trust_seq", "true"],
  ];
}

function encodeSubscription(subscription: Subscription | undefined): Parameters {
  return (subscription?.topics ?? []).map((topic) =>
    typeof topic === "string" ? ["topic", topic] : ["topic_prefix", topic.prefix],
  );
}

export function encodeStart(
  cursor: Cursor,
  { types = [], clientIds = [], conflictKeys = [], subscription }: RemoteFilter = {},
): Parameters {
  return [
    ["cursor", formatCursor(cursor)],
    ...encodeSubscription(subscription),
    ...types.map((type) => ["type", type] as const),
    ...clientIds.map((clientId) => ["client_id", clientId] as const),
    ...conflictKeys.map((key) => ["conflict_key", key] as const),
  ];
}

function decodeResponse<Result>(decode: () => Result): Result {
  try {
    return decode();
  } catch (error) {
    throw wrapError("corrupt", "decode a response", error);
  }
}

function parseMember(members: Map<string, string>, name: string) {
  return JSON.parse(members.get(name) ?? "null");
}

export function decodeJsonRecord(members: Map<string, string>): LogRecord {
  const parse = (name: string) => parseMember(members, name);
  const identity = { clientId: parse("client_id"), id: parse("id"), type: parse("type") };
  const dataJson = parse("data_text") ?? members.get("data");
  return createRecord(
    { ...identity, conflictKeys: parse("conflict_keys"), topics: parse("topics"), dataJson },
    parse("seq"),
  );
}

/** Returns undefined for a comment or a message without a position. */
function decodeMessage<Event>(text: string, parseEvent: (json: string) => Event): RemoteMessage<Event> | undefined {
  let [id, kind, data] = ["", "message", ""];
  for (const line of text.split("\n")) {
    if (line.startsWith("data: ")) data += (data && "\n") + line.slice("data: ".length);
    else if (line.startsWith("id: ")) id = line.slice("id: ".length);
    else if (line.startsWith("event: ")) kind = line.slice("event: ".length);
  }
  if (!id || !data) return undefined;
  return { kind, cursor: parseCursor(id), event: kind === "message" ? parseEvent(data) : undefined };
}

/** Yields the messages that each chunk completes. The lines of a node's event stream end in LF. */
async function* splitServerSentEvents(body: AsyncIterable<Uint8Array>): AsyncGenerator<string[]> {
  const decoder = new TextDecoder();
  let rest = "";
  for await (const chunk of body) {
    const parts = (rest + decoder.decode(chunk, { stream: true })).split("\n\n");
    rest = parts.pop() as string;
    if (rest.length > MAX_PLAIN_SIZE)
      throw new LinealError("corrupt", `a stream message has over ${MAX_PLAIN_SIZE} characters`);
    yield parts;
  }
}

/** Yields the complete messages of a body in which each is preceded by its size as a varint. */
async function* splitDelimited(body: AsyncIterable<Uint8Array>): AsyncGenerator<Uint8Array> {
  let chunks: Uint8Array[] = [];
  let missingSize = 1;
  for await (const chunk of body) {
    chunks.push(chunk);
    missingSize -= chunk.length;
    if (missingSize > 0) continue;
    let rest = concatenateBytes(chunks);
    // A varint ends with a byte below 0x80.
    while (missingSize <= 0 && rest.some((byte) => byte < 0x80)) {
      const reader = new BinaryReader(rest);
      const size = decodeResponse(() => reader.uint32());
      if (size > MAX_PLAIN_SIZE) throw new LinealError("corrupt", `block has ${size} bytes, maximum ${MAX_PLAIN_SIZE}`);
      missingSize = reader.pos + size - rest.length;
      if (missingSize > 0) break;
      yield rest.subarray(reader.pos, reader.pos + size);
      rest = rest.subarray(reader.pos + size);
    }
    chunks = [rest];
  }
}
