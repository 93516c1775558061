// The parts of the SDK that need Node.js.
import { mkdir, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import type { Statement } from "better-sqlite3";
import type { StorageBackend } from "./storage/database.js";
import { type SqliteDriver, type SqliteRow, sqliteStorage } from "./storage/sqlite.js";

/** Keeps the state in the SQLite file at path, which is created with its directory. It needs better-sqlite3. */
export function sqliteFileStorage(path: string): StorageBackend {
  return sqliteStorage(() => openSqliteFile(path));
}

/** Returns a SqliteDriver on better-sqlite3. */
export async function openSqliteFile(path: string): Promise<SqliteDriver> {
  const { default: Database } = await import("better-sqlite3");
  await mkdir(dirname(path), { recursive: true, mode: 0o700 });
  // SQLite would make the file readable for all users. An existing file must not
  // be opened here: closing it would release this process's POSIX locks on it.
  await writeFile(path, "", { flag: "wx", mode: 0o600 }).catch((error) => {
    if (error.code !== "EEXIST") throw error;
  });
  const database = new Database(path, { timeout: 0 });
  const statements = new Map<string, Statement>();
  return {
    execute(sql, parameters) {
      const statement = statements.get(sql) ?? database.prepare(sql);
      statements.set(sql, statement);
      if (statement.reader) return statement.all(parameters) as SqliteRow[];
      statement.run(parameters);
      return [];
    },
    close: () => void database.close(),
  };
}
