// The pull side of the provider: the log as the pages that LiveStore merges.
import { LinealError } from "@lineal/client";
import {
  advanceCursor,
  type Cursor,
  checkCursor,
  getStartCursor,
  type RemoteLog,
  yieldToEventLoop,
} from "@lineal/client/protocol";
import { decodeEvent, parseEvent, type StoreEvent } from "./encoding.js";
import { parseMetadata } from "./local-log.js";

/** LiveStore applies a page in one transaction, and replays all pending events after each. */
const MAX_PAGE_EVENT_COUNT = 500;
/** Bounds the chunks of the event stream that are read ahead of LiveStore. */
const MAX_GROUP_CHUNK_COUNT = 16;

interface Entry {
  readonly event: StoreEvent;
  /** The position after the event. */
  readonly cursor: Cursor;
}

export interface Page {
  readonly events: readonly StoreEvent[];
  /** The position after the events. */
  readonly cursor: Cursor;
  /** The number of events that the catch-up has yet to deliver. */
  readonly remainingCount: number;
}

export interface PullOptions {
  readonly afterSeq: number;
  /** The metadata that LiveStore saved with event afterSeq. It may be absent, or another provider's. */
  readonly metadata: unknown;
  /** Compares the local log with the server's and returns the cursor at afterSeq. Undefined without a local log. */
  readonly verifyLocalLog: (() => Promise<Cursor>) | undefined;
  /** The highest seq that a response to a push has named. */
  readonly minHeadSeq: number;
  readonly clientId: string;
  readonly isLive: boolean;
}

/** Yields at least one page, the first after the server has confirmed the start position. Abort signal after use. */
export async function* readPages(
  log: RemoteLog,
  options: PullOptions,
  signal: AbortSignal,
): AsyncGenerator<Page, void> {
  let cursor = await resolveStart(log, options, signal);
  const head = await log.readHead(signal);
  if (head.seq < options.minHeadSeq) {
    // LiveStore would wait for that event, and push nothing.
    const message = `store "${log.endpoint.storeId}" ends at seq ${head.seq}, but has had seq ${options.minHeadSeq}`;
    throw new LinealError("history_mismatch", message);
  }
  if (head.seq <= cursor.seq) {
    checkCursor(`the head of store "${log.endpoint.storeId}"`, head, cursor, "history_mismatch");
    yield { events: [], cursor, remainingCount: 0 };
  } else {
    for await (const { records } of log.readBatches(cursor, head.seq, signal)) {
      const entries = records.map(({ bytes, event }) => {
        cursor = advanceCursor(cursor, bytes, 1);
        return { event: decodeEvent(event), cursor };
      });
      yield* splitPages(entries, options.clientId, head.seq);
    }
  }
  if (!options.isLive) return;
  for await (const groups of groupAvailable(log.readMessageGroups(cursor, Infinity, undefined, parseEvent, signal))) {
    const entries = groups.flat().flatMap(({ event, cursor }) => (event ? [{ event, cursor }] : []));
    yield* splitPages(entries, options.clientId, 0);
  }
}

async function resolveStart(
  log: RemoteLog,
  { afterSeq, metadata, verifyLocalLog }: PullOptions,
  signal: AbortSignal,
): Promise<Cursor> {
  if (afterSeq === 0) return getStartCursor(log.endpoint.storeId);
  const saved = parseMetadata(metadata);
  if (saved?.seq === afterSeq) return saved;
  if (verifyLocalLog) return verifyLocalLog();
  const range = [["after_seq", afterSeq] as const, ["until_seq", afterSeq] as const];
  return (await log.requestJson("events", range, signal)).cursor;
}

/**
 * Ends a page after each run of events from one session of clientId. If a page confirms an event and then
 * diverges while a client-only event is pending, LiveStore keeps the confirmed event and pushes it again.
 */
function* splitPages(entries: readonly Entry[], clientId: string, headSeq: number): Generator<Page> {
  let startIndex = 0;
  for (const [index, { event, cursor }] of entries.entries()) {
    const next = entries[index + 1]?.event;
    const endsOwnRun =
      event.clientId === clientId && (next?.clientId !== clientId || next.sessionId !== event.sessionId);
    if (next && !endsOwnRun && index + 1 - startIndex < MAX_PAGE_EVENT_COUNT) continue;
    const events = entries.slice(startIndex, index + 1).map((entry) => entry.event);
    yield { events, cursor, remainingCount: Math.max(headSeq - cursor.seq, 0) };
    startIndex = index + 1;
  }
}

/** Groups the items that source yields within one task. It reads one item ahead. */
async function* groupAvailable<Item>(source: AsyncIterator<Item, void>): AsyncGenerator<Item[], void> {
  let next = source.next();
  for (let result = await next; !result.done; result = await next) {
    const items: Item[] = [];
    const taskEnd = yieldToEventLoop();
    for (let available: IteratorResult<Item, void> | void = result; available && !available.done;) {
      items.push(available.value);
      next = source.next();
      // A failure surfaces in the outer loop, after the items before it.
      const settled = next.catch(() => {});
      available = items.length < MAX_GROUP_CHUNK_COUNT ? await Promise.race([settled, taskEnd]) : undefined;
    }
    yield items;
  }
}
