# K239: the failure of one domain during a drain stops partitions

Status: fixed

**Found by** an independent tester of the core, by reading the code. It breaks R1 and R10 (a partition survives the failure of one domain).

**Steps.** Nodes 1 to 4 run in the domains a, b, c and a, with a delay of 10 ms on each link. Drain node 1. When it starts a handover, kill nodes 1 and 4.

**Expected.** Every store accepts a push. **Actual, in 3 of 3 runs.** 16 of 600 do not. `assert-disk-current` refuses, and names `accept-data-loss --gone`.

**Cause.** If the replica that leaves is the leader, `reconcileMembers` (`internal/core/replication/reconfigure.go`) promotes the learner, hands over, and leaves the demotion to the next leader. Meanwhile two of four voters share a domain, and the other two are no majority. That lasts a few round trips: without the delay, none of 7 kills met it.

**Fix.** The leader proposes its own demotion together with the promotion, and hands over within the joint configuration of 1, 2, 3 and 2, 3, 4. Nodes 2 and 3 are a majority of both. If no voter can take over, the leader ends the joint configuration and steps down, which costs an election.

A handover before the change was rejected by reading: a leader could never move while the other voters avoid leadership, as they do with nearly full disks. The first version paused writes for 250 ms, because the promoted transferee learned of the commit one heartbeat late. The handover now sends that heartbeat.

**Test.** `TestDomainFailureDuringADrainStopsNoGroup` and `TestLeaderIsDrainedWhileTheOtherVotersAvoidLeadership` fail without the fix, on the invariant of [K230](k230-stalled-move-shares-domain.md). The steps above held on real processes in 3 of 3 runs, with three kills each.
