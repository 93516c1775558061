# K239: the failure of one domain during a drain stops partitions

Status: open

**Found by** an independent tester of the core, by reading the code. It breaks R1 and R10 (a partition survives the failure of one domain).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a, with a delay of 10 ms on each link. Drain node 1. When it starts a handover, kill nodes 1 and 4.

**Expected.** Every store accepts a push. **Actual, in 3 of 3 runs.** 16 of 600 do not. `assert-disk-current` refuses, and names `accept-data-loss --gone`.

**Cause.** If the replica that leaves is the leader, `reconcileMembers` (`internal/core/replication/reconfigure.go`) promotes the learner, hands over, and leaves the demotion to the next leader. Meanwhile two of four voters share a domain, and the other two are no majority. That lasts a few round trips: without the delay, none of 7 kills met it.

**Test.** `repro/replication/domain-failure-during-move` shows it.
