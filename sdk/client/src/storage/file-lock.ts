// SQLite's own POSIX lock ends when the process closes any descriptor of the file, as a copy does, and two
// simultaneous opens can both fail to get it. So the owner holds a flock on a separate file, as in the Go SDK.
// Node.js has no call for that, and each system needs another substitute.
import { closeSync, constants, openSync } from "node:fs";
import { getMessage, LinealError } from "../errors.js";
import { runLockProgram, unlockAndClose } from "./lock-programs.js";

/** Makes open take a flock on macOS and the BSDs. */
const O_EXLOCK = 0x20;
/** Makes open deny all sharing on Windows. */
const UV_FS_O_EXLOCK = 0x10000000;
const LOCKED_ERROR_CODES = ["EAGAIN", "EBUSY", "SQLITE_BUSY"];

/** Returns the function that releases the lock. It is exported for @lineal/livestore, and may change with any version. */
export async function lockFile(path: string): Promise<() => void> {
  try {
    return await (process.platform === "win32" ? acquireSqliteLock : acquireFlock)(`${path}-lock`);
  } catch (cause) {
    if (!LOCKED_ERROR_CODES.includes((cause as NodeJS.ErrnoException).code ?? "")) throw cause;
    throw new LinealError("locked", `another store has the SQLite file "${path}" open`, { cause });
  }
}

async function acquireFlock(lockPath: string): Promise<() => void> {
  const isBsd = /darwin|bsd/.test(process.platform);
  const flags = constants.O_CREAT | constants.O_RDWR | (isBsd ? constants.O_NONBLOCK | O_EXLOCK : 0);
  const descriptor = openSync(lockPath, flags, 0o600);
  try {
    if (isBsd) return () => closeSync(descriptor);
    if ((await runFlock(descriptor)) === "locked") return () => unlockAndClose("flock", ["-u", "3"], descriptor);
  } catch (cause) {
    closeSync(descriptor);
    const requirement = 'it requires the program "flock" of util-linux or BusyBox on PATH';
    throw new Error(`cannot lock "${lockPath}": ${requirement}: ${getMessage(cause)}`, { cause });
  }
  closeSync(descriptor);
  throw Object.assign(new Error(`flock "${lockPath}": held by another`), { code: "EAGAIN" });
}

async function runFlock(descriptor: number): Promise<"locked" | "busy"> {
  const { exitCode, signal, errorOutput } = await runLockProgram("flock", ["-x", "-n", "3"], descriptor);
  if (exitCode === 0) return "locked";
  if (exitCode === 1 && !errorOutput) return "busy";
  throw new Error(errorOutput.trim() || `flock ended with ${signal ?? `exit code ${exitCode}`}`);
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
