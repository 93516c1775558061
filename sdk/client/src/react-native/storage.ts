import { openDatabaseAsync, type SQLiteStatement } from "expo-sqlite";
import type { StorageBackend } from "../storage/database.js";
import { sqliteStorage } from "../storage/sqlite.js";

/** Keeps the state in the database name of expo-sqlite, which nothing else may open. */
export function expoSqliteStorage(name: string, { directory }: { readonly directory?: string } = {}): StorageBackend {
  return sqliteStorage(async () => {
    // A shared connection would let a second store pass the lock.
    const database = await openDatabaseAsync(name, { useNewConnection: true }, directory);
    // Each native call waits for a turn of the JavaScript thread, and a prepared statement saves two.
    const statements = new Map<string, SQLiteStatement>();
    return {
      async execute(sql, parameters) {
        const statement = statements.get(sql) ?? (await database.prepareAsync(sql));
        statements.set(sql, statement);
        return (await statement.executeAsync(parameters)).getAllAsync();
      },
      async close() {
        // SQLite repeats the error of a statement's last run.
        for (const statement of statements.values()) await statement.finalizeAsync().catch(() => {});
        await database.closeAsync();
      },
    };
  });
}
