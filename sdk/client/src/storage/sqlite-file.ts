// SQLite files on Node.js. SQLite keeps writing to a deleted file, so each transaction checks the files.
import {
  type BigIntStats,
  chmodSync,
  closeSync,
  existsSync,
  mkdirSync,
  openSync,
  realpathSync,
  statSync,
} from "node:fs";
import { dirname, isAbsolute } from "node:path";
import type { Database, Statement } from "better-sqlite3";
import { LinealError } from "../errors.js";
import { CheckpointMarkers } from "./checkpoint-markers.js";
import type { StorageBackend } from "./database.js";
import { lockFile } from "./file-lock.js";
import { type SqliteDriver, type SqliteRow, sqliteStorage } from "./sqlite.js";
import { enterWalMode, pinSqliteLock } from "./sqlite-lock.js";
import { WalReader } from "./wal-reader.js";

/** The WAL is copied into the database after this many transactions, or when it grows beyond MAX_WAL_SIZE bytes. */
const MAX_WAL_TRANSACTION_COUNT = 32;
const MAX_WAL_SIZE = 1 << 20;

/** Keeps the state in the SQLite file at path, which is created with its directory. It needs better-sqlite3. */
export function sqliteFileStorage(path: string): StorageBackend {
  const storage = sqliteStorage(() => openSqliteFile(path));
  return {
    ...storage,
    async open(initialRows) {
      if (!initialRows && !existsSync(path)) throw new Error(`"${path}" does not exist`);
      return storage.open(initialRows);
    },
  };
}

/** Returns a SqliteDriver on better-sqlite3. */
export async function openSqliteFile(path: string): Promise<SqliteDriver> {
  // better-sqlite3 trims the path.
  if (!/\S$/.test(path)) throw new LinealError("invalid", `the path "${path}" is empty or ends with white space`);
  const { default: Database } = await import("better-sqlite3");
  // An existing file is not opened: closing it would release SQLite's lock, which keeps other programs out.
  if (!existsSync(path)) {
    mkdirSync(dirname(path), { recursive: true, mode: 0o700 });
    // SQLite would make the file readable for all users.
    closeSync(openSync(path, "a", 0o600));
  }
  const realPath = realpathSync.native(path);
  const releaseLock = await lockFile(realPath);
  try {
    // Unlike resolve, this keeps the meaning of ".." after a symbolic link.
    const absolutePath = isAbsolute(path) ? path : `${process.cwd()}/${path}`;
    const files = [
      new WatchedFile(absolutePath),
      new WatchedFile(`${realPath}-wal`),
      new WatchedFile(`${realPath}-lock`),
    ] as const;
    return createDriver(new Database(realPath, { timeout: 0 }), files, releaseLock);
  } catch (error) {
    releaseLock();
    throw error;
  }
}

function createDriver(
  database: Database,
  files: readonly [main: WatchedFile, wal: WatchedFile, lock: WatchedFile],
  releaseLock: () => void,
): SqliteDriver {
  const statements = new Map<string, Statement>();
  const [mainFile, walFile, lock] = files;
  const markers = new CheckpointMarkers(database);
  const walReader = new WalReader(walFile.path);
  let walTransactionCount = 0;
  /** The WAL's length after the last write, or 0 after a checkpoint. */
  let walFrameCount = 0;
  let initialChangeCount: unknown;
  let isFirstTransaction = true;
  let releasePinnedLock: (() => void) | undefined;
  const runStatement = (sql: string, parameters: unknown[] = []): SqliteRow[] => {
    const statement = statements.get(sql) ?? database.prepare(sql);
    statements.set(sql, statement);
    if (statement.reader) return statement.all(parameters) as SqliteRow[];
    statement.run(parameters);
    return [];
  };
  const readChangeCount = (): unknown => runStatement("SELECT total_changes() AS count")[0]?.count;
  /** Without automatic checkpoints a transaction writes only the WAL, so a change of the main file is another's. */
  const commitTransaction = () => {
    database.pragma("wal_autocheckpoint = 0");
    // A transaction that only reads must work on a full disk, and gets no marker.
    let nonce: Buffer | undefined;
    if (readChangeCount() === initialChangeCount) runStatement("COMMIT");
    else nonce = markers.commitWithMarker();
    mainFile.checkState();
    // The first transaction may change the schema, which total_changes does not count.
    if (!nonce && !isFirstTransaction) walFile.checkState();
    const previousWalSize = walFile.size;
    for (const file of [walFile, lock]) file.recordState();
    if (nonce) {
      // The transaction changes the WAL's size and time itself, so only the content can show another writer.
      const frameCount = walReader.countRecoverableFrames(nonce);
      if (frameCount <= walFrameCount) throw walFile.createModifiedError();
      walFrameCount = frameCount;
    }
    if (isFirstTransaction) {
      isFirstTransaction = false;
      // The next checkpoint needs a marker that is only in the main file. The store has not read its state yet.
      markers.tryCreateFirstMarker();
      markers.resumeCycle((storedNonce) => {
        walFrameCount = walReader.countRecoverableFrames(storedNonce);
        return walFrameCount > 0;
      });
      walFile.recordState();
      runCheckpoint();
    } else if (
      ++walTransactionCount >= MAX_WAL_TRANSACTION_COUNT ||
      walFile.size > Math.max(previousWalSize, MAX_WAL_SIZE)
    ) {
      runCheckpoint();
    }
  };
  const runCheckpoint = () => {
    walTransactionCount = 0;
    // The checkpoint changes the file's size and time itself, so only the content can show another writer.
    const readContent = () => readLastKeys(database) + markers.readMarkers();
    const expectedContent = readContent();
    mainFile.checkState();
    const isComplete = tryCheckpoint(database, "PASSIVE");
    mainFile.recordState();
    if (readContent() !== expectedContent) throw mainFile.createModifiedError();
    if (!isComplete) return;
    markers.startCycle();
    walFrameCount = 0;
  };
  return {
    execute(sql, parameters) {
      if (!database.inTransaction) for (const file of files) file.checkState();
      if (sql === "COMMIT") {
        commitTransaction();
        // A foreign file is refused before the first commit, and keeps its permissions.
        for (const file of files) file.removeWorldAccess();
        return [];
      }
      // A foreign file is refused before this statement.
      const needsPinnedLock = sql === "PRAGMA journal_mode = WAL" && !releasePinnedLock;
      if (needsPinnedLock) enterWalMode(database);
      const rows = runStatement(sql, parameters);
      if (sql.startsWith("BEGIN")) initialChangeCount = readChangeCount();
      if (!database.inTransaction) for (const file of files) file.recordState();
      if (!needsPinnedLock) return rows;
      return pinSqliteLock(database).then((release) => {
        releasePinnedLock = release;
        return rows;
      });
    },
    close() {
      if (!database.open) return;
      // SQLite would leave the WAL of a moved database behind, and apply it to the next file of that name.
      tryCheckpoint(database, "TRUNCATE");
      walReader.close();
      database.close();
      releasePinnedLock?.();
      releaseLock();
    },
  };
}

/** Reads the last key of each log, bypassing SQLite's cache. Every write changes one. */
function readLastKeys(database: Database): string {
  database.pragma("shrink_memory");
  return JSON.stringify(database.prepare("SELECT * FROM sqlite_sequence").all());
}

function tryCheckpoint(database: Database, mode: "PASSIVE" | "TRUNCATE"): boolean {
  try {
    database.pragma(`wal_checkpoint(${mode})`);
    return true;
  } catch {
    // The WAL keeps the commits.
    return false;
  }
}

class WatchedFile {
  /** The state after the last transaction. It is undefined until the file exists. */
  #stats: BigIntStats | undefined;

  constructor(readonly path: string) {}

  get size(): number {
    return Number(this.#stats?.size ?? 0);
  }

  #statSameFile(): BigIntStats | undefined {
    const stats = statSync(this.path, { bigint: true, throwIfNoEntry: false });
    if (this.#stats && (stats?.ino !== this.#stats.ino || stats.dev !== this.#stats.dev))
      throw new Error(`"${this.path}" was deleted, renamed or replaced while the store was open`);
    return stats;
  }

  recordState(): void {
    this.#stats = this.#statSameFile();
  }

  checkState(): void {
    if (!this.#stats) return;
    const stats = this.#statSameFile();
    // Windows may update the modification time of an open file at any later time.
    if (stats?.size !== this.#stats.size || (process.platform !== "win32" && stats.mtimeNs !== this.#stats.mtimeNs))
      throw this.createModifiedError();
  }

  createModifiedError(): Error {
    return new Error(`"${this.path}" was modified by another writer while the store was open`);
  }

  removeWorldAccess(): void {
    const mode = Number(this.#stats?.mode ?? 0);
    try {
      if (mode & 0o007 && process.platform !== "win32") chmodSync(this.path, mode & 0o770);
    } catch {
      // Not every file system has permissions.
    }
  }
}
