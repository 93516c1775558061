# K605: a revival from an unrelated cluster trusts old sequence numbers

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** Delete a store and revive it from its own backup. Delete it again, and revive it from the backup of another cluster, which has other events. Read with `after_seq=50`. The read continues in the other history instead of getting `cursor_required`.

**Cause** (commit b2886774). `internal/core/leader/revival.go:59` takes any cut for proof that the source is related. By reading, every store has one after a restore in its partition. So the fix in c08b131b misses this case.

**Script.** `deletions/unrelated-revival-trusts-numbers`, which the test has replaced.

**Fix.** Only the cluster's own backup or archive counts as related. Nothing records which cluster another one was restored from.

**Cost.** After a disaster, a store that is revived from a backup of the former cluster refuses every number but 0. An archive that was taken over is the cluster's own.

**Test.** `TestRevivalFromAnotherClusterTrustsNoNumber`
