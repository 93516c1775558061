# K596: with two of five replicas down, removing a node does not end the waits

Status: fixed

**Found** by an independent tester of the core. Nodes 5 and 4 failed, and the operator removed node 5. Every restart then needed `assert-disk-current`. Removing node 4 instead worked.

**Script.** `core/five-replicas-wait-after-removal`.

**Cause.** Node 5 was the excluded one, so its removal left four voters. Those exclude nobody ([K176](k176-four-replicas-need-another-assertion.md)).

**Fix.** If a removal without a successor leaves four or six replicas, of which one is down, the same move drops that one too (`dropSilentReplica`). The group has three voters, as after a removal of node 4, and its map now says so. The node gets a new replica when it returns. This is an ordinary removal of a voter, which `spec/recovery.pml` models.

**Rejected.**
- Four voters exclude one. Three voters await their learners, so every outage of 3 s would cost a whole copy, and commits would go from three disks to two without an operator.
- Drop a replica after the rebuild delay. That too lowers the durability without an operator.

**Cost.** The dropped node is copied again, even if it was only restarting during the removal. Until then, a commit is on two of three disks.

**Limit.** If one of the four fails only after the removal, restarts wait for it until it returns or is removed too. That is K176, so a new cluster can show it.

**Test.** `TestRemovalOfEitherDeadNodeOfFiveEndsTheWaitsOfRestarts` fails without the fix. The script holds with and without its control.
