// SQLite applies a changeset row by row, and LiveStore omits a row that violates a unique index, as in the rollback of
// a swap. See journal/k440-livestore-unique-swap-diverges.md.
import type { SqliteDb } from "@livestore/common";
import { quoteIdentifier } from "./sql.js";
import { runInSavepoint } from "./trials.js";

const guardedDatabases = new WeakSet<SqliteDb>();

/** Makes the rollbacks of database exact. One that omits a row runs again without the unique indexes. */
export function guardRollbacks(database: SqliteDb): void {
  if (guardedDatabases.has(database)) return;
  guardedDatabases.add(database);
  const indexes = database.select<{ name: string; sql: string }>(
    "SELECT name, sql FROM sqlite_master WHERE type = 'index' AND sql GLOB 'CREATE UNIQUE *'",
  );
  if (indexes.length === 0) return;
  const { makeChangeset } = database;
  database.makeChangeset = (data) => {
    const changeset = makeChangeset.call(database, data);
    const applyAndCompare = () => {
      const session = database.session();
      try {
        makeChangeset.call(database, data).apply();
        // The recorded changes are a subset of data.
        return (session.changeset()?.length ?? 0) === data.length;
      } finally {
        session.finish();
      }
    };
    const applyWithoutIndexes = () => {
      for (const { name } of indexes) database.execute(`DROP INDEX ${quoteIdentifier(name)}`);
      changeset.apply();
      for (const { sql } of indexes) database.execute(sql);
    };
    const apply = () => {
      if (!runInSavepoint(database, applyAndCompare, Boolean))
        runInSavepoint(database, applyWithoutIndexes, () => true);
    };
    return { apply, invert: () => changeset.invert() };
  };
}
