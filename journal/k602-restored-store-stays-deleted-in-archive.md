# K602: a store that `restore --store` has brought back stays deleted in the archive

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** Make a backup, and then fill and delete a store. A new cluster restores the backup, takes the archive over and runs `restore --store`, which adds 100 events. Destroy it, and run `init --from --take-over`. Expected: the store has its 100 events. Actual: it answers 410, and its grace period runs. Before the disaster, the status showed no problem. A push would have repaired the archive. 3 of 3 runs. 0.4.0 restores the events.

**Cause** (commit b2886774). The second cluster's store is empty and not deleted, so the command starts no revival. `internal/server/archive/deletion.go:151` counts restored events as no new ones, and keeps the deletion. That rule is from bcf36358.

**Script.** `deletions/restored-store-stays-deleted-in-archive`, which the test has replaced.

**Fix.** Every `restore --store` records a restore ID, also for a store that was not deleted and with `--as`. The status names a store that is open in the cluster and deleted in the archive. See [the archive's deletions](archived-deletion.md).

**Cost.** One replicated value for each store that was ever restored in that way.

**Test.** `TestOnlyALaterRestoreEndsADeletion`
