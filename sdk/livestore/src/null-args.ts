// LiveStore stores null args as {}, and the provider of 0.4.0 did not correct that.
// See journal/k658-livestore-upgrade-corrupts-null-args.md.
import { LinealError } from "@lineal/client";
import type { RemoteLog } from "@lineal/client/protocol";
import type { SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { SystemTables } from "@livestore/common/schema";
import { Effect, Schema } from "@livestore/utils/effect";
import { decodeEvent } from "./encoding.js";
import { getOriginalName } from "./event-names.js";
import type { LocalEvent } from "./handshake.js";
import type { Leader } from "./local-log.js";
import { bindValues } from "./sql.js";
import { hasFlag, removeFlag } from "./state-flags.js";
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

/** Returns the confirmed events whose {} may stand for null, in order. A replay of those could give a wrong state. */
export function listAmbiguousSeqs({ dbEventlog, schema }: Leader): number[] {
  const rows = dbEventlog.select<{ seqNumGlobal: number; name: string }>(
    `SELECT seqNumGlobal, name FROM ${SystemTables.EVENTLOG_META_TABLE} WHERE argsJson = '{}' AND seqNumClient = 0
     AND seqNumGlobal <= ${Eventlog.getBackendHeadFromDb(dbEventlog)} ORDER BY seqNumGlobal`,
  );
  const isNullable = (name: string) => !checkArgs(schema, { name: getOriginalName(name), args: null });
  const nullableNames = new Set([...new Set(rows.map(({ name }) => name))].filter(isNullable));
  return rows.filter(({ name }) => nullableNames.has(name)).map(({ seqNumGlobal }) => seqNumGlobal);
}

/**
 * Takes the ambiguous args from the server, which must have the local history, and makes the next start rebuild the
 * state. It then fails if the current state was built from wrong args. After any other failure, a later call retries.
 */
export function repairNullArgs(
  leader: Leader,
  log: RemoteLog,
  transactions: { runWhenIdle(effect: Effect.Effect<boolean>): Effect.Effect<boolean> },
): Effect.Effect<void, unknown> {
  const { dbEventlog, dbState } = leader;
  if (!hasFlag(dbEventlog, "ambiguous_args")) return Effect.void;
  const readNullSeqs = async (signal: AbortSignal) => {
    const [seqs, nullSeqs] = [listAmbiguousSeqs(leader), new Set<number>()];
    for await (const { records } of seqs[0] ? log.readBatches(seqs[0] - 1, seqs.at(-1), signal) : [])
      for (const { event } of records) if (decodeEvent(event).args === null) nullSeqs.add(event.seq);
    return seqs.filter((seq) => nullSeqs.has(seq));
  };
  const storeArgs = (seqs: readonly number[]) => {
    const isStateWrong = seqs.length > 0 && hasFlag(dbEventlog, "replayed_args");
    // In this order, a crash repeats the repair.
    removeFlag(dbState, "complete");
    dbEventlog.execute(`${SET_NULL_ARGS} WHERE seqNumClient = 0 AND seqNumGlobal IN (${seqs})`);
    for (const flag of ["ambiguous_args", "replayed_args"] as const) removeFlag(dbEventlog, flag);
    return isStateWrong;
  };
  const message = "the state was built from args that 0.4.0 stored as {} instead of null; open the store again";
  return Effect.tryPromise({ try: readNullSeqs, catch: (error) => error }).pipe(
    Effect.flatMap((seqs) => transactions.runWhenIdle(Effect.sync(() => storeArgs(seqs)))),
    Effect.flatMap((isStateWrong) => (isStateWrong ? Effect.fail(new LinealError("storage", message)) : Effect.void)),
  );
}
