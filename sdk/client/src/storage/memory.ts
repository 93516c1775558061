import { type Batch, type ByLog, type Database, LOG_NAMES, type Row, type StorageBackend } from "./database.js";

/** Stores nothing: pending events are lost with the store. It suits tests and devices that only read. */
export function memoryStorage(): StorageBackend {
  return {
    async open(initialRows) {
      if (!initialRows) throw new Error("a memory storage ends with its store");
      const database = new MemoryDatabase();
      await database.runBatch({ append: initialRows, deleteThrough: {}, readAfter: {} });
      return database;
    },
  };
}

class MemoryDatabase implements Database {
  readonly isPersistent = false;
  readonly #logs = LOG_NAMES.map((name) => ({ name, lastKey: 0, rows: [] as Row[] }));

  async runBatch({ append, deleteThrough, readAfter }: Batch): Promise<ByLog<Row[]>> {
    const result: ByLog<Row[]> = {};
    for (const log of this.#logs) {
      const getIndexAfter = (key: number) => Math.max(0, key - (log.lastKey - log.rows.length));
      for (const value of append[log.name] ?? []) log.rows.push({ key: ++log.lastKey, value });
      log.rows.splice(0, getIndexAfter(deleteThrough[log.name] ?? 0));
      result[log.name] = log.rows.slice(getIndexAfter(readAfter[log.name] ?? log.lastKey));
    }
    return result;
  }

  async close(): Promise<void> {}
}
