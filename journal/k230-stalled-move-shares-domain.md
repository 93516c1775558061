# K230: during a node's outage, a move lets one failure domain commit alone

Status: fixed

**Found by** an independent tester of the core, by reading the code. It breaks R10 (the replicas of a partition never share a failure domain).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a. Kill node 2, and start to drain node 1. After 8 s, kill node 3.

**Expected.** No push is acknowledged, because only domain a runs. **Actual, in 3 of 3 runs.** 25 of 60 stores acknowledge one, so all its copies are in one domain.

**Cause.** The group moves from the nodes 1, 2, 3 to 2, 3, 4, and has excluded node 2. `readmitLearner` (`internal/core/replication/exclusion.go`) sees two voters, and promotes node 4 without demoting node 1. `reconcileMembers` demotes a surplus voter only if there are more voters than targets. So the voters stay 1, 3 and 4 while node 2 is down, and `lineal status` reports no shared domain.

**Fix.** A move's destination is promoted only in the change that demotes its predecessor, so no set of voters has both. The placement layer names the predecessor (`findPredecessor` in `internal/core/placement/move.go`): the leaving voter in the same domain, or else the move's source. Here the voters change from 1, 3 to 3, 4, and the drain finishes.

**A failed attempt.** The first version kept node 2 as a learner, to spare it a snapshot. The joint configuration has three voters, so a restarted replica waited for node 2 again: 18 of 24 seeds stopped a partition. The second removed the silent learner first, which caused [K267](k267-moved-group-refuses-assertion.md). Its fix keeps the learner without that wait.

**Cost.** A partition that moves during an outage keeps two voters, like one that does not move.

**Not covered.** Substitutions, until [K295](k295-substitution-shares-domain.md). Voters that 0.2.0 has left in one domain stay until the silent node returns or is replaced.

**Test.** The placement tests with failure domains check each set of voters after every change (`requireSeparateDomains`). `TestDrainFinishesDuringAnOutage` and `TestMembershipChangesUnderFaults` fail without the fix, and `TestNodeRestartsDuringADrainInAnOutage` fails with the first version. `TestSwapOfAnEvenNumberOfVotersSurvivesALostDisk` passed 1,600 seeds. The steps above held on real processes in 3 of 3 runs.
