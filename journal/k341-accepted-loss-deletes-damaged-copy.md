# K341: a node deletes the last copy of events after `accept-data-loss`

Status: open

**Found** by an independent tester. The second fix of [K177](k177-repair-fills-half-full-disk.md) caused it. A node with a lost manifest began its repair, and both peers lost their disks during the refill. `accept-data-loss` said "No copy is left", although the tables and the log in `db.damaged` were untouched. Within 4 s of `--yes`, the node, with under 256 MiB free, deleted them and logged that the peers had verified their replicas. That took the only copy of 120 to 140 events, in 4 of 4 runs. Release 0.2.0 keeps it. The operator had accepted the loss, and no command reads `db.damaged`, so only a manual recovery is affected.

**Cause.** `monitorDamagedCopy` (`internal/server/node/damagedcopy.go`) verifies that the peers' replicas are readable, not that they continue the history of the copy. A reset or a new cluster passes.

**Without an operator.** If the peers lose their disks before the refill has stored anything, all three databases are empty, and the nodes create a new cluster, as in K11. `db.damaged` does not prevent that (4 of 4 runs), and a node without room then deletes it (2 of 2). To see it, remove the script's sleep of 1.5 s and its `Firewall`.

**Test.** `repro/replication/accepted-loss-deletes-damaged-copy`.
