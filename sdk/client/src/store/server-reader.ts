import type { Reader, Server } from "../api.js";
import { LinealError } from "../errors.js";
import { areCursorsEqual } from "../eventlog/cursor.js";
import { parseTopics } from "../eventlog/subscription.js";
import { advancePosition, isFilterEmpty, type RemoteFilter } from "../eventstream/advance.js";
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

/** Validates the options that select events. */
function createFilter({ includePending, filter, topics }: StreamOptions): RemoteFilter {
  if (includePending) throw new LinealError("invalid", "the option includePending needs a Store");
  const subscription = topics && parseTopics(topics, []);
  // A request without parameters would read the whole store.
  if (subscription?.topics.length === 0) throw new LinealError("invalid", "the option topics is empty");
  return { ...filter, subscription };
}

export class ServerReader implements Reader {
  readonly #log: RemoteLog;

  constructor(log: RemoteLog) {
    this.#log = log;
  }

  stream(options: StreamOptions = {}): AsyncGenerator<Message, void> {
    const filter = createFilter(options);
    const consumer = new Consumer(
      parseStart(this.#log.endpoint.storeId, options.after, filter.subscription),
      options.signal,
    );
    return consumer.deliver(this.#followWithRetries(consumer, { ...options, filter }));
  }

  async *#followWithRetries(
    consumer: Consumer,
    options: StreamOptions & { filter: RemoteFilter },
  ): AsyncGenerator<Message | Iterable<Message>> {
    let untilSeq = options.isLive ? Infinity : undefined;
    for (;;) {
      try {
        // A cursor from a stream with pending events needs their rollback.
        if (consumer.position) yield advancePosition(consumer.position, []);
        if (!consumer.position || untilSeq === undefined) {
          const head = await this.#log.readHead(options.signal, options.filter.subscription);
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
    const [{ after, before, signal }, filter] = [options, createFilter(options)];
    const limit = getPageLimit(options);
    const position =
      parseStart(this.#log.endpoint.storeId, before || after, filter.subscription) ??
      createPosition(await this.#log.readHead(signal, filter.subscription));
    const rollback = before ? [] : [...advancePosition(position, [])];
    if (rollback.length > 0) return { messages: rollback, cursor: formatPosition(position), isEnd: false };
    return this.#log.readPage(position.confirmed, Boolean(before), limit, filter, signal);
  }
}
