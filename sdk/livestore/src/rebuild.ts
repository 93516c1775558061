// Makes the state equal to a replay of the local log before a leader serves a session. LiveStore 0.4.0 takes any state
// with its system tables for complete, so the provider trusts only one that it has flagged.
// See journal/livestore-exact-rebase.md.
import { LinealError } from "@lineal/client";
import { type MigrationHook, migrateDb, type SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { EventSequenceNumber, LiveStoreEvent, SystemTables, UNKNOWN_EVENT_SCHEMA_HASH } from "@livestore/common/schema";
import { Effect, Schema } from "@livestore/utils/effect";
import { DEFERRED_PREFIX, FAILED_PREFIX, MARKED_PREFIX, removePrefix } from "./event-names.js";
import type { SeqNum } from "./handshake.js";
import type { Leader } from "./local-log.js";
import { flagInexactArgs, listAmbiguousNames, restoreNullArgs } from "./null-args.js";
import { checkSchema } from "./schema-check.js";
import { bindValues, quoteIdentifier } from "./sql.js";
import { addFlag, hasFlag, readValue, removeFlag, writeValue } from "./state-flags.js";
import {
  applyEvent,
  checkArgs,
  choosePendingName,
  describeFailedEvent,
  type Failure,
  runInSavepoint,
} from "./trials.js";

type Event = LiveStoreEvent.Client.Encoded;
type EventRow = Omit<SystemTables.EventlogMetaRow, "argsJson"> & { readonly argsJson: string };

const { EVENTLOG_META_TABLE } = SystemTables;
const IS_DEFERRED = `name GLOB '${DEFERRED_PREFIX}*'`;
/** The condition of an index. */
const IS_UNAPPLIED = `(schemaHash = ${UNKNOWN_EVENT_SCHEMA_HASH} OR ${IS_DEFERRED})`;
const PAGE_EVENT_COUNT = 1000;

/**
 * Returns the seqs of the confirmed events that the app knows but cannot apply. It throws for a refused schema.
 * Call it before any other write to the state.
 */
export function prepareState(leader: Leader, reportError: (error: unknown) => void): number[] {
  const { dbEventlog, dbState, schema } = leader;
  const rejectedSeqs: number[] = [];
  const rejectEvent = ({ name, seqNum }: Event, failure?: Failure) => {
    rejectedSeqs.push(seqNum.global);
    const message = `the state lacks event ${seqNum.global}, because the app rejects this "${name}"; accept it or mark it`;
    reportError(new LinealError("reducer", message, failure));
  };
  // LiveStore writes before this call only if it has built the state. An imported snapshot has no log.
  const isNew =
    (dbState as SqliteDb).metadata._tag === "in-memory" || dbState.select("SELECT 1 WHERE total_changes()").length > 0;
  const prepare = () => {
    dbEventlog.execute(
      `CREATE INDEX IF NOT EXISTS lineal_unapplied ON ${EVENTLOG_META_TABLE} (name) WHERE ${IS_UNAPPLIED}`,
    );
    const tablesHash = String(schema.state.sqlite.hash);
    const lastTablesHash = readValue(dbEventlog, "tables");
    const hasOtherTables = lastTablesHash !== tablesHash;
    if (hasOtherTables) {
      writeValue(dbEventlog, "tables", tablesHash);
      restoreNullArgs(leader);
    }
    // 0.4.0 recorded no hash. Its state has the right args, but a replay of its log may not.
    if (lastTablesHash === undefined) flagInexactArgs(leader);
    const isIrreplaceable = lastTablesHash === undefined && listAmbiguousNames(leader).length > 0;
    // The log records only which events the last leader's state lacks. The web adapter deletes the other state files.
    const isOutdated = hasOtherTables && (dbState as SqliteDb).metadata._tag !== "opfs" && !isIrreplaceable;
    const lacksEvent = restoreKnownEvents(leader, isNew, rejectEvent);
    const hasFailedEvent = hasOtherTables && failMalformedEvents(leader, reportError);
    const isComplete = !lacksEvent && !hasFailedEvent && (isNew || (!isOutdated && hasFlag(dbState, "complete")));
    // A manual migration can provide rows that no event has.
    const needsRebuild = !isComplete && schema.state.sqlite.migrations.strategy === "auto";
    if (isNew || needsRebuild) {
      recordUnknownEvents(leader);
      reportAmbiguousArgs(leader, reportError);
    }
    return !needsRebuild || rebuildState(leader, rejectEvent, reportError);
  };
  if (!runInSavepoint(dbEventlog, prepare, () => true)) {
    dropTables(dbState);
    throw new LinealError(
      "storage",
      "the state was discarded for a rebuild with asynchronous hooks; open the store again",
    );
  }
  checkState(leader);
  if (!hasFlag(dbState, "complete")) addFlag(dbState, "complete");
  return rejectedSeqs;
}

function reportAmbiguousArgs(leader: Leader, reportError: (error: unknown) => void): void {
  const names = listAmbiguousNames(leader);
  if (names.length === 0) return;
  const message = `the rebuilt state may be wrong, because an earlier release stored null args as {} for the event types ${JSON.stringify(names)}; delete the local storage once it has no pending events`;
  reportError(new LinealError("storage", message));
}

/** A refused state is rebuilt at the next start. A corrected hook would not run otherwise. */
function checkState(leader: Leader): void {
  try {
    checkSchema(leader);
  } catch (error) {
    removeFlag(leader.dbState, "complete");
    throw error;
  }
}

/** Reports whether the local log has an event that applyMarks can change. */
export function hasUnappliedEvents(dbEventlog: SqliteDb): boolean {
  const isCandidate = `(${IS_DEFERRED} OR name NOT GLOB 'lineal/*')`;
  return (
    dbEventlog.select(`SELECT 1 FROM ${EVENTLOG_META_TABLE} WHERE ${IS_UNAPPLIED} AND ${isCandidate} LIMIT 1`).length >
    0
  );
}

/**
 * Defers the marked events whose types are unknown. A later version's rebuild would fail on a malformed one before the
 * provider runs. Those of rejectedSeqs are not tried again. See journal/k330-livestore-rebuild-ignores-mark.md.
 */
export function applyMarks(dbEventlog: SqliteDb, seqs: readonly number[], rejectedSeqs: readonly number[]): void {
  const renameEvents = (name: string, condition: string, selectedSeqs: readonly number[]) =>
    dbEventlog.execute(
      `UPDATE ${EVENTLOG_META_TABLE} SET name = ${name} WHERE seqNumGlobal IN (${selectedSeqs}) AND seqNumClient = 0
       AND seqNumGlobal <= ${Eventlog.getBackendHeadFromDb(dbEventlog)} AND ${IS_UNAPPLIED} AND ${condition}`,
    );
  renameEvents(`'${DEFERRED_PREFIX}' || name`, "name NOT GLOB 'lineal/*'", seqs);
  const finalSeqs = seqs.filter((seq) => rejectedSeqs.includes(seq));
  renameEvents(`'${MARKED_PREFIX}' || substr(name, ${DEFERRED_PREFIX.length + 1})`, IS_DEFERRED, finalSeqs);
}

/** Records the types of the events that were unknown or deferred, and reports whether the state lacks a valid one. */
function restoreKnownEvents(
  leader: Leader,
  isNew: boolean,
  rejectEvent: (event: Event, failure?: Failure) => void,
): boolean {
  const { dbEventlog, schema } = leader;
  const knownNames = [...schema.eventsDefsMap.keys()].flatMap((name) => [name, DEFERRED_PREFIX + name]);
  const rows = dbEventlog.select<EventRow>(
    `SELECT * FROM ${EVENTLOG_META_TABLE} WHERE ${IS_UNAPPLIED} AND name IN (SELECT value FROM json_each(?))`,
    bindValues(JSON.stringify(knownNames)),
  );
  const confirmedSeq = Eventlog.getBackendHeadFromDb(dbEventlog);
  let lacksEvent = false;
  for (const row of rows) {
    const event = decodeRow({ ...row, name: removePrefix(row.name, DEFERRED_PREFIX) });
    const failure = row.seqNumGlobal <= confirmedSeq && row.seqNumClient === 0 ? checkArgs(schema, event) : undefined;
    // With asynchronous hooks, another attempt would discard each state that LiveStore has just built.
    const isRejected = failure || (isNew && row.schemaHash !== UNKNOWN_EVENT_SCHEMA_HASH);
    if (isRejected) rejectEvent(event, failure);
    else lacksEvent ||= !isNew || row.name !== event.name;
    renameEvent(leader, event.seqNum, isRejected ? DEFERRED_PREFIX + event.name : event.name);
  }
  return lacksEvent;
}

/** Records that a state which is built now lacks the events of removed types. */
function recordUnknownEvents({ dbEventlog, schema }: Leader): void {
  dbEventlog.execute(
    `UPDATE ${EVENTLOG_META_TABLE} SET schemaHash = ${UNKNOWN_EVENT_SCHEMA_HASH}
     WHERE NOT ${IS_UNAPPLIED} AND name NOT IN (SELECT value FROM json_each(?))`,
    bindValues(JSON.stringify([...schema.eventsDefsMap.keys()])),
  );
}

/** Renames the pending events whose args JSON has made invalid, which would stop every device. Reports if there are any. */
function failMalformedEvents(leader: Leader, reportError: (error: unknown) => void): boolean {
  const { dbEventlog, schema } = leader;
  const rows = dbEventlog.select<EventRow>(
    `SELECT * FROM ${EVENTLOG_META_TABLE} WHERE seqNumGlobal > ${Eventlog.getBackendHeadFromDb(dbEventlog)}`,
  );
  let hasFailedEvent = false;
  for (const row of rows) {
    const [event, definition] = [decodeRow(row), schema.eventsDefsMap.get(row.name)];
    const failure = checkArgs(schema, event);
    // With another hash, the schema has changed and not the args.
    if (!failure || !definition || row.schemaHash !== Schema.hash(definition.schema)) continue;
    hasFailedEvent = true;
    renameEvent(leader, event.seqNum, FAILED_PREFIX + event.name);
    reportError(describeFailedEvent(FAILED_PREFIX + event.name, failure));
  }
  return hasFailedEvent;
}

/** Returns false at an asynchronous hook, because a leader's start cannot wait for the provider. */
function rebuildState(
  leader: Leader,
  rejectEvent: (event: Event, failure: Failure) => void,
  reportError: (error: unknown) => void,
): boolean {
  const { dbEventlog, dbState, schema } = leader;
  const { migrations } = schema.state.sqlite;
  const hooks = migrations.strategy === "auto" ? migrations.hooks : undefined;
  const confirmedSeq = Eventlog.getBackendHeadFromDb(dbEventlog);
  const confirmedHead = EventSequenceNumber.Client.fromGlobal(confirmedSeq);
  const replayEvent = (event: Event) => {
    let { name } = event;
    if (EventSequenceNumber.Client.isGreaterThan(event.seqNum, confirmedHead)) {
      const choice = choosePendingName(dbState, schema, event);
      if (choice.failure && choice.name !== name) reportError(describeFailedEvent(choice.name, choice.failure));
      name = choice.name;
    } else {
      // Only the last confirmed event needs a changeset.
      const apply = () => applyEvent(dbState, schema, event);
      const failure = event.seqNum.global < confirmedSeq ? apply() : runInSavepoint(dbState, apply, () => false);
      if (failure && event.seqNum.client === 0) rejectEvent(event, failure);
      if (failure) name = (event.seqNum.client === 0 ? DEFERRED_PREFIX : MARKED_PREFIX) + name;
    }
    if (name !== event.name) renameEvent(leader, event.seqNum, name);
    if (event.seqNum.global < confirmedSeq || !schema.eventsDefsMap.has(name)) return;
    const stored = new LiveStoreEvent.Client.EncodedWithMeta({ ...event, name });
    runEffect(leader.materializeEvent(stored, { skipEventlog: true }));
  };
  const replayLog = () => {
    for (const event of readLog(dbEventlog)) replayEvent(event);
  };

  dropTables(dbState);
  if (!runHook(dbState, hooks?.init)) return false;
  runEffect(migrateDb({ db: dbState, schema }));
  if (!runHook(dbState, hooks?.pre)) return false;
  runInSavepoint(dbState, replayLog, () => true);
  return runHook(dbState, hooks?.post);
}

/** Returns false if hook has not finished. It then loses its access to database. */
function runHook(database: SqliteDb, hook: MigrationHook | undefined): boolean {
  const { proxy, revoke } = Proxy.revocable(database, {});
  const fiber = Effect.runFork(Effect.withMaxOpsBeforeYield(Effect.exit(Effect.tryAll(() => hook?.(proxy))), Infinity));
  const exit = fiber.unsafePoll();
  if (exit) runEffect(Effect.flatten(exit));
  else revoke();
  return exit !== null;
}

function runEffect(effect: Effect.Effect<unknown, unknown>): void {
  Effect.runSync(Effect.withMaxOpsBeforeYield(effect, Infinity));
}

function* readLog(dbEventlog: SqliteDb): Generator<Event> {
  for (let last: SeqNum | undefined = EventSequenceNumber.Client.ROOT; last;) {
    const events: Event[] = dbEventlog
      .select<EventRow>(
        `SELECT * FROM ${EVENTLOG_META_TABLE} WHERE (seqNumGlobal, seqNumClient) > (${last.global}, ${last.client})
         ORDER BY seqNumGlobal, seqNumClient LIMIT ${PAGE_EVENT_COUNT}`,
      )
      .map(decodeRow);
    yield* events;
    last = events.at(-1)?.seqNum;
  }
}

function decodeRow(row: EventRow): Event {
  return {
    name: row.name,
    args: JSON.parse(row.argsJson),
    seqNum: { global: row.seqNumGlobal, client: row.seqNumClient, rebaseGeneration: row.seqNumRebaseGeneration },
    parentSeqNum: {
      global: row.parentSeqNumGlobal,
      client: row.parentSeqNumClient,
      rebaseGeneration: row.parentSeqNumRebaseGeneration,
    },
    clientId: row.clientId,
    sessionId: row.sessionId,
  };
}

function renameEvent({ dbEventlog, schema }: Leader, { global, client }: SeqNum, name: string): void {
  const definition = schema.eventsDefsMap.get(removePrefix(name, DEFERRED_PREFIX));
  dbEventlog.execute(
    `UPDATE ${EVENTLOG_META_TABLE} SET name = ?, schemaHash = ? WHERE seqNumGlobal = ? AND seqNumClient = ?`,
    bindValues(name, definition ? Schema.hash(definition.schema) : UNKNOWN_EVENT_SCHEMA_HASH, global, client),
  );
}

function dropTables(database: SqliteDb): void {
  const objects = database.select<{ type: string; name: string }>(
    `SELECT type, name FROM (SELECT * FROM sqlite_master UNION ALL SELECT * FROM sqlite_temp_master)
     WHERE type IN ('trigger', 'table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY type != 'trigger'`,
  );
  const dropObjects = () => {
    for (const { type, name } of objects) database.execute(`DROP ${type} IF EXISTS ${quoteIdentifier(name)}`);
  };
  database.execute("PRAGMA foreign_keys = OFF");
  runInSavepoint(database, dropObjects, () => true);
  database.execute("PRAGMA foreign_keys = ON");
}
