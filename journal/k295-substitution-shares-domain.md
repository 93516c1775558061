# K295: a substitution promotes a node of a voter's failure domain

Status: fixed

**Found by** the developer of [K230](k230-stalled-move-shares-domain.md), by reading. It breaks R10 (the replicas of a partition never share a failure domain).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a. Kill node 2, drain node 1, and kill node 3 during the moves. Start node 2, and run `assert-disk-current`. On real processes, a group then had the voters 1, 3 and 4, in which domain a commits alone.

**Cause.** `findReplicaToPromote` (`internal/core/replication/substitution.go`) took the first substitute without a vote, which can be the source or the destination of a move. With two replicas, those two even counted as a majority of three members.

**Fix.** The leader prefers a substitute that a readmission would promote (`canAddVoter`). The command plans no substitution unless the substitutes are a majority when both ends of a move within one domain count as one (`hasDomainMajority`).

**Limit.** If the silent voter is the source of the move, and the destination is the only learner, that is promoted. The two vote together until the next change demotes the source, which the operator has stated to be stopped.

**Tests.** `TestSubstitutionDuringASwapSurvivesALostDisk` and `TestAssertionResumesNoGroupInOneDomain` fail without the fix. The steps above held on real processes, with and without the drain.

**Cost.** With two replicas, the assertion refuses for a moving partition as it does for the others.
