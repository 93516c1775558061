# K346: a node in repair and two wiped peers create a second cluster

Status: open

**Found** by an independent tester of disks, in 4 of 4 runs. A node with a lost manifest began its repair, and both peers lost their disks before the refill had stored anything. The three served empty stores, where R6 promises a stop.

**Cause.** All three databases are empty, as in [K10](k010-second-history-after-empty-start.md). `db.damaged` proves that the cluster existed, but `newDiskOrigin` does not know of it.

**Fix.** None was attempted. By reading, it is not enough that the new database starts as an added disk: `rememberPeer` would still confirm the peers' empty disks, because the node knows no founder and no commit.

**Test.** `repro/replication/repair-creates-second-cluster`.
