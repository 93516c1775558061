import { getMessage, LinealError } from "../errors.js";
import {
  type Batch,
  type ByLog,
  type Database,
  DiskFullError,
  FORMAT_VERSION,
  LOG_NAMES,
  OLDEST_FORMAT_VERSION,
  type Row,
  type RowValue,
  type StorageBackend,
} from "./database.js";

/** "LNJS". The files of the Go SDK have another schema and another ID. */
const APPLICATION_ID = 0x4c4e4a53;

/** A driver converts the rows of one statement in one task. */
const PAGE_ROW_COUNT = 32;

export type SqliteRow = Record<string, unknown>;

/** One connection to a SQLite database, which nothing else uses. Calls are sequential. */
export interface SqliteDriver {
  /** Runs one statement with `?` parameters and returns its rows. A BLOB is a Uint8Array or an ArrayBuffer. */
  execute(sql: string, parameters: (number | string | Uint8Array)[]): SqliteRow[] | Promise<SqliteRow[]>;
  close(): void | Promise<void>;
  /** True if the driver makes a recovered WAL durable itself. Otherwise the first write restarts the WAL. */
  readonly recoversWal?: boolean;
}

/**
 * Keeps the state in the SQLite database that openDriver opens. It survives a crash or a power loss at
 * any instant. One store at a time can have it open; others get the error `locked`.
 */
export function sqliteStorage(openDriver: () => SqliteDriver | Promise<SqliteDriver>): StorageBackend {
  return {
    isExclusive: true,
    async open(initialRows) {
      const database = new SqliteDatabase(await openDriver());
      try {
        await database.initialize(initialRows);
        return database;
      } catch (cause) {
        await database.close();
        if (!/database is locked/.test(getMessage(cause))) throw cause;
        throw new LinealError("locked", "another store has the SQLite database open", { cause });
      }
    },
  };
}

class SqliteDatabase implements Database {
  #isWalDurable: boolean;

  constructor(readonly driver: SqliteDriver) {
    this.#isWalDurable = driver.recoversWal ?? false;
  }

  async #execute(sql: string, ...parameters: (number | RowValue)[]): Promise<SqliteRow[]> {
    return this.driver.execute(sql, parameters);
  }

  async initialize(initialRows: Batch["append"] | undefined): Promise<void> {
    await this.#execute("PRAGMA locking_mode = EXCLUSIVE");
    // A foreign file is recognized before anything modifies it.
    const [header] = await this.#execute(`SELECT application_id, user_version,
      (SELECT count(*) FROM sqlite_master) AS table_count FROM pragma_application_id, pragma_user_version`);
    const isNew = header?.table_count === 0;
    if (isNew && !initialRows) throw new Error("the SQLite database is empty");
    if (!isNew && header?.application_id !== APPLICATION_ID) {
      throw new LinealError("invalid", "the SQLite database belongs to another application");
    }
    const version = Number(header?.user_version);
    if (!isNew && (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION)) {
      throw new LinealError(
        "invalid",
        `format version is ${version}, this SDK supports ${OLDEST_FORMAT_VERSION} to ${FORMAT_VERSION}`,
      );
    }
    for (const setting of [
      "journal_mode = WAL",
      "synchronous = FULL",
      "fullfsync = ON",
      "journal_size_limit = 16777216",
      // A sync takes twice as long while the WAL file grows, so early checkpoints let it be reused sooner.
      "wal_autocheckpoint = 100",
    ]) {
      await this.#execute(`PRAGMA ${setting}`);
    }
    await this.#runTransaction(async () => {
      if (!isNew && version === FORMAT_VERSION) return;
      await this.#execute(`PRAGMA application_id = ${APPLICATION_ID}`);
      await this.#execute(`PRAGMA user_version = ${FORMAT_VERSION}`);
      for (const name of LOG_NAMES) {
        await this.#execute(
          `CREATE TABLE IF NOT EXISTS "${name}" (key INTEGER PRIMARY KEY AUTOINCREMENT, value BLOB NOT NULL)`,
        );
      }
      if (isNew && initialRows) await this.#applyBatch({ append: initialRows, deleteThrough: {}, readAfter: {} });
    });
    this.#isWalDurable ||= isNew;
  }

  /** After a failed sync, recovered frames may be only in the page cache, and a power loss would cut off later ones. */
  async #restartWal(): Promise<void> {
    await this.#execute("PRAGMA wal_checkpoint(TRUNCATE)");
    // SQLite syncs the truncation only with the next write.
    await this.#execute(`PRAGMA user_version = ${FORMAT_VERSION}`);
    this.#isWalDurable = true;
  }

  runBatch(batch: Batch): Promise<ByLog<Row[]>> {
    const isWrite = LOG_NAMES.some((name) => batch.append[name]?.length || batch.deleteThrough[name]);
    return this.#runTransaction(() => this.#applyBatch(batch), isWrite);
  }

  async #runTransaction<Result>(body: () => Promise<Result>, needsDurableWal = false): Promise<Result> {
    try {
      if (needsDurableWal && !this.#isWalDurable) await this.#restartWal();
      await this.#execute("BEGIN EXCLUSIVE");
      const result = await body();
      await this.#execute("COMMIT");
      return result;
    } catch (error) {
      // SQLite has already rolled back after an I/O error.
      await this.#execute("ROLLBACK").catch(() => {});
      const message = getMessage(error);
      throw /database or disk is full/.test(message) ? new DiskFullError(message, { cause: error }) : error;
    }
  }

  async #applyBatch({ append, deleteThrough, readAfter }: Batch): Promise<ByLog<Row[]>> {
    const result: ByLog<Row[]> = {};
    for (const name of LOG_NAMES) {
      const [deletedKey, knownKey] = [deleteThrough[name], readAfter[name]];
      for (const value of append[name] ?? []) await this.#execute(`INSERT INTO "${name}" (value) VALUES (?)`, value);
      if (deletedKey) await this.#execute(`DELETE FROM "${name}" WHERE key <= ?`, deletedKey);
      if (knownKey === undefined) continue;
      const rows: Row[] = [];
      const sql = `SELECT key, value FROM "${name}" WHERE key > ? ORDER BY key LIMIT ${PAGE_ROW_COUNT}`;
      for (let rowCount = PAGE_ROW_COUNT; rowCount === PAGE_ROW_COUNT;) {
        const page = await this.#execute(sql, rows.at(-1)?.key ?? knownKey);
        for (const { key, value } of page)
          rows.push({
            key: Number(key),
            value: typeof value === "string" ? value : new Uint8Array(value as ArrayBuffer),
          });
        rowCount = page.length;
      }
      result[name] = rows;
    }
    return result;
  }

  async close(): Promise<void> {
    await this.driver.close();
  }
}
