# K177: the repair of a disk that is more than half full fills it
Status: partly fixed

**Found by** an independent tester of disks. After one damaged file on a volume that was two thirds full, the node exited with `no space left on device`, also at each later start. Release 0.2.0 does the same. No event was lost.

**Cause.** `db.damaged` keeps its space while the new database is filled. The copy of [K153](k153-repair-of-two-nodes.md) fails for the same reason, so the node gives up all its replicas.

**Fix.** The error names `db.damaged`, and says when it may be deleted. `TestFullDiskErrorNamesTheDamagedCopy` fails without that.

**Open.** The repair still needs an operator. The node could delete the damaged copy itself, but it is the last copy of a store whose other replicas have damage that nobody has read yet. A repair in place, with Pebble's excision of a key range, would need no second database. It was not tried. `repro/replication/repair-fills-half-full-disk` shows the bug.

**Failed attempt.** A node without room asked its peers to verify the groups that they share with it, and then deleted `db.damaged` before the refill. That part worked, but the refill alone filled a volume of 1.5 times the database. The change was dropped, because it deleted a copy and the node still exited.

| Database, volume | Further change | Files when the volume was full |
|---|---|---|
| 156 MiB, 233 MiB | None | 119 MiB of write-ahead log, 115 MiB of tables |
| 155 MiB, 232 MiB | A log of at most an eighth of the free space | 36 MiB of log, 197 MiB of tables |
| 155 MiB, 232 MiB | Also no reclaimer pass without room | 34 MiB of log, 199 MiB of tables |
| 1,016 MiB, 1,523 MiB | None | 172 MiB of log, 1,352 MiB of tables |

The excess of tables is probably the output of a compaction of level 0, whose input is deleted only at its end. A fix must bound that too, for example by pacing snapshots by the size of level 0. The script held once in the third variant, but it ends as soon as the cluster is healthy, which can precede that compaction. It now keeps watching for 10 s, and requires a healthy cluster at the end.
