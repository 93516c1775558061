# K343: after an app copies its open SQLite file, a SQLite reader corrupts the file

Status: open

**Found** by an independent tester of the fixes of K5 and K6. Release 0.2.0 has it too.

**Symptom.** A device read its own file once and then committed in a loop. One `sqlite3 PATH .backup` always stopped the store with `storage`, and in 1 of 72 runs in Go it also lost 2 returned commits. With a reader that stays open during 100 commits, the file no longer opens, in both SDKs.

**Cause.** When the app's process closes any descriptor of the file, it loses SQLite's POSIX lock. `PATH-lock` still excludes other stores, but not other SQLite programs. Such a program considers itself the last connection when it closes. It then runs a checkpoint with its outdated index of the WAL, which the store has reused meanwhile, and deletes the WAL. The store detects that only after the damage.

**Fix.** None was attempted. In one run with the reader in `mode=ro`, both SDKs kept every commit.

**Test.** [`repro/sdk/sqlite-reader-after-copy-loses-commits`](../repro/sdk/sqlite-reader-after-copy-loses-commits/README.md).
