# K601: the archive forgets the deletion of a store that was revived before

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** Make a backup. Delete a store, revive it and delete it again. A new cluster restores the backup and takes the archive over. A third restores the archive. Expected: the third cluster answers 410. Actual: it serves the store's 100 events, and `lineal restore URL` on the second lists no conflict. 4 of 4 runs.

**Cause** (commit b2886774). `internal/server/archive/deletion.go:151` takes any other `RevivalIndex` for a revival, also the 0 of a restored store. So the fix of K529 misses this case.

**Script.** `deletions/archive-forgets-second-deletion`, which the test has replaced.

**Fix.** Only a restore ID that no upload has seen ends a deletion. See [the archive's deletions](archived-deletion.md).

**Cost.** Up to 16 IDs in the archived head of a restored store.

**Test.** `TestOnlyALaterRestoreEndsADeletion`
