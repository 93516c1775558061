# K665: an interrupted revival of a purged store is never aborted

Status: fixed

**Found** by an independent tester of the archive's deletions and of a single node's growth.

**How it showed.** The nodes do not evict. A store is backed up and deleted, and the archive purges it. `restore --store` from the backup is killed before its last request. Expected: the store is deleted again after the grace period. Actual: after five grace periods, `lineal status` still names the unfinished revival, whose events stay on the nodes.

**Cause** (commit 10ed8b73). `abortRevivals` requires `isPurgeDue` (`internal/server/archive/revival.go:45`), which is false for a store without archived content. The rule came with commit f2bc72ee.

**Script.** `revivals/purged-revival-is-never-aborted`

**Fix.** A revival without archived content is aborted when its grace period ends. No hold delays that, because there is nothing to purge. The partition's age is now also stored while such a revival exists, or each change of the leader would start its period again.

**Cost.** A manifest write every 10 minutes, or eight in a shorter grace period, while a revival is unfinished.

**Test.** `TestRevivalOfPurgedStoreIsAborted`
