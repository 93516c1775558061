import { setImmediate as waitForTask } from "node:timers/promises";
import Database from "better-sqlite3";
import type { SqliteDriver } from "../../src/index.js";
import type { SqliteRow } from "../../src/storage/sqlite.js";

/** Has the form of a React Native driver: asynchronous, with ArrayBuffers and only SQLite's lock. It can fail a statement. */
export async function openAsyncDriver(path: string, isFailing = (_sql: string) => false): Promise<SqliteDriver> {
  await waitForTask();
  const database = new Database(path, { timeout: 0 });
  return {
    async execute(sql, parameters) {
      await waitForTask();
      if (isFailing(sql)) throw new Error("disk I/O error");
      const statement = database.prepare(sql);
      if (!statement.reader) statement.run(parameters);
      return ((statement.reader ? statement.all(parameters) : []) as SqliteRow[]).map((row) =>
        row.value instanceof Uint8Array ? { ...row, value: new Uint8Array(row.value).buffer } : row,
      );
    },
    async close() {
      await waitForTask();
      database.close();
    },
  };
}
