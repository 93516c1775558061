# K347: a restart without `db.damaged` creates a second cluster

Status: fixed

**Found** by an independent tester, in 3 of 3 runs. The partitions had stopped as the fix of [K346](k346-repair-creates-second-cluster.md) intends. The operator moved `db.damaged` elsewhere and restarted its node. The three nodes then served empty stores, without `accept-data-loss`.

**Cause.** `hasReplacedDatabase` was derived from the directory at each start. The node record kept only `originAdded`, with which `rememberPeer` confirms the peers' empty disks.

**Fix.** The node record stores `has_replaced_database` from the first start that sees `db.damaged`. A new database writes it together with its disk ID, so before it can confirm any peer.

**Test.** Both cases of `TestNodeInRepairCreatesNoClusterWithWipedPeers` fail without the fix. `repro/replication/moved-damaged-copy-creates-second-cluster` held in 2 of 2 runs, and with its control.

**Cost.** One optional field in the node record.
