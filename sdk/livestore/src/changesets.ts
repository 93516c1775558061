// A session starts with a copy of the state database, but not of the event log. So that it can compare its copy with
// any later leader's log, the rows of the unconfirmed changesets also hold their events.
// See journal/k264-livestore-starting-tab-misses-rebase.md.
import type { SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { EventSequenceNumber, LiveStoreEvent, SystemTables, UNKNOWN_EVENT_SCHEMA_HASH } from "@livestore/common/schema";
import { Option } from "@livestore/utils/effect";
import type { LocalEvent, SeqNum } from "./handshake.js";
import { type EventContent, type Leader, REMOTE_METADATA } from "./local-log.js";
import { bindValues } from "./sql.js";

export type EventType = Pick<SystemTables.EventlogMetaRow, "name" | "schemaHash">;
type Position = Pick<SeqNum, "global" | "client">;
type Annotation = EventContent & { readonly isRemote?: 0 | 1 };
type EventRow = SeqNum & Omit<Annotation, "args"> & EventType & { readonly argsJson: string };

const { EVENTLOG_META_TABLE, SESSION_CHANGESET_META_TABLE } = SystemTables;
const { isGreaterThan, ROOT } = EventSequenceNumber.Client;

/** Starts a `debug` value that holds an event. LiveStore uses that JSON column only in its own development builds. */
const CONTENT_PREFIX = '{"linealEvent":';
const EMPTY_CONTENT: EventContent = { name: "", args: {}, clientId: "", sessionId: "" };

/** An event has no changeset if it was unknown when it arrived, or when LiveStore last rebuilt the state. */
export function needsChangeset(schema: Leader["schema"], { name, schemaHash }: EventType): boolean {
  return schemaHash !== UNKNOWN_EVENT_SCHEMA_HASH && schema.eventsDefsMap.has(name);
}

/** Adds the last confirmed event and the later ones to their changesets. Call it before each commit. */
export function annotateChangesets({ dbEventlog, dbState, schema }: Leader): void {
  const confirmedSeq = Eventlog.getBackendHeadFromDb(dbEventlog);
  const [last] = dbState.select<Position>(
    `SELECT seqNumGlobal AS global, seqNumClient AS client FROM ${SESSION_CHANGESET_META_TABLE}
     WHERE seqNumGlobal >= ${confirmedSeq} AND debug LIKE '${CONTENT_PREFIX}%' ORDER BY 1 DESC, 2 DESC LIMIT 1`,
  );
  if (!last && !isGreaterThan(Eventlog.getClientHeadFromDb(dbEventlog), ROOT)) {
    // This row distinguishes an empty state from a complete one that has no changeset.
    dbState.execute(
      `INSERT INTO ${SESSION_CHANGESET_META_TABLE} (seqNumGlobal, seqNumClient, seqNumRebaseGeneration, debug)
       VALUES (0, 0, 0, '${encodeContent(EMPTY_CONTENT)}')`,
    );
  }
  const start = last ?? { global: confirmedSeq, client: -1 };
  const rows = dbEventlog.select<EventRow>(
    `SELECT seqNumGlobal AS global, seqNumClient AS client, seqNumRebaseGeneration AS rebaseGeneration,
     name, schemaHash, argsJson, clientId, sessionId, syncMetadataJson LIKE '%"linealRemote"%' AS isRemote
     FROM ${EVENTLOG_META_TABLE} WHERE (seqNumGlobal, seqNumClient) > (${start.global}, ${start.client})`,
  );
  for (const { global, client, rebaseGeneration, argsJson, schemaHash, ...fields } of rows) {
    if (!needsChangeset(schema, { name: fields.name, schemaHash })) {
      // A session takes its head from the last row.
      dbState.execute(
        `INSERT INTO ${SESSION_CHANGESET_META_TABLE} (seqNumGlobal, seqNumClient, seqNumRebaseGeneration)
         SELECT ${global}, ${client}, ${rebaseGeneration} WHERE NOT EXISTS
         (SELECT 1 FROM ${SESSION_CHANGESET_META_TABLE} WHERE seqNumGlobal = ${global} AND seqNumClient = ${client})`,
      );
    }
    dbState.execute(
      `UPDATE ${SESSION_CHANGESET_META_TABLE} SET debug = ? WHERE seqNumGlobal = ? AND seqNumClient = ?`,
      bindValues(encodeContent({ ...fields, args: JSON.parse(argsJson) }), global, client),
    );
  }
}

/** Returns an event for each changeset. One without an annotation has only what a rollback reads. */
export function readChangesets(dbState: SqliteDb): readonly LocalEvent[] {
  return selectChangesets(dbState, "TRUE");
}

/** Returns the events of the changesets that follow the last one without an annotation. */
export function readAnnotatedSuffix(dbState: SqliteDb): readonly LocalEvent[] {
  const [last] = dbState.select<Position>(
    `SELECT seqNumGlobal AS global, seqNumClient AS client FROM ${SESSION_CHANGESET_META_TABLE}
     WHERE debug IS NULL OR debug NOT LIKE '${CONTENT_PREFIX}%' ORDER BY 1 DESC, 2 DESC LIMIT 1`,
  );
  return selectChangesets(dbState, last ? `(seqNumGlobal, seqNumClient) > (${last.global}, ${last.client})` : "TRUE");
}

/** Undoes the writes of events, which are in the order of the log. */
export function revertChangesets(dbState: SqliteDb, events: readonly LocalEvent[]): void {
  for (const { meta } of [...events].reverse()) {
    const changeset = meta.sessionChangeset;
    if (changeset._tag === "sessionChangeset") dbState.makeChangeset(changeset.data).invert().apply();
  }
}

function selectChangesets(dbState: SqliteDb, condition: string): readonly LocalEvent[] {
  const rows = dbState.select<SystemTables.SessionChangesetMetaRow>(
    `SELECT * FROM ${SESSION_CHANGESET_META_TABLE} WHERE ${condition} ORDER BY seqNumGlobal, seqNumClient`,
  );
  return rows.map(({ seqNumGlobal, seqNumClient, seqNumRebaseGeneration, changeset, debug }) => {
    const seqNum = { global: seqNumGlobal, client: seqNumClient, rebaseGeneration: seqNumRebaseGeneration };
    const { isRemote, ...content } = decodeContent(debug);
    const event = new LiveStoreEvent.Client.EncodedWithMeta({ ...content, seqNum, parentSeqNum: ROOT });
    if (isRemote) event.meta.syncMetadata = Option.some(REMOTE_METADATA);
    if (changeset) event.meta.sessionChangeset = { _tag: "sessionChangeset", data: changeset, debug: null };
    return event;
  });
}

function encodeContent(linealEvent: Annotation): string {
  return JSON.stringify({ linealEvent });
}

function decodeContent(debug: unknown): Annotation {
  return typeof debug === "string" && debug.startsWith(CONTENT_PREFIX) ? JSON.parse(debug).linealEvent : EMPTY_CONTENT;
}
