// SQLite's POSIX lock ends when the app closes any descriptor of the file. Another SQLite program could then write,
// or copy outdated frames of the WAL into the file as it closes. An open file description lock outlasts that close.
// Node.js has no call for one, so the program perl takes it on a descriptor that it shares with this process.
import { closeSync, openSync } from "node:fs";
import type { Database } from "better-sqlite3";
import { LinealError } from "../errors.js";
import { runLockProgram, unlockAndClose } from "./lock-programs.js";

/** Each SQLite connection locks this byte briefly before its first read. */
const PENDING_BYTE_OFFSET = 1 << 30;

/** F_OFD_SETLKW, and a struct flock with F_WRLCK for that byte. On Windows, SQLite's lock belongs to its handle. */
const FCNTL_ARGUMENTS: Partial<Record<NodeJS.Platform, string>> = {
  linux: `38, my $lock = pack("s x6 q q x8", 1, ${PENDING_BYTE_OFFSET}, 1)`,
  darwin: `91, my $lock = pack("q q x4 s x2", ${PENDING_BYTE_OFFSET}, 1, 3)`,
};

/** It is above every errno, which is what perl exits with after an error. */
const READER_EXIT_CODE = 200;

/**
 * A reader can enter if the app copies the file before perl has its lock. F_OFD_GETLK then reports F_RDLCK (0) for
 * SQLite's shared bytes, on which the store has only a write lock. The constants are those of Linux.
 */
const READER_CHECK = `my $query = pack("s x6 q q x8", 1, ${PENDING_BYTE_OFFSET + 2}, 510);
  exit ${READER_EXIT_CODE} if fcntl(FILE, 36, $query) and unpack("s", $query) == 0`;

/** F_OFD_SETLK with F_UNLCK for the whole file, on Linux. */
const UNLOCK_SCRIPT = 'open(FILE, "+<&=3") and fcntl(FILE, 37, my $lock = pack("s x30", 2))';

/**
 * Keeps other SQLite programs out of database, which is in exclusive locking mode, if the system permits that.
 * The returned function must follow the close of database, because it ends SQLite's lock too.
 */
export async function pinSqliteLock(database: Database): Promise<() => void> {
  const fcntlArguments = FCNTL_ARGUMENTS[process.platform];
  if (!fcntlArguments) return () => {};
  const descriptor = openSync(database.name, "r+");
  const readerCheck = process.platform === "linux" ? READER_CHECK : "";
  const script = `alarm 1; open(FILE, "+<&=3") and fcntl(FILE, ${fcntlArguments}); ${readerCheck}`;
  // Without perl, the store has only SQLite's own lock.
  const result = await runLockProgram("perl", ["-e", script], descriptor).catch(() => undefined);
  if (!result) return () => closeSync(descriptor);
  const releaseLock = () => unlockAndClose("perl", ["-e", UNLOCK_SCRIPT], descriptor);
  if (result.exitCode !== READER_EXIT_CODE) return releaseLock;
  releaseLock();
  throw new LinealError("locked", `another program has the SQLite file "${database.name}" open`);
}

/** In exclusive locking mode, the connection would keep the pending byte after this change, and block pinSqliteLock. */
export function enterWalMode(database: Database): void {
  if (database.pragma("journal_mode", { simple: true }) === "wal") return;
  // The query takes the exclusive lock again.
  database.exec(`PRAGMA locking_mode = NORMAL; PRAGMA journal_mode = WAL;
    PRAGMA locking_mode = EXCLUSIVE; SELECT count(*) FROM sqlite_master`);
}
