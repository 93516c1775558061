# K351: a node that returns during its rebuild deletes the last copy

Status: fixed

**Found** by following a lead from [K316](k316-drain-discards-excluded-replica.md). It breaks O14 (`accept-data-loss` continues from the most complete replica). G1 holds, because the loss needs two failed disks.

**Steps.** Stop node 2 of three, and let node 4 take its replicas. During the copies, nodes 1 and 3 lose their disks. Start all nodes, and accept the loss. In 2 of 2 runs, and with 0.2.0, 105 of 120 events were gone, although node 2 had them all. Without the rebuild, none was.

**Cause.** `reconcileMembers` (`internal/core/replication/reconfigure.go`) first removed every learner outside the target, and the silent replica is one since its exclusion. Node 2 learned of that from the still empty node 4, and deleted its data. A drain of a silent node did the same.

**Fix.** The source of a move stays a learner until its successor has caught up (`shouldKeepLearner`). The group then has the same members as in a drain beside an excluded node, so the rules for restarts are unchanged. A removed node still leaves at once.

**A failed attempt.** Keeping the source unconditionally stalled the rebuild of a node that loses its disk at each start: every loss restarts the leader's term, which cancels the successor's snapshot. Such a source now leaves after its first loss.

**Tests.** `TestRebuildKeepsTheSilentReplicaUntilItsSuccessorHasACopy` fails without the fix, and `TestRebuildFinishesWhileItsSourceKeepsLosingItsDisk` with the failed attempt. `repro/replication/rebuild-deletes-last-copy` held in 2 of 2 runs, and with its control.

**Cost.** If a voter fails during the copy, `assert-disk-current` needs the silent node, as it does for a partition whose rebuild has not begun. If that node is gone, `accept-data-loss --gone` continues from the remaining voter, which has every event.
