// SQLite files on Node.js. SQLite keeps writing to a deleted file, so each transaction checks the files.
import {
  type BigIntStats,
  chmodSync,
  closeSync,
  existsSync,
  fsyncSync,
  mkdirSync,
  openSync,
  readFileSync,
  realpathSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { dirname, isAbsolute } from "node:path";
import type { Database, Statement } from "better-sqlite3";
import { LinealError } from "../errors.js";
import { CheckpointMarkers } from "./checkpoint-markers.js";
import { DiskFullError, type StorageBackend } from "./database.js";
import { lockFile } from "./file-lock.js";
import { type SqliteDriver, type SqliteRow, sqliteStorage } from "./sqlite.js";
import { loadSystemLocks, type SystemLocks } from "./system-locks.js";
import { WalReader } from "./wal-reader.js";

/** The WAL is copied into the database after this many transactions, or when it grows beyond MAX_WAL_SIZE bytes. */
const MAX_WAL_TRANSACTION_COUNT = 32;
const MAX_WAL_SIZE = 1 << 20;
/** The first of the 510 bytes that each SQLite connection locks before it reads. */
const SHARED_LOCK_OFFSET = (1 << 30) + 2;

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
  // On Windows, SQLite's lock belongs to its handle.
  const locks = process.platform === "win32" ? undefined : await loadSystemLocks();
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
    return createDriver(new Database(realPath, { timeout: 0 }), files, locks, releaseLock);
  } catch (error) {
    releaseLock();
    throw error;
  }
}

function createDriver(
  database: Database,
  files: readonly [main: WatchedFile, wal: WatchedFile, lock: WatchedFile],
  locks: SystemLocks | undefined,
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
  let isReadOnly = false;
  let isWalDurable = false;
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
    else if (isReadOnly)
      throw new DiskFullError(`"${mainFile.path}" is read-only until it is opened with free disk space`);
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
      // A checkpoint notices an overwrite only by a marker in the main file. The store has not read its state yet.
      const hasMarker = markers.tryCreateFirstMarker();
      walFile.recordState();
      isReadOnly = !runCheckpoint() || !hasMarker;
    } else if (
      ++walTransactionCount >= MAX_WAL_TRANSACTION_COUNT ||
      walFile.size > Math.max(previousWalSize, MAX_WAL_SIZE)
    ) {
      runCheckpoint();
    }
  };
  /** Returns false if the WAL still has the commits, as on a full disk. */
  const runCheckpoint = (): boolean => {
    walTransactionCount = 0;
    if (!isWalDurable) {
      isWalDurable = tryRewriteWal(walFile.path);
      walFile.recordState();
      if (!isWalDurable) return false;
    }
    // The checkpoint changes the file's size and time itself, so only the content can show another writer.
    const readContent = () => readLastKeys(database) + markers.readMarkers();
    const expectedContent = readContent();
    mainFile.checkState();
    const isComplete = tryCheckpoint(database, "PASSIVE");
    mainFile.recordState();
    if (readContent() !== expectedContent) throw mainFile.createModifiedError();
    if (!isComplete) return false;
    markers.startCycle();
    walFrameCount = 0;
    return true;
  };
  return {
    recoversWal: true,
    execute(sql, parameters) {
      if (!database.inTransaction) for (const file of files) file.checkState();
      if (sql === "COMMIT") {
        commitTransaction();
        // A foreign file is refused before the first commit, and keeps its permissions.
        for (const file of files) file.removeWorldAccess();
        return [];
      }
      const rows = runStatement(sql, parameters);
      // A foreign file is refused before this statement, after which SQLite keeps its exclusive lock.
      if (sql === "PRAGMA journal_mode = WAL" && locks) releasePinnedLock ??= pinSqliteLock(database, locks);
      if (sql.startsWith("BEGIN")) initialChangeCount = readChangeCount();
      if (!database.inTransaction) for (const file of files) file.recordState();
      return rows;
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

/**
 * SQLite's POSIX lock ends when the app closes any descriptor of the file. Another SQLite program could then write,
 * or copy outdated frames of the WAL into the file as it closes. So one byte gets a lock that outlasts such a close,
 * while the others exclude those programs. The returned function must follow the close of database.
 */
function pinSqliteLock(database: Database, locks: SystemLocks): () => void {
  try {
    return locks.convertRecordLock(database.name, SHARED_LOCK_OFFSET);
  } catch (cause) {
    if ((cause as NodeJS.ErrnoException).code !== "EAGAIN") throw cause;
    throw new LinealError("locked", `another program has the SQLite file "${database.name}" open`, { cause });
  }
}

/** Reads the last key of each log, bypassing SQLite's cache. Every write changes one. */
function readLastKeys(database: Database): string {
  database.pragma("shrink_memory");
  return JSON.stringify(database.prepare("SELECT * FROM sqlite_sequence").all());
}

/**
 * Makes the frames that SQLite has recovered durable. A failed sync leaves them in the page cache, marked clean.
 * After a checkpoint and a power loss, the older frames on the disk would hide a part of their pages.
 */
function tryRewriteWal(path: string): boolean {
  let descriptor: number | undefined;
  try {
    descriptor = openSync(path, "r+");
    writeFileSync(descriptor, readFileSync(path));
    fsyncSync(descriptor);
    return true;
  } catch {
    return false;
  } finally {
    if (descriptor !== undefined) closeSync(descriptor);
  }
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
