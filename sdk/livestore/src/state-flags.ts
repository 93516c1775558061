// Facts about a database, in a table of that database, so that they are copied and reset with it.
import type { SqliteDb } from "@livestore/common";
import { bindValues } from "./sql.js";

/**
 * - `complete`: the state was built to the end of its last hook, and its schema passed checkSchema.
 * - `channel`: the state is a snapshot from a leader that serves a push channel.
 * - `inexact_args`: the event log is from 0.4.0 or earlier, and had a {}, which those releases also stored for null.
 */
type Flag = "complete" | "channel" | "inexact_args";

/**
 * - `definitions`, in a snapshot: the result of listDefinitions for the leader's schema.
 * - `tables`, in the event log: the hash of the tables of the last leader. Each hash has its own state file.
 */
type Key = "definitions" | "tables";

const TABLE_NAME = "__lineal_flags";

export function hasFlag(database: SqliteDb, flag: Flag): boolean {
  return readNames(database).includes(flag);
}

export function addFlag(database: SqliteDb, flag: Flag | `${Key}=${string}`): void {
  database.execute(`CREATE TABLE IF NOT EXISTS ${TABLE_NAME} (name TEXT PRIMARY KEY) STRICT`);
  database.execute(`INSERT OR IGNORE INTO ${TABLE_NAME} VALUES (?)`, bindValues(flag));
}

export function removeFlag(database: SqliteDb, flag: Flag): void {
  if (hasFlag(database, flag)) database.execute(`DELETE FROM ${TABLE_NAME} WHERE name = '${flag}'`);
}

export function readValue(database: SqliteDb, key: Key): string | undefined {
  return readNames(database)
    .find((name) => name.startsWith(`${key}=`))
    ?.slice(key.length + 1);
}

export function writeValue(database: SqliteDb, key: Key, value: string): void {
  const name = `${key}=${value}` as const;
  addFlag(database, name);
  database.execute(`DELETE FROM ${TABLE_NAME} WHERE name GLOB '${key}=*' AND name != ?`, bindValues(name));
}

function readNames(database: SqliteDb): string[] {
  if (database.select(`SELECT 1 FROM sqlite_master WHERE name = '${TABLE_NAME}'`).length === 0) return [];
  return database.select<{ name: string }>(`SELECT name FROM ${TABLE_NAME}`).map(({ name }) => name);
}
