// LiveStore's own event log, which a provider is not given but can reach through the leader's context.
import { LinealError } from "@lineal/client";
import { advanceCursor, type Cursor, getStartCursor, parseCursor, type RemoteLog } from "@lineal/client/protocol";
import { Eventlog, LeaderThreadCtx } from "@livestore/common/leader-thread";
import { EventSequenceNumber, SystemTables } from "@livestore/common/schema";
import { Context, Effect, Fiber, Option } from "@livestore/utils/effect";
import { decodeEvent, type StoreEvent } from "./encoding.js";
import { getOriginalName, isFailedName } from "./event-names.js";
import type { LocalEvent } from "./handshake.js";

export type Leader = typeof LeaderThreadCtx.Service;

export type EventContent = Pick<StoreEvent, "name" | "args" | "clientId" | "sessionId">;

interface EventRow {
  readonly seqNumGlobal: number;
  readonly name: string;
  readonly argsJson: string;
  readonly clientId: string;
  readonly sessionId: string;
}

const SYNCED_EVENTS = `FROM ${SystemTables.EVENTLOG_META_TABLE} WHERE seqNumClient = 0`;

/** Flags a pulled event that has the local clientId but comes from another local log. It confirms no commit. */
export const REMOTE_METADATA = { linealRemote: true };

/** Gives undefined to a program that calls the provider without a store. */
export const findLeader: Effect.Effect<Leader | undefined> = Effect.sync(findCurrentLeader);

/** The same as findLeader, for a plain function that a fiber calls. */
export function findCurrentLeader(): Leader | undefined {
  return Fiber.getCurrentFiber().pipe(
    Option.flatMap(({ currentContext }) => Context.getOption(currentContext, LeaderThreadCtx)),
    Option.getOrUndefined,
  );
}

/** Returns the events after the synced event seq, including client-only ones. */
export function readEventsAfter({ dbEventlog, dbState }: Leader, seq: number): readonly LocalEvent[] {
  const global = EventSequenceNumber.Global.make(seq);
  const since = { global, client: EventSequenceNumber.Client.DEFAULT, rebaseGeneration: Infinity };
  return Eventlog.getEventsSince({ dbEventlog, dbState, since });
}

/** Compares two events without their numbers and the prefixes of their types. LiveStore stores absent args as {}. */
export function hasSameContent(first: EventContent, second: EventContent): boolean {
  const normalizeArgs = ({ args }: EventContent): unknown => JSON.parse(JSON.stringify(args ?? {}));
  return (
    getOriginalName(first.name) === getOriginalName(second.name) &&
    first.clientId === second.clientId &&
    first.sessionId === second.sessionId &&
    isEqualJson(normalizeArgs(first), normalizeArgs(second))
  );
}

export function hasRemoteMetadata({ meta }: LocalEvent): boolean {
  return (Option.getOrNull(meta.syncMetadata) as Partial<typeof REMOTE_METADATA> | null)?.linealRemote === true;
}

export function isSameEvent(event: LocalEvent, other: LocalEvent | undefined): boolean {
  const { global, client } = event.seqNum;
  return (
    global === other?.seqNum.global &&
    client === other.seqNum.client &&
    isFailedName(event.name) === isFailedName(other.name) &&
    hasRemoteMetadata(event) === hasRemoteMetadata(other) &&
    hasSameContent(event, other)
  );
}

/** LiveStore's deepEqual takes the keys `constructor`, `valueOf` and `toString` for methods. */
function isEqualJson(first: unknown, second: unknown): boolean {
  if (!first || !second || typeof first !== "object" || typeof second !== "object") return first === second;
  const [entries, values] = [Object.entries(first), new Map(Object.entries(second))];
  return (
    Array.isArray(first) === Array.isArray(second) &&
    entries.length === values.size &&
    entries.every(([key, value]) => isEqualJson(value, values.get(key)))
  );
}

/** Reports whether the local log has an unconfirmed event that is not client-only. */
export function hasPendingEvents({ dbEventlog }: Leader): boolean {
  const head = `(SELECT head FROM ${SystemTables.SYNC_STATUS_TABLE})`;
  return dbEventlog.select(`SELECT 1 ${SYNCED_EVENTS} AND seqNumGlobal > ${head} LIMIT 1`).length > 0;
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
        const local = rowBySeq.get(event.seq);
        if (!local) throw new LinealError("storage", `the local log lacks its confirmed event at seq ${event.seq}`);
        const isEqual = hasSameContent({ ...local, args: JSON.parse(local.argsJson) }, decodeEvent(event));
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
