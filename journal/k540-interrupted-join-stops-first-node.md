# K540: a crash during a join stops a growing cluster until an operator intervenes

Status: fixed

**Found** by an independent tester of replication, in 1 of 8 runs that grew a single node under random crashes and power losses.

**How it showed.** Node 1 crashed after it had registered a joining node, which had not received its ID. All nodes then ran for 75 s, and no partition had a leader. Node 1 waited for the new node, and that one logged "metadata group is unavailable".

**Script.** `membership/interrupted-join-stops-first-node`.

**Cause.** Without a confirmed map, a sole voter awaits all nodes ([K128](k128-sole-replica-waits-for-unrelated-node.md)). `AnswerAsMember` breaks that cycle for a node that states its ID. A node that lets the cluster choose its ID is recognized by `JoinID`, which only the controller checks, and there is no controller while the metadata group waits. The status offers `assert-disk-current`. By reading, `--replica-count 1` has the same window at every join.

**Fix.** Any member answers a repeated join from its own map, by `JoinID` and peer address (`Map.FindJoinedNode`). The controller uses the same function.

**Cost.** None.

**Test.** `TestRepeatedJoinNeedsNoController` fails without the fix. The script holds with and without its control.
