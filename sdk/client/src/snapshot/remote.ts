// The reads that internal/protocol/viewsnapshot/doc.go specifies.
import { runConcurrently, yieldToEventLoop } from "../async.js";
import { LinealError } from "../errors.js";
import { type Cursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { splitElements, splitMembers } from "../eventlog/json.js";
import type { LogRecord } from "../eventlog/record.js";
import { MAX_PUSH_EVENT_COUNT } from "../eventlog/validate.js";
import type { EventRange } from "../syncstate/recovery.js";
import { StoredView } from "../syncstate/stored-view.js";
import type { Parameters } from "../transport/http.js";
import { decodeJsonRecord, encodeStart, encodeVerifiedSeq, RemoteLog } from "../transport/remote-log.js";
import type { Entry } from "./part.js";

export const SNAPSHOT_FORMAT_VERSION = 1;
/** Keeps a browser's six HTTP/1.1 connections to a host busy while two parts are decoded and stored. */
export const PART_CONCURRENCY = 8;

export interface PartInfo {
  readonly id: string;
  /** The compressed bytes. */
  readonly size: number;
}

export interface Manifest {
  readonly format: number;
  readonly reducer_version: number;
  readonly cursor: string;
  /** The mean bytes that an event of the log takes to download. */
  readonly event_size: number;
  readonly parts: readonly PartInfo[];
}

export function sumPartSizes(parts: readonly PartInfo[]): number {
  return parts.reduce((sum, { size }) => sum + size, 0);
}

/** Returns the view of manifest. Parts have disjoint keys, so they are applied as they arrive. */
export async function assembleView(
  { parts }: Manifest,
  loadPart: (part: PartInfo, signal: AbortSignal) => Promise<readonly Entry[]>,
  signal: AbortSignal | undefined,
): Promise<StoredView> {
  const view = new StoredView();
  await runConcurrently(parts, PART_CONCURRENCY, signal, async (part, partSignal) => {
    const entries = await loadPart(part, partSignal);
    await yieldToEventLoop();
    view.applyChanges(entries);
  });
  return view;
}

/** A store's log and snapshots on the server. */
export class RemoteSnapshots extends RemoteLog {
  /** Returns the latest snapshot, unless it has an unknown format. */
  readManifest(reducerVersion: number, signal: AbortSignal | undefined): Promise<Manifest | undefined> {
    return this.requestValue({ resource: `snapshots/${reducerVersion}`, signal }, (text) => {
      const manifest: Manifest | null = JSON.parse(text).snapshot;
      if (manifest === null || manifest.format !== SNAPSHOT_FORMAT_VERSION) return undefined;
      parseCursor(manifest.cursor);
      // Go encodes the parts of an empty view as null.
      return { ...manifest, parts: manifest.parts ?? [] };
    });
  }

  readPart(id: string, signal: AbortSignal | undefined): Promise<Uint8Array> {
    return this.requestBytes({ resource: `snapshot-parts/${id}`, signal });
  }

  /** Returns the logged versions of those events of clientId that are at or before cursor. */
  async readLoggedEvents(
    clientId: string,
    ids: readonly string[],
    cursor: Cursor,
    signal: AbortSignal,
  ): Promise<LogRecord[]> {
    const records: LogRecord[] = [];
    const parameters: Parameters = [["cursor", formatCursor(cursor)]];
    for (let index = 0; index < ids.length; index += MAX_PUSH_EVENT_COUNT) {
      const body = JSON.stringify({ client_id: clientId, ids: ids.slice(index, index + MAX_PUSH_EVENT_COUNT) });
      const seqs: number[] = await this.requestValue(
        { resource: "outcomes", parameters, method: "POST", body, signal },
        (text) => JSON.parse(text).outcomes.map(({ seq }: { seq: number }) => seq),
      );
      records.push(...(await this.#readEvents(clientId, new Set(seqs), signal)));
    }
    return records;
  }

  /** Counts the events of clientIds at or before cursor that have the IDs of an SDK. */
  countClientEvents(clientIds: readonly string[], cursor: Cursor, signal: AbortSignal): Promise<EventRange> {
    const parameters = encodeStart(cursor, { clientIds });
    return this.requestValue({ resource: "event-count", parameters, signal }, (text) => {
      const { first_seq, last_seq, event_count } = JSON.parse(text).events;
      return { firstSeq: first_seq, lastSeq: last_seq, eventCount: event_count };
    });
  }

  /** Reads from startSeq toward untilSeq, in either direction. */
  readClientPage(clientIds: readonly string[], startSeq: number, untilSeq: number, signal: AbortSignal) {
    const parameters: Parameters = [
      ...encodeVerifiedSeq(startSeq),
      ["until_seq", untilSeq],
      ["direction", untilSeq < startSeq ? "backward" : "forward"],
      ...clientIds.map((clientId) => ["client_id", clientId] as const),
    ];
    return this.requestValue({ resource: "events", parameters, signal }, (text): [LogRecord[], endSeq: number] => [
      splitElements(splitMembers(text).get("events") ?? "").map((json) => decodeJsonRecord(splitMembers(json))),
      parseCursor(JSON.parse(text).cursor).seq,
    ]);
  }

  /** Each page starts at a missing event, so the node does not scan the long gaps between them. */
  async #readEvents(clientId: string, missingSeqs: Set<number>, signal: AbortSignal): Promise<LogRecord[]> {
    const records: LogRecord[] = [];
    while (missingSeqs.size > 0) {
      const firstSeq = Math.min(...missingSeqs);
      const [page] = await this.readClientPage([clientId], firstSeq - 1, Math.max(...missingSeqs), signal);
      records.push(...page.filter(({ seq }) => missingSeqs.delete(seq)));
      if (missingSeqs.has(firstSeq))
        throw new LinealError("corrupt", `a page lacks event seq ${firstSeq} of client "${clientId}"`);
    }
    return records;
  }
}
