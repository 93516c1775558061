# K346: a node in repair and two wiped peers create a second cluster

Status: fixed

**Found** by an independent tester of disks, in 4 of 4 runs. A node with a lost manifest began its repair, and both peers lost their disks before the refill had stored anything. The three served empty stores, where R6 promises a stop.

**Cause.** All three databases are empty, as in [K10](k010-second-history-after-empty-start.md). `db.damaged` proves that the cluster existed, but `newDiskOrigin` did not know of it.

**Fix.** A new database beside `db.damaged` starts as an added disk, and confirms no peer's empty disk, like one that knows of a commit. The partitions stop until the disks return or an operator accepts the loss.

**Test.** Both cases of `TestNodeInRepairCreatesNoClusterWithWipedPeers` fail without the fix. The script (`repro/replication/repair-creates-second-cluster` in commit f7d2bcc) lost 96 events without it. It then held in 3 of 3 runs, and with its control.

**Cost.** None in speed or format.
