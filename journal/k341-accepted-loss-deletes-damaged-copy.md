# K341: a node deletes the last copy of events after `accept-data-loss`

Status: fixed

**Found** by an independent tester. The second fix of [K177](k177-repair-fills-half-full-disk.md) caused it. A node with a lost manifest began its repair, and both peers lost their disks during the refill. `accept-data-loss` said "No copy is left", although the tables and the log in `db.damaged` were untouched. Within 4 s of `--yes`, the node, with under 256 MiB free, deleted them and logged that the peers had verified their replicas. That took the only copy of 120 to 140 events, in 4 of 4 runs. Release 0.2.0 keeps it. The operator had accepted the loss, and no command reads `db.damaged`, so only a manual recovery is affected.

**Cause.** `monitorDamagedCopy` verified that the peers' replicas were readable, not that they continued the history of the copy. A reset passed, and so did the new cluster of [K346](k346-repair-creates-second-cluster.md), without any command (2 of 2 runs).

**Fix.** The deletion is removed, and [K177](k177-repair-fills-half-full-disk.md) needs an operator again. A check of the peers' terms would cover a reset but not a new cluster, and a database that does not open cannot tell its own history.

**Test.** `TestNodeWithoutRoomKeepsAndReportsItsDamagedCopy` fails with the deletion. The script is `repro/replication/accepted-loss-deletes-damaged-copy` in commit ebc8d3d.
