# K432: a node deletes the operator's files in `snapshots/`

Status: open

**Found** by an independent tester of the operator's tools. `--data-dir` named a directory that already had files in `snapshots/`. Within 35 s the node deleted them and a completed backup beside them, and logged nothing. Release 0.2.0 does the same. `RestrictDataDirectory` allows for a shared data directory.

**Cause.** `RemoveUnused` in `internal/server/snapshotstore` passes every entry to `cleanDirectory`, also one whose name is no hash of a store ID. That calls `os.RemoveAll` if the entry has no valid file `store`.

**Fix.** None was tried.

**Test.** `repro/tools/cleanup-deletes-foreign-files`.
