# K297: the voter that a cancelled move has left stalls later drains

Status: fixed

**Found** by reading the fix of [K240](k240-stalled-moves-block-rebuild.md). It concerns R13 (`drain` waits until the node is empty). No event is at risk.

**Steps.** Drain node 2 of seven, and kill all nodes during the moves. Cancel the moves as in [K231](k231-list-misses-unlisted-leader.md), start all nodes except node 2, and drain two others. Two moves were unfinished after 25 s.

**Cause.** The cancelled move's destination keeps its vote until the source has caught up. A later move keeps the source in its target, so it waits for that node or for `--rebuild-delay`, and holds its slots meanwhile. A drain of the destination waits likewise, without any move.

**Fix.** A leader reports the replicas that a surplus voter waits for (`AwaitedNodes`). If these are silent and a move or a drain depends on them, the controller replaces one before the rebuild delay (`replaceAwaitedReplica`). That is an ordinary move, so no voter leaves before its successor has caught up.

Demoting the surplus voter was rejected: it leaves two voters and no replica that could substitute ([K267](k267-moved-group-refuses-assertion.md)).

**Limit.** If no node can replace the silent source, the drain still waits for it.

**Test.** `TestDrainFinishesBesideTheVoterOfACancelledMove` fails without the fix in 6 of 6 seeds. The steps above held on real processes, with and without node 2.

**Cost.** One more copy of each such partition. Reports have one more field, which 0.2.0 ignores.
