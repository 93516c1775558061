// SQLite's POSIX lock ends when the app closes any descriptor of the file, and Node.js cannot take a record lock.
// Another SQLite program could then write, or copy outdated frames of the WAL into the file as it closes.
// For both it needs a writable PATH-shm, which a connection in exclusive locking mode does not use.
import { lstatSync, mkdirSync, rmdirSync, unlinkSync } from "node:fs";

const createdDirectories = new Set<ShmDirectory>();

function removeAllDirectories(): void {
  for (const directory of createdDirectories) directory.remove();
}

/** An empty directory at PATH-shm, which makes the database read-only for other SQLite programs. */
export class ShmDirectory {
  constructor(readonly path: string) {}

  /** Returns undefined if path does not exist. */
  #isDirectory(): boolean | undefined {
    return lstatSync(this.path, { throwIfNoEntry: false })?.isDirectory();
  }

  /** The caller must have just taken SQLite's exclusive lock, so that no other program uses a file at path. */
  tryReplaceFile(): void {
    try {
      if (this.#isDirectory() === false) unlinkSync(this.path);
      this.ensureCreated();
    } catch {
      // A store must open on a full disk. Its first write reports the error.
    }
  }

  ensureCreated(): void {
    // On Windows, SQLite's lock belongs to its file handle.
    if (process.platform === "win32") return;
    if (!this.#isDirectory()) mkdirSync(this.path, 0o750);
    if (createdDirectories.size === 0) process.on("exit", removeAllDirectories);
    createdDirectories.add(this);
  }

  remove(): void {
    if (!createdDirectories.delete(this)) return;
    if (createdDirectories.size === 0) process.off("exit", removeAllDirectories);
    try {
      rmdirSync(this.path);
    } catch {
      // The app has deleted or moved the files.
    }
  }
}
