// SQLite's own POSIX lock ends when the process closes any descriptor of the file, as a copy does, and two
// simultaneous opens can both fail to get it. So the owner holds a flock on a separate file, as in the Go SDK.
import { closeSync, constants, openSync } from "node:fs";
import { LinealError } from "../errors.js";
import { loadSystemLocks } from "./system-locks.js";

/** Makes open deny all sharing on Windows. */
const UV_FS_O_EXLOCK = 0x10000000;
const LOCKED_ERROR_CODES = ["EAGAIN", "EBUSY", "SQLITE_BUSY"];

/** Returns the function that releases the lock. It is exported for @lineal/livestore, and may change with any version. */
export async function lockFile(path: string): Promise<() => void> {
  try {
    if (process.platform === "win32") return await acquireSqliteLock(`${path}-lock`);
    return (await loadSystemLocks()).lockWholeFile(`${path}-lock`);
  } catch (cause) {
    if (!LOCKED_ERROR_CODES.includes((cause as NodeJS.ErrnoException).code ?? "")) throw cause;
    throw new LinealError("locked", `another store has the SQLite file "${path}" open`, { cause });
  }
}

/** On Windows, SQLite's lock belongs to its file handle, so a copy of the file does not release it. */
async function acquireSqliteLock(lockPath: string): Promise<() => void> {
  const sqlite = await import("better-sqlite3").catch(() => undefined);
  if (!sqlite) {
    // A LiveStore app has no better-sqlite3. Unlike SQLite's lock, this one makes a copy of lockPath fail.
    const descriptor = openSync(lockPath, constants.O_CREAT | constants.O_RDWR | UV_FS_O_EXLOCK);
    return () => closeSync(descriptor);
  }
  const database = new sqlite.default(lockPath, { timeout: 0 });
  try {
    // Unlike EXCLUSIVE, IMMEDIATE does not conflict with the shared lock of a simultaneous open.
    database.exec("PRAGMA journal_mode = MEMORY; BEGIN IMMEDIATE");
    return () => database.close();
  } catch (error) {
    database.close();
    throw error;
  }
}
