# K477: a removal trusts a report from before a cancelled move

Status: fixed

**Found** by the simulator, once in 5,000 seeds with moves and a fault every 0.15 to 0.4 s. Nothing was lost.

**Trace.** Node 1 is excluded, and node 3 is being swapped for node 7. Node 3 fails in the joint configuration, so the partition has no leader that reports. An operator drains node 7, which cancels the move, and removes it a second later. Node 7 exits while it is a voter that the partition needs, and the partition stays without a leader although all its assigned nodes run.

**Cause.** `checkCancelledMove` accepts any leader's report of the last 4 s that does not name the node. Here the last one was from before the move had begun.

**Fix.** The controller counts the destinations of a move that it cancels as members, until a leader reports with a map that has the cancellation (`addIncomingNodes` in `internal/core/placement/controller.go`).

**Rejected.** Requiring such a report of every group. During a long rebalancing, some group has always just changed, so no node could be removed.

**Test.** `TestReportFromBeforeACancelledMoveAllowsNoRemovalOfItsDestination` fails without the fix.

**Cost.** The removal of such a destination waits for one more report.
