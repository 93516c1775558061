# K537: an interrupted `accept-data-loss` leaves reused numbers trusted

Status: fixed

**Found** by an independent tester of replication, from reading the order of the command's steps.

**How it showed.** The node that served the command for a conflicting history was killed after the conflicting replica had been given up. That replica was rebuilt, the repeated command reported no loss and exited 0, and no store was cut. A read with a sequence number of the lost history got 200 and skipped events.

**Script.** `membership/interrupted-loss-keeps-reused-numbers`.

**Cause.** `acceptDataLoss` first executes the orders, which discard the conflicts, and then starts an epoch in their partitions. The conflict is the only record that the second step is due. By reading, every error between the two has the same effect as the crash, such as a partition without a leader or a cancelled request.

**Fix.** The partition is cut before the orders run. The cost is that the command fails, and discards nothing, while that partition has no leader.

**Test.** `TestConflictIsDiscardedOnlyAfterItsPartitionIsCut` in `cmd/lineal`.
