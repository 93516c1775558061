# K343: after an app copies its open SQLite file, a SQLite reader corrupts the file

Status: fixed

**Found** by an independent tester of the fixes of K5 and K6. Release 0.2.0 has it too.

**Symptom.** A device read its own file once and then committed in a loop. One `sqlite3 PATH .backup` always stopped the store with `storage`, and in 1 of 72 runs in Go it also lost 2 returned commits. With a reader that stays open during 100 commits, the file no longer opens, in both SDKs.

**Cause.** When the app's process closes any descriptor of the file, it loses SQLite's POSIX lock. `PATH-lock` still excludes other stores, but not other SQLite programs. Such a program considers itself the last connection when it closes. It then runs a checkpoint with its outdated index of the WAL, which the store has reused meanwhile, and deletes the WAL. The store detects that only after the damage.

**Fix in Go.** Once SQLite has its exclusive lock, the SDK converts one of its bytes to an open file description lock (`F_OFD_SETLK`), which no other close releases. Every SQLite program then gets "database is locked". The code for macOS compiles, but was not run.

**Fix in Node.js,** which has no call for a record lock. The program `perl` takes the same kind of lock on a descriptor that it shares with the store. It cannot convert a byte of the store's POSIX lock, so it locks SQLite's pending byte, which every connection needs briefly before its first read. The store's own connection leaves that byte free, unless it changes the journal mode in exclusive locking mode, so it makes that change in normal mode.

**Failed attempt.** An empty directory at `PATH-shm` made the file read-only for other programs. It did not stop one in exclusive locking mode, and it broke scripts that copy or delete the files ([K385](k385-shm-directory-breaks-file-copies.md)).

**Open in 0.3.0.** Node.js without `perl`, as in Alpine images, has only SQLite's lock, and so have both SDKs on the BSDs. These options for Node.js were rejected by reasoning:

| Option | Reason |
|---|---|
| A read-only file at `PATH-shm` | It does not stop root. |
| A symbolic link there, or a directory at `PATH-journal` | After a kill, plain SQLite could not open the database. |
| Detect the lost lock in `/proc`, and reconnect | An asynchronous copy and the other program's open can both happen within one transaction. |
| The program `flock` | On Linux, its lock does not conflict with SQLite's. |
| Stop the store once `PATH-shm` appears | Its close runs a checkpoint, which can overlap the other program's. |

**Test.** `TestSQLiteProgramsAreExcludedAfterCopyOfDirectory`, and "after a copy of the directory, another program's … changes nothing" in `sqlite-file.test.ts`, failed without the fix. The case without `perl` is an expected failure there. The script (`repro/sdk/sqlite-reader-after-copy-loses-commits` in commit 5cb4282) and its control hold. In 3 runs, a Go device copied its file in a loop beside over 2,400 runs of `sqlite3`, and kept all 4,010 commits. After a Node.js device had read its file, all 344 runs of `sqlite3` got "database is locked", in both locking modes.

**Cost.** One descriptor for each open store. In Node.js, an open took 18 and 21 ms with `perl`, and 15 and 16 ms without (two medians of 41 opens, on a busy machine).

**Fix in 0.4.0.** Node.js [makes the system calls itself](sqlite-lock-in-node.md), and both SDKs fail an open without the lock.
