# K432: a node deletes the operator's files in `snapshots/`

Status: fixed

**Found** by an independent tester of the operator's tools. `--data-dir` named a directory that already had files in `snapshots/`. Within 35 s the node deleted them and a completed backup beside them, and logged nothing. Release 0.2.0 does the same. `RestrictDataDirectory` allows for a shared data directory.

**Cause.** `RemoveUnused` in `internal/server/snapshotstore` passes every entry to `cleanDirectory`, also one whose name is no hash of a store ID. That calls `os.RemoveAll` if the entry has no valid file `store`.

**Fix.** The cleanup enters only directories that are named like a SHA-256 hash. Without a valid file `store`, it deletes one only if all its entries have names that a node writes. The other recursive deletions of a node have fixed names of its own.

**Test.** `TestRemoveUnusedKeepsFilesOfOtherPrograms`, which failed before the fix.
