// LiveStore 0.4.0 rebuilds the state without a transaction, and takes a partial one for complete at the next start.
// See journal/k326-livestore-kill-during-rebuild.md.
import { LinealError } from "@lineal/client";
import { migrateDb, rematerializeFromEventlog, type SqliteDb } from "@livestore/common";
import { SystemTables } from "@livestore/common/schema";
import { Effect } from "@livestore/utils/effect";
import { type EventType, hasAnnotations } from "./changesets.js";
import type { Leader } from "./local-log.js";

/** laterTypes are the types of the events after the state's last changeset. */
export function isRebuildUnfinished({ dbState, schema }: Leader, laterTypes: readonly EventType[]): boolean {
  const { migrations, tables } = schema.state.sqlite;
  if (migrations.strategy !== "auto" || hasAnnotations(dbState)) return false;
  const rows = dbState.select<{ tableName: string }>(`SELECT tableName FROM ${SystemTables.SCHEMA_META_TABLE}`);
  const createdNames = new Set(rows.map(({ tableName }) => tableName));
  return (
    [...tables.keys()].some((name) => !createdNames.has(name)) ||
    laterTypes.some(({ name }) => schema.eventsDefsMap.has(name))
  );
}

/** Call it outside a transaction. Hooks can be asynchronous, so with any it leaves the rebuild to the next start. */
export function discardState({ dbState, schema }: Leader): void {
  dropTables(dbState);
  const { migrations } = schema.state.sqlite;
  if (migrations.strategy === "auto" && Object.values(migrations.hooks ?? {}).some(Boolean)) {
    throw new LinealError("storage", "the state of an unfinished rebuild was discarded; open the store again");
  }
}

export function rebuildState({ dbEventlog, dbState, materializeEvent, schema }: Leader): Effect.Effect<void, unknown> {
  const onProgress = () => Effect.void;
  return Effect.zipRight(
    migrateDb({ db: dbState, schema, onProgress }),
    rematerializeFromEventlog({ dbEventlog, schema, materializeEvent, onProgress }),
  );
}

function dropTables(database: SqliteDb): void {
  const objects = database.select<{ type: string; name: string }>(
    "SELECT type, name FROM sqlite_master WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*'",
  );
  database.execute("SAVEPOINT drop_tables");
  try {
    database.execute("PRAGMA defer_foreign_keys = ON");
    for (const { type, name } of objects) database.execute(`DROP ${type} IF EXISTS "${name.replaceAll('"', '""')}"`);
  } catch (error) {
    database.execute("ROLLBACK TO drop_tables");
    throw error;
  } finally {
    database.execute("RELEASE drop_tables");
  }
}
