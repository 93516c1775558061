// SQLite's POSIX lock ends when the app closes any descriptor of the file. Another SQLite program could then write,
// or copy outdated frames of the WAL into the file as it closes. An open file description lock outlasts that close.
// Node.js has no call for one, so the program perl takes it on a descriptor that it shares with this process.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import type { Database } from "better-sqlite3";

/** Each SQLite connection locks this byte briefly before its first read. */
const PENDING_BYTE_OFFSET = 1 << 30;

/** F_OFD_SETLKW, and a struct flock with F_WRLCK for that byte. On Windows, SQLite's lock belongs to its handle. */
const FCNTL_ARGUMENTS: Partial<Record<NodeJS.Platform, string>> = {
  linux: `38, $lock = pack("s x6 q q x8", 1, ${PENDING_BYTE_OFFSET}, 1)`,
  darwin: `91, $lock = pack("q q x4 s x2", ${PENDING_BYTE_OFFSET}, 1, 3)`,
};

/**
 * Keeps other SQLite programs out of database, which is in exclusive locking mode, if the system permits that.
 * The returned function must follow the close of database, because it ends SQLite's lock too.
 */
export async function pinSqliteLock(database: Database): Promise<() => void> {
  const fcntlArguments = FCNTL_ARGUMENTS[process.platform];
  if (!fcntlArguments) return () => {};
  const descriptor = openSync(database.name, "r+");
  try {
    const script = `alarm 1; open(FILE, "+<&=3") and fcntl(FILE, ${fcntlArguments})`;
    await once(spawn("perl", ["-e", script], { stdio: ["ignore", "ignore", "ignore", descriptor] }), "close");
  } catch {
    // Without perl, the store has only SQLite's own lock.
  }
  return () => closeSync(descriptor);
}

/** In exclusive locking mode, the connection would keep the pending byte after this change, and block pinSqliteLock. */
export function enterWalMode(database: Database): void {
  if (database.pragma("journal_mode", { simple: true }) === "wal") return;
  // The query takes the exclusive lock again.
  database.exec(`PRAGMA locking_mode = NORMAL; PRAGMA journal_mode = WAL;
    PRAGMA locking_mode = EXCLUSIVE; SELECT count(*) FROM sqlite_master`);
}
