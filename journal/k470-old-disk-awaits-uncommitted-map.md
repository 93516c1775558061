# K470: an old disk waits for a map that only it knew to be committed

Status: open

**Found** by `lineal-harness simulate --seed 155688` at 15afe058 and in a second form by seed 188507 at f12335fc, among the 95,000 seeds from 100000. Nothing is lost, and no answer is wrong.

**Cause.** Node 3 is excluded, so nodes 1 and 2 are the voters. Node 2 commits a join, writes map version 2 to its peer file, and returns on an old disk before node 1 has learned of that commit. Its peer file shows that its map is outdated, so its replicas wait for a node with version 2 (`Manager.AwaitsSeeds`). Node 1 has that entry, but can commit it only with the vote of node 2. All three nodes run, and every partition with these two voters waits. `lineal admin assert-disk-current` ends the wait.

In the second form, the lost map has the removal of a drained node, which has then stopped. The replicas beside the lost voter wait for that node, and report that the same command would release them.

**Options**, both untested. Each changes a rule that protects against old disks, so `spec/recovery.pml` comes first.

- End the wait once every peer in the peer file that the map lacks has answered as a node that never joined, as `ConfirmNewSeeds` does for `--join`.
- Write the peer file only once a second node has the map. An old copy from that interval would then go unnoticed.

## Two errors of the simulator in those seeds

| Seed | The node correctly refused | Correction |
|---|---|---|
| 134097 | A foreign disk, whose copy a fault had restored after the operator's repair | That fault does not copy a foreign disk |
| 152215 | The rebuild of a damaged database after the node's removal | That refusal ends the node, as it does at a join. It is still a failure for a node that was not removed |
