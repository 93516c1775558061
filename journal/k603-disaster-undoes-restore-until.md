# K603: after a disaster, a device undoes `restore --until`

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** A device commits 5 events. Delete the store, and revive it `--until` the third. Destroy the nodes, run `init --from --take-over`, and let the device recover. Expected: the store keeps 3 events. Actual: the restored store has 3, and the recovery commits the other 2 again. 3 of 3 runs. One push before the disaster prevents it.

**Cause** (commit b2886774). `internal/server/archive/compare.go:69` ignores removals, so `upload.go:148` returns before it uploads them. So the fix in 0a0c45d2 misses this case.

**Script.** `deletions/disaster-undoes-restore-until`, which the test has replaced.

**Fix.** Since ae311481, the uploader adds the removal keys to the timeline of the [restore point](restore-point.md).

**Cost.** None.

**Test.** `TestRestoreOmitsTheEventsThatARevivalHasLeftOut`
