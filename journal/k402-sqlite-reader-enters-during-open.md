# K402: a copy during a Node.js open admits a SQLite reader

Status: fixed

**Found** by an independent tester of the fixes of [K343](k343-sqlite-reader-after-copy.md) and K385. Release 0.2.0 has it too, as a case of K343.

**Symptom.** An app copied its file in a loop during `openStore`, while another process queried it every millisecond. Within 4 opens, in 4 of 4 runs, the reader deleted the WAL, and the store stopped with `storage`. Three of those files were checked and had every returned commit, but K343's damage is possible.

**Cause.** A copy ends SQLite's lock, and `perl` takes its own a few milliseconds after SQLite. That lock stops only new connections. A reader that has entered meanwhile needs no pending byte for the checkpoint of its close. A reader with SQLite 3.40 did not show it; that of `better-sqlite3` 12 does.

**Fix.** On Linux, `perl` then tests SQLite's shared bytes. If another connection has a read lock there, the open fails with `locked`. The script also declares its variables now: with `PERL5OPT=-Mstrict` it did not compile, so the store had no record lock.

**Open in 0.3.0.** macOS, where the test could not be run, and a program with a write lock at that instant, as in exclusive locking mode. Only the process ID distinguishes its lock from the store's. A comparison was not tried: on a file system that reports another ID, every open would fail.

**Test.** "an open fails if a copy admits a reader before perl runs" and "PERL5OPT=-Mstrict does not admit another SQLite program" in `sqlite-file.test.ts` failed without the fix. In `repro/sdk/sqlite-reader-enters-during-open`, normal mode holds and exclusive mode fails, in 4 of 4 runs.

**Cost.** One more `fcntl` for each open.

**Fix in 0.4.0.** The [new lock](sqlite-lock-in-node.md) conflicts with every reader. The test is "an open fails if a copy admits a reader", in both locking modes.
