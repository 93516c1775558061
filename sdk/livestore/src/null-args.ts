// LiveStore stores null args as {}, and the provider of 0.4.0 did not correct that.
// See journal/k658-livestore-upgrade-corrupts-null-args.md.
import type { SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { SystemTables } from "@livestore/common/schema";
import { Schema } from "@livestore/utils/effect";
import { getOriginalName } from "./event-names.js";
import type { LocalEvent } from "./handshake.js";
import { hasVoidArgs } from "./json-args.js";
import type { Leader } from "./local-log.js";
import { bindValues } from "./sql.js";
import { addFlag, hasFlag } from "./state-flags.js";
import { checkArgs } from "./trials.js";

const SET_NULL_ARGS = `UPDATE ${SystemTables.EVENTLOG_META_TABLE} SET argsJson = 'null'`;

/** Call it after the leader has stored event. */
export function storeNullArgs(dbEventlog: SqliteDb, { args, seqNum: { global, client } }: LocalEvent): void {
  if (args === null) dbEventlog.execute(`${SET_NULL_ARGS} WHERE seqNumGlobal = ${global} AND seqNumClient = ${client}`);
}

/** Corrects a log that was written without storeNullArgs. A schema that has accepted an event tells {} from null. */
export function restoreNullArgs({ dbEventlog, schema }: Leader): void {
  for (const [name, definition] of schema.eventsDefsMap) {
    if (checkArgs(schema, { name, args: null }) || !checkArgs(schema, { name, args: {} })) continue;
    dbEventlog.execute(
      `${SET_NULL_ARGS} WHERE name = ? AND schemaHash = ? AND argsJson = '{}'`,
      bindValues(name, Schema.hash(definition.schema)),
    );
  }
}

/** Records that the log of an earlier release has a {}. Call it at the first start on that log, after restoreNullArgs. */
export function flagInexactArgs({ dbEventlog }: Leader): void {
  const rows = dbEventlog.select(`SELECT 1 FROM ${SystemTables.EVENTLOG_META_TABLE} WHERE argsJson = '{}' LIMIT 1`);
  if (rows.length > 0) addFlag(dbEventlog, "inexact_args");
}

/**
 * Returns the event types whose {} may stand for null, so that a replay could give a wrong state. Pending synced events
 * do not count, because they are pushed with the args of the local log.
 */
export function listAmbiguousNames({ dbEventlog, schema }: Leader): string[] {
  if (!hasFlag(dbEventlog, "inexact_args")) return [];
  const rows = dbEventlog.select<{ name: string }>(
    `SELECT DISTINCT name FROM ${SystemTables.EVENTLOG_META_TABLE} WHERE argsJson = '{}'
     AND (seqNumClient > 0 OR seqNumGlobal <= ${Eventlog.getBackendHeadFromDb(dbEventlog)})`,
  );
  const storedNames = new Set(rows.map(({ name }) => getOriginalName(name)));
  return [...schema.eventsDefsMap]
    .filter(([name, definition]) => storedNames.has(name) && !hasVoidArgs(definition))
    .map(([name]) => name)
    .filter((name) => !checkArgs(schema, { name, args: null }));
}
