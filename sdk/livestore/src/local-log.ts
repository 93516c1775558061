// LiveStore's own event log, which a provider is not given but can reach through the leader's context.
import { LinealError } from "@lineal/client";
import { advanceCursor, type Cursor, getStartCursor, parseCursor, type RemoteLog } from "@lineal/client/protocol";
import { LeaderThreadCtx } from "@livestore/common/leader-thread";
import { SystemTables } from "@livestore/common/schema";
import { deepEqual } from "@livestore/utils";
import { Effect, Option } from "@livestore/utils/effect";
import { decodeEvent, type StoreEvent } from "./encoding.js";

export type Leader = typeof LeaderThreadCtx.Service;

interface EventRow {
  readonly seqNumGlobal: number;
  readonly name: string;
  readonly argsJson: string;
  readonly clientId: string;
  readonly sessionId: string;
}

const SYNCED_EVENTS = `FROM ${SystemTables.EVENTLOG_META_TABLE} WHERE seqNumClient = 0`;

/** Gives undefined to a program that calls the provider without a store. */
export const findLeader: Effect.Effect<Leader | undefined> = Effect.map(
  Effect.serviceOption(LeaderThreadCtx),
  Option.getOrUndefined,
);

/** Reports whether the local log has an unconfirmed event that is not client-only. */
export function hasPendingEvents({ dbEventlog }: Leader): boolean {
  const head = `(SELECT head FROM ${SystemTables.SYNC_STATUS_TABLE})`;
  return dbEventlog.select(`SELECT 1 ${SYNCED_EVENTS} AND seqNumGlobal > ${head} LIMIT 1`).length > 0;
}

/**
 * LiveStore stores absent and null args as {}, so a restart changes such a pending event. Its committed
 * version must change too, or LiveStore takes that for another event and pushes its own again.
 */
export function matchPendingArgs(
  leader: Leader | undefined,
  events: readonly StoreEvent[],
): Effect.Effect<readonly StoreEvent[]> {
  const hasNoArgs = (event: StoreEvent) => event.clientId === leader?.clientId && (event.args ?? null) === null;
  if (!leader || !events.some(hasNoArgs)) return Effect.succeed(events);
  return Effect.map(leader.syncProcessor.syncState.get, ({ pending }) => {
    const changed = pending.filter(({ seqNum, args }) => seqNum.client === 0 && deepEqual(args, {}));
    const nameBySeq = new Map(changed.map(({ seqNum, name }) => [seqNum.global, name]));
    return events.map((event) =>
      hasNoArgs(event) && nameBySeq.get(event.seqNum) === event.name ? { ...event, args: {} } : event,
    );
  });
}

/** Returns the cursor in an event's metadata, which may be absent or another provider's. */
export function parseMetadata(metadata: unknown): Cursor | undefined {
  const token = (metadata as { linealCursor?: unknown } | undefined)?.linealCursor;
  return typeof token === "string" ? parseCursor(token) : undefined;
}

/**
 * Finds the cursor of a confirmed event that has none. LiveStore 0.4.0 saves no metadata for an own event
 * that it has rebased, and events from another backend have that backend's.
 */
export class LocalLogVerifier {
  /** The local log equals the server's up to here. A retry continues from it. */
  #cursor: Cursor;

  constructor(private readonly log: RemoteLog) {
    this.#cursor = getStartCursor(log.endpoint.storeId);
  }

  /** Throws history_mismatch unless the server has the local events up to endSeq. */
  async verifyUntil({ dbEventlog }: Leader, endSeq: number, signal: AbortSignal): Promise<Cursor> {
    const [row] = dbEventlog.select<{ syncMetadataJson: string }>(
      `SELECT syncMetadataJson ${SYNCED_EVENTS} AND seqNumGlobal > ${this.#cursor.seq} AND seqNumGlobal <= ${endSeq}
       AND syncMetadataJson LIKE '%"linealCursor"%' ORDER BY seqNumGlobal DESC LIMIT 1`,
    );
    this.#cursor = (row && parseMetadata(JSON.parse(row.syncMetadataJson).value)) ?? this.#cursor;
    const head = await this.log.readHead(signal);
    if (head.seq < endSeq) throw this.#describeMismatch(`ends at seq ${head.seq}, the local log at seq ${endSeq}`);
    if (this.#cursor.seq >= endSeq) return this.#cursor;
    for await (const { records } of this.log.readBatches(this.#cursor, endSeq, signal)) {
      const rows = dbEventlog.select<EventRow>(
        `SELECT seqNumGlobal, name, argsJson, clientId, sessionId ${SYNCED_EVENTS}
         AND seqNumGlobal > ${this.#cursor.seq} AND seqNumGlobal <= ${this.#cursor.seq + records.length}`,
      );
      const rowBySeq = new Map(rows.map((row) => [row.seqNumGlobal, row]));
      for (const { bytes, event } of records) {
        const { name, args, clientId, sessionId } = decodeEvent(event);
        const local = rowBySeq.get(event.seq);
        if (!local) throw new LinealError("storage", `the local log lacks its confirmed event at seq ${event.seq}`);
        const isEqual =
          local.name === name &&
          local.clientId === clientId &&
          local.sessionId === sessionId &&
          // LiveStore stores absent args as {}.
          deepEqual(JSON.parse(local.argsJson), JSON.parse(JSON.stringify(args ?? {})));
        if (!isEqual) throw this.#describeMismatch(`differs from the local log at seq ${event.seq}`);
        this.#cursor = advanceCursor(this.#cursor, bytes, 1);
      }
    }
    return this.#cursor;
  }

  #describeMismatch(detail: string): LinealError {
    return new LinealError("history_mismatch", `store "${this.log.endpoint.storeId}" ${detail}`);
  }
}
