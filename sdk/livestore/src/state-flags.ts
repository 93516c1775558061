// Facts about a state database, in a table of that database, so that they are copied and reset with it.
import type { SqliteDb } from "@livestore/common";

/**
 * - `complete`: the state was built to the end of its last hook, and its schema passed checkSchema.
 * - `channel`: the state is a snapshot from a leader that serves a push channel.
 */
type Flag = "complete" | "channel";

const TABLE_NAME = "__lineal_flags";

export function hasFlag(database: SqliteDb, flag: Flag): boolean {
  return (
    database.select(`SELECT 1 FROM sqlite_master WHERE name = '${TABLE_NAME}'`).length > 0 &&
    database.select(`SELECT 1 FROM ${TABLE_NAME} WHERE name = '${flag}'`).length > 0
  );
}

export function addFlag(database: SqliteDb, flag: Flag): void {
  database.execute(`CREATE TABLE IF NOT EXISTS ${TABLE_NAME} (name TEXT PRIMARY KEY) STRICT`);
  database.execute(`INSERT OR IGNORE INTO ${TABLE_NAME} VALUES ('${flag}')`);
}

export function removeFlag(database: SqliteDb, flag: Flag): void {
  if (hasFlag(database, flag)) database.execute(`DELETE FROM ${TABLE_NAME} WHERE name = '${flag}'`);
}
