# K427: one old disk revives a moved partition with three voters

Status: fixed

**Found** by an independent tester of the core, by reading. A partition moves from nodes 1, 2 and 3 to nodes 3, 4 and 5: node 1 is down and is rebuilt, and node 2 is drained and then gets an empty disk. Later node 3 starts on a copy from before the moves, with its current watermark file, and node 1 returns. While nodes 4 and 5 are paused, the former voters elect a leader. 13 of 100 stores acknowledged one `seq` twice, and 13 acknowledged events were lost (G2, R10). Release 0.2.0 has the same bug. Without the pause, one run held.

**Cause.** The fix of [K12](k012-old-disk-beside-wiped-voter.md) assumed that of three voters, one keeps its tombstone or the group stops. A voter that was down during its removal has neither a tombstone nor an empty disk. So the answers show two intact replicas and one lost one. `listSuccessors` in `internal/core/replication/recovery.go`, `needsHolders` and the watermark rules applied only to two voters. Node 2 names the successors in its answer, and the current map lists them, but they were not awaited.

Node 2 must start with `--join`. With `--peers` and no peer file, it recreates its initial replicas, and so their tombstones.

**Fix.** The rules no longer depend on the number of voters. If any voter has no data, and no watermarks that rule out a move, a starting voter awaits the group's nodes in a confirmed map, or else all nodes. It always awaits the successors that such a voter names. The wiped voter applies the rule to itself, because a voter that was only cut off never compares, and the two are a majority. One of two voters does not: its peer waits instead, and only an intact replica accepts an assertion.

**Limits.** The open case of K12 applies to any number of voters: no peer file, and a move only to silent nodes that no running node's map lists. A former voter on an old copy, instead of an empty disk, is a second old disk ([K11](k011-old-disks-on-a-majority.md)). `spec/recovery.pml` moves one node and has no map, so it does not model this rule.

**Tests.** `TestOldDisksBesideWipedVotersAndVotersThatMissedTheirRemovalReviveNothing` covers three and five voters, a partition and the metadata group, stopped and isolated voters, with and without watermarks. All 20 cases fail without the fix. `TestThreeVotersAwaitOtherNodesOnlyBesideAWipedVoterWithoutWatermarks` covers the cost. The script held with and without its control, and is deleted.

**Cost.** Voters that start beside one that has lost its disk and its watermark file wait while the metadata group and another node are both down. The status names the nodes, and `assert-disk-current` ends the wait of the intact voters. The wiped one is refilled only once the metadata group or all nodes answer.
