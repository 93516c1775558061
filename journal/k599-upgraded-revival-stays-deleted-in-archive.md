# K599: a revival across the upgrade stays deleted in the archive

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** On 0.4.0, delete a store and kill its `restore --store` before the last request. Upgrade, and repeat the command. Destroy the nodes, and run `init --from --take-over`. Expected: the store has its 100 events. Actual: it answers 410, and its grace period runs. Before the disaster, the status showed no problem. A push would have repaired the archive. 4 of 4 runs.

**Cause** (commit b2886774). A revival that 0.4.0 began has `RevivalIndex` 0 (`internal/storage/apply.go:245`), so `internal/server/archive/deletion.go:151` takes the open store for a lost deletion. That rule is from bcf36358.

**Script.** `deletions/upgraded-revival-stays-deleted-in-archive`, which the test has replaced.

**Fix.** The end of a revival records a restore ID, whoever has begun it. If 0.4.0 has also ended it, the first upload after the upgrade ends the deletion, as that version's would have. See [the archive's deletions](archived-deletion.md).

**Cost.** One more write of each manifest at the upgrade.

**Test.** `TestRevivalEndsEitherWithARestoreIDOrAborted` and `TestRevivalBeforeAnUpgradeEndsADeletion`
