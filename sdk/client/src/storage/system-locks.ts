// The lock calls of the C library, which Node.js lacks. journal/sqlite-lock-in-node.md compares the alternatives.
import { closeSync, openSync } from "node:fs";
import { getSystemErrorName } from "node:util";
import { getMessage } from "../errors.js";

const [LOCK_EX, LOCK_NB, LOCK_UN] = [2, 4, 8];
const is32Bit = process.arch === "arm" || process.arch === "ia32";

/** The constants of fcntl.h, and the fields of struct flock in their order. */
const RECORD_LOCK_ABIS = {
  linux: {
    F_SETLK: is32Bit ? 13 : 6,
    F_OFD_SETLK: 37,
    F_WRLCK: 1,
    F_UNLCK: 2,
    fields: { type: "short", whence: "short", start: "int64_t", length: "int64_t", pid: "int" },
  },
  darwin: {
    F_SETLK: 8,
    F_OFD_SETLK: 90,
    F_WRLCK: 3,
    F_UNLCK: 2,
    fields: { start: "int64_t", length: "int64_t", pid: "int", type: "short", whence: "short" },
  },
};

/**
 * Each method opens path, and returns the function that releases its lock. That lock belongs to the open file, so
 * the close of another descriptor does not end it. If another has a conflicting lock, the error has the code EAGAIN.
 */
export interface SystemLocks {
  /** Takes a flock on path, which it creates if needed. */
  lockWholeFile(path: string): () => void;
  /** Replaces this process's POSIX lock on one byte. The release also ends its other POSIX locks on path. */
  convertRecordLock(path: string, offset: number): () => void;
}

let systemLocks: Promise<SystemLocks> | undefined;

/** Rejects on a system other than Linux or macOS. */
export function loadSystemLocks(): Promise<SystemLocks> {
  systemLocks ??= bindSystemLocks();
  return systemLocks;
}

async function bindSystemLocks(): Promise<SystemLocks> {
  const platform = process.platform === "android" ? "linux" : process.platform;
  if (platform !== "linux" && platform !== "darwin")
    throw new Error(`a file lock needs Linux, macOS or Windows: ${platform} lacks F_OFD_SETLK`);
  const { default: koffi } = await import("koffi").catch((cause) => {
    const remedy = "install optional dependencies, and keep it out of a bundle";
    throw new Error(`a file lock needs the package "koffi"; ${remedy}: ${getMessage(cause)}`, { cause });
  });
  const { F_SETLK, F_OFD_SETLK, F_WRLCK, F_UNLCK, fields } = RECORD_LOCK_ABIS[platform];
  const library = koffi.load(null);
  const flock = library.func("int flock(int, int)");
  const fcntl = library.func(`int ${is32Bit ? "fcntl64" : "fcntl"}(int, int, ...)`);
  const lockPointer = koffi.pointer(koffi.struct(fields));

  /** Both functions return the result of their last system call. */
  type Call = (descriptor: number) => number;
  const openAndLock = (path: string, flags: string, callName: string, lock: Call, unlock: Call) => {
    const descriptor = openSync(path, flags, 0o600);
    if (lock(descriptor) !== 0) {
      const code = getSystemErrorName(-koffi.errno());
      closeSync(descriptor);
      throw Object.assign(new Error(`cannot lock "${path}": ${callName} failed with ${code}`), { code });
    }
    return () => {
      // The child process of another thread shares the open file until its exec, so the close may not end the lock.
      unlock(descriptor);
      closeSync(descriptor);
    };
  };
  return {
    lockWholeFile: (path) =>
      openAndLock(
        path,
        "a+",
        "flock",
        (descriptor) => flock(descriptor, LOCK_EX | LOCK_NB),
        (descriptor) => flock(descriptor, LOCK_UN),
      ),
    convertRecordLock(path, start) {
      const setLock = (descriptor: number, command: number, type: number): number =>
        fcntl(descriptor, command, lockPointer, { type, whence: 0, start, length: 1, pid: 0 });
      return openAndLock(
        path,
        "r+",
        "fcntl(F_OFD_SETLK)",
        (descriptor) => setLock(descriptor, F_SETLK, F_UNLCK) || setLock(descriptor, F_OFD_SETLK, F_WRLCK),
        (descriptor) => setLock(descriptor, F_OFD_SETLK, F_UNLCK),
      );
    },
  };
}
