import type { Reader, Server } from "../api.js";
import { LinealError } from "../errors.js";
import { areCursorsEqual } from "../eventlog/cursor.js";
import { advancePosition, isFilterEmpty } from "../eventstream/advance.js";
import { createPosition, formatPosition, type Position } from "../eventstream/token.js";
import { Endpoint } from "../transport/endpoint.js";
import { RemoteLog } from "../transport/remote-log.js";
import type { Message, Page, PageOptions, StreamOptions, Untyped } from "../types.js";
import { Consumer, getPageLimit, parseStart } from "./consumer.js";

/**
 * Returns a Reader of the confirmed events on the server. It keeps no state and needs only read rights.
 * While the cluster is unreachable, a stream yields `stale` and keeps trying, and a page fails.
 */
export function createReader<Events = Untyped>(storeId: string, server: Server): Reader<Events> {
  if (server.urls.length === 0) throw new LinealError("invalid", "server.urls is empty");
  return new ServerReader(new RemoteLog(new Endpoint(storeId, server))) as unknown as Reader<Events>;
}

function refusePending({ includePending }: StreamOptions): void {
  if (includePending) throw new LinealError("invalid", "the option includePending needs a Store");
}

export class ServerReader implements Reader {
  readonly #log: RemoteLog;

  constructor(log: RemoteLog) {
    this.#log = log;
  }

  stream(options: StreamOptions = {}): AsyncGenerator<Message, void> {
    refusePending(options);
    const consumer = new Consumer(parseStart(this.#log.endpoint.storeId, options.after), options.signal);
    return consumer.deliver(this.#followWithRetries(consumer, options));
  }

  async *#followWithRetries(consumer: Consumer, options: StreamOptions): AsyncGenerator<Message | Iterable<Message>> {
    let untilSeq = options.isLive ? Infinity : undefined;
    for (;;) {
      try {
        // A cursor from a stream with pending events needs their rollback.
        if (consumer.position) yield advancePosition(consumer.position, []);
        if (!consumer.position || untilSeq === undefined) {
          const head = await this.#log.readHead(options.signal);
          consumer.position ??= createPosition(head);
          // The next request reports a cursor beyond the head as a history mismatch.
          untilSeq ??= Math.max(head.seq, consumer.position.confirmed.seq);
        }
        yield* this.#follow(consumer, consumer.position, untilSeq, options);
        yield consumer.reportFreshness();
        return;
      } catch (error) {
        yield* consumer.waitAfterFailure(this.#log, error);
      }
    }
  }

  async *#follow(
    consumer: Consumer,
    position: Position,
    untilSeq: number,
    { filter, isLive, signal }: StreamOptions,
  ): AsyncGenerator<Message | Iterable<Message>> {
    // The stored blocks are the cheapest way to the head, but only the event stream can filter on the server.
    if (isFilterEmpty(filter)) {
      for await (const { records } of this.#log.readBatches(
        position.confirmed,
        isLive ? undefined : untilSeq,
        signal,
      )) {
        yield advancePosition(position, records);
      }
      if (!isLive) return;
    }
    for await (const { kind, cursor, event } of this.#log.readMessages(position.confirmed, untilSeq, filter, signal)) {
      const hasMoved = !areCursorsEqual(cursor, position.confirmed);
      position.confirmed = cursor;
      if (event) yield { kind: "confirmed", event, cursor: formatPosition(position) };
      else if (hasMoved) yield { kind: "progress", cursor: formatPosition(position) };
      if (kind === "caught_up" && isLive) yield consumer.reportFreshness();
    }
  }

  async readPage(options: PageOptions = {}): Promise<Page> {
    refusePending(options);
    const { after, before, filter, signal } = options;
    const limit = getPageLimit(options);
    const position =
      parseStart(this.#log.endpoint.storeId, before || after) ?? createPosition(await this.#log.readHead(signal));
    const rollback = before ? [] : [...advancePosition(position, [])];
    if (rollback.length > 0) return { messages: rollback, cursor: formatPosition(position), isEnd: false };
    return this.#log.readPage(position.confirmed, Boolean(before), limit, filter, signal);
  }
}
