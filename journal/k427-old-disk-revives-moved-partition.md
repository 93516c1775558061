# K427: one old disk revives a moved partition with three voters

Status: open

**Found** by an independent tester of the core, by reading. A partition moves from nodes 1, 2 and 3 to nodes 3, 4 and 5: node 1 is down and is rebuilt, and node 2 is drained and then gets an empty disk. Later node 3 starts on a copy from before the moves, with its current watermark file, and node 1 returns. While nodes 4 and 5 are paused, the former voters elect a leader. 13 of 100 stores acknowledged one `seq` twice, and 13 acknowledged events were lost (G2, R10). Release 0.2.0 has the same bug. Without the pause, one run held.

**Cause.** The fix of [K12](k012-old-disk-beside-wiped-voter.md) assumes that of three voters, one keeps its tombstone or the group stops. A voter that was down during its removal has neither a tombstone nor an empty disk. So the answers show two intact replicas and one lost one. `listSuccessors` in `internal/core/replication/recovery.go`, `needsHolders` and the watermark rules apply only to two voters. Node 2 names the successors in its answer, and the current map lists them, but they are not awaited.

Node 2 must start with `--join`. With `--peers` and no peer file, it recreates its initial replicas, and so their tombstones.

**Workaround.** Restore a disk only while all other nodes answer, and remove a node whose replicas were rebuilt.

**Test.** `repro/replication/old-disk-revives-moved-partition` fails, and holds with its control.
