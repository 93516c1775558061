# K347: a restart without `db.damaged` creates a second cluster

Status: open

**Found** by an independent tester, in 3 of 3 runs. The partitions had stopped as the fix of [K346](k346-repair-creates-second-cluster.md) intends. The operator moved `db.damaged` elsewhere and restarted its node. The three nodes then served empty stores, without `accept-data-loss`.

**Cause.** `hasReplacedDatabase` is derived from the directory at each start. The node record keeps only `originAdded`, with which `rememberPeer` confirms the peers' empty disks.

**Fix.** None attempted. The flag could be stored in `nodeRecord`.

**Test.** `repro/replication/moved-damaged-copy-creates-second-cluster`.
