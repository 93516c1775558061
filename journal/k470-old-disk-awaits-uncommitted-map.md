# K470: an old disk waits for a map that only it knew to be committed

Status: fixed

**Found** by `lineal-harness simulate --seed 155688` at 15afe058 and in a second form by seed 188507 at f12335fc, among the 95,000 seeds from 100000. Nothing is lost, and no answer is wrong.

**Cause.** Node 3 is excluded, so nodes 1 and 2 are the voters. Node 2 commits a join, writes map version 2 to its peer file, and returns on an old disk before node 1 has learned of that commit. Its peer file shows that its map is outdated, so its replicas wait for a node with version 2 (`Manager.AwaitsSeeds`). Node 1 has that entry, but can commit it only with the vote of node 2. All three nodes run, and every partition with these two voters waits. `lineal admin assert-disk-current` ends the wait.

In the second form, the lost map has the removal of a drained node, which has then stopped. The replicas beside the lost voter wait for that node, and report that the same command would release them.

In both forms, only the lost disk knew that an entry of the metadata group was committed. The other replicas have the entry, but need the lost voter to commit it again.

| Option | Result |
|---|---|
| End the wait once every peer in the peer file that the map lacks has answered as a node that never joined | Rejected by reasoning. After `accept-data-loss --gone`, the peer file lists fewer nodes than the old map, so the wait would end at once. It does not cover the second form. |
| Write the peer file only once a second node has the map | Rejected. An old copy from that interval would go unnoticed, and the second form needs no peer file. |
| Skip a node whose removal is in an uncommitted entry | Rejected by reasoning. That entry may have been overwritten, and the group may then have moved to that node. |
| Learn commits from watermarks | Chosen. A watermark is an applied entry, and every answer to a probe already carries one. A replica without a leader that has this entry commits it. A node now writes its watermarks before its peer file, which closes the first form. |
| Let the leader of the metadata group announce each commit at once, instead of within 400 ms | Chosen too. It covers the second form before the next write of the watermarks. |

No rule of `spec/recovery.pml` changes: there, any replica may apply a committed entry that it has.

**Limit.** The second form remains if every node that knew the commit restarts or loses its disk before it has stored that, within about 0.5 s. With faults aimed at new maps, one of 23,500 seeds reached that: all three voters stopped within 3 ms of the commit. The running nodes then see a voter that is lost, one that has restarted, and a node that is down. That is a wait of [K20](k020-running-majority-waits.md), which the status names and `assert-disk-current` ends.

**A regression.** Release 0.3.0 stores watermarks without a term, and `findTerm` returns 0 for an index beyond the log. After an upgrade, a lagging replica took that for a match, and panicked at its start. An independent test of the upgrade found it; the simulator has no files of earlier releases. Such a watermark now proves nothing (`TestWatermarkWithoutATermProvesNoCommit`).

**Tests**, in `internal/core/placement/lostcommit_test.go`. `TestOldDiskGetsTheMapThatOnlyItKnewToBeCommitted` and `TestWatermarkOfAWipedLeaderShowsARemovalToBeCommitted` fail without the first change, and `TestFollowersLearnOfARemovalNoLaterThanTheRemovedNode` without the second. A fourth test covers the limit.

**Cost.** One round of heartbeats and at most one write of the watermark file for each new map.

## Two errors of the simulator in those seeds

| Seed | The node correctly refused | Correction |
|---|---|---|
| 134097 | A foreign disk, whose copy a fault had restored after the operator's repair | That fault does not copy a foreign disk |
| 152215 | The rebuild of a damaged database after the node's removal | That refusal ends the node, as it does at a join. It is still a failure for a node that was not removed |
