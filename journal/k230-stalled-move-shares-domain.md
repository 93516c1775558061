# K230: during a node's outage, a move lets one failure domain commit alone

Status: open

**Found by** an independent tester of the core, by reading the code. It breaks R10 (the replicas of a partition never share a failure domain).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a. Kill node 2, and start to drain node 1. After 8 s, kill node 3.

**Expected.** No push is acknowledged, because only domain a runs. **Actual, in 3 of 3 runs.** 25 of 60 stores acknowledge one, so all its copies are in one domain.

**Cause.** The group moves from the nodes 1, 2, 3 to 2, 3, 4, and has excluded node 2. `readmitLearner` (`internal/core/replication/exclusion.go`) sees two voters, and promotes node 4 without demoting node 1. `reconcileMembers` demotes a surplus voter only if there are more voters than targets. So the voters stay 1, 3 and 4 while node 2 is down, and `lineal status` reports no shared domain.

**Test.** `repro/replication/stalled-move-shares-domain` shows it.
