# K343: after an app copies its open SQLite file, a SQLite reader corrupts the file

Status: partly fixed

**Found** by an independent tester of the fixes of K5 and K6. Release 0.2.0 has it too.

**Symptom.** A device read its own file once and then committed in a loop. One `sqlite3 PATH .backup` always stopped the store with `storage`, and in 1 of 72 runs in Go it also lost 2 returned commits. With a reader that stays open during 100 commits, the file no longer opens, in both SDKs.

**Cause.** When the app's process closes any descriptor of the file, it loses SQLite's POSIX lock. `PATH-lock` still excludes other stores, but not other SQLite programs. Such a program considers itself the last connection when it closes. It then runs a checkpoint with its outdated index of the WAL, which the store has reused meanwhile, and deletes the WAL. The store detects that only after the damage.

**Fix in Go.** Once SQLite has its exclusive lock, the SDK converts one of its bytes to an open file description lock (`F_OFD_SETLK`), which no other close releases. Every SQLite program then gets "database is locked". The code for macOS compiles, but was not run.

**Fix in Node.js,** which has no call for a record lock. While the store is open, `PATH-shm` is an empty directory. The store's connection is in exclusive locking mode and does not use that path. Another program can open it only for reading, and SQLite then refuses its writes and checkpoints. After a kill the directory stays until the next open and close; SQLite 3.40 and 3.53 read every commit meanwhile.

**What remains.** In Node.js, a program that sets `locking_mode = EXCLUSIVE` before its first query needs no `PATH-shm`, and can still corrupt the file. A store of release 0.2.0 is one. In Go, the BSDs lack the lock. These options for Node.js were rejected by reasoning:

| Option | Reason |
|---|---|
| A read-only file at `PATH-shm` | It does not stop root. |
| A symbolic link there, or a directory at `PATH-journal` | After a kill, plain SQLite could not open the database. |
| Detect the lost lock in `/proc`, and reconnect | An asynchronous copy and the other program's open can both happen within one transaction. |
| The program `flock` | On Linux, its lock does not conflict with SQLite's. |

**Test.** `TestSQLiteProgramsAreExcludedAfterCopyOfDirectory`, and "after a copy of the directory, another program's … changes nothing" in `sqlite-file.test.ts`, failed without the fix. The exclusive reader is an expected failure there. The script (`repro/sdk/sqlite-reader-after-copy-loses-commits` in commit 5cb4282) and its control hold. In 3 runs for each SDK, a device copied its file in a loop beside over 2,400 runs of `sqlite3`, and kept all 4,010 commits.

**Cost.** In Go, one descriptor for each open store. In Node.js, one `lstat` for each write, a write fails if the disk has no room for the directory, and code that copies or deletes `PATH-shm` must accept a directory.
