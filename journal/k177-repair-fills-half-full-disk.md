# K177: the repair of a disk that is more than half full fills it

Status: fixed

**Found by** an independent tester of disks. After one damaged file on a volume that was two thirds full, the node exited with `no space left on device`, also at each later start. Release 0.2.0 does the same. No event was lost.

**Cause.** `db.damaged` keeps its space while the new database is filled. The copy of [K153](k153-repair-of-two-nodes.md) fails for the same reason, so the node gives up all its replicas.

**First fix.** The error names `db.damaged`, and says when it may be deleted. `TestFullDiskErrorNamesTheDamagedCopy` fails without that.

**Failed attempt.** A node without room asked its peers to verify the groups that they share with it, and then deleted `db.damaged` before the refill. That part worked, but the refill alone filled a volume of 1.5 times the database. The change was dropped, because it deleted a copy and the node still exited.

| Database, volume | Further change | Files when the volume was full |
|---|---|---|
| 156 MiB, 233 MiB | None | 119 MiB of write-ahead log, 115 MiB of tables |
| 155 MiB, 232 MiB | A log of at most an eighth of the free space | 36 MiB of log, 197 MiB of tables |
| 155 MiB, 232 MiB | Also no reclaimer pass without room | 34 MiB of log, 199 MiB of tables |
| 1,016 MiB, 1,523 MiB | None | 172 MiB of log, 1,352 MiB of tables |

**Second fix.** The overflow of the refill is a bug of its own, [K302](k302-refill-overflows-disk.md). A node now refuses the snapshots that would fill the disk, and the copy of the intact groups ends before that too. The status names `db.damaged`, and the repair continues once an operator has deleted it. `TestNodeWithoutRoomKeepsAndReportsItsDamagedCopy` tests that. Since [K348](k348-waiting-repair-exits-under-pushes.md), the node also waits under pushes and during a catch-up from the Raft log.

**Second failed attempt.** With K302 fixed, the deletion after the peers' verification repaired databases of 154 and 969 MiB on volumes of 1.5 times their size. It was removed again, because it could delete the last copy of events ([K341](k341-accepted-loss-deletes-damaged-copy.md)).

**Third fix.** The node measures its volume once. If a second database does not fit above the reserve, it asks its peers for a stricter approval (two other intact voters in every group), and deletes the damaged database directly after that answer. This differs from the second attempt, which deleted it at any later time of the refill: at the approval, the deletion is one wiped disk, which the fault model covers. Without the approval the files stay, and the error names both remedies. The former script, with a volume of 1.5 times the database, held in 1 of 1 runs. `TestRepairOnANearlyFullVolumeDeletesTheDatabaseOnlyBesideTwoIntactReplicas` and `TestDamagedDatabaseIsDeletedOnlyBesideTwoIntactVoters` replace it.

**Not built.** Moving the intact groups range by range, with Pebble's `Excise`, would keep them in little space. It does not help a database that cannot be opened, and adds a state in which each database holds a part.

**Cost.** Such a node gives up all its replicas, as before, and now also the copy for a manual recovery. The peers do not read their data before they approve.

**Found by an independent test.** The third fix deleted a database in two cases where it must not.

| Case | Cause | Fix and test |
|---|---|---|
| A repair with enough room is interrupted during its copy | The partial copy counted as used space | It is removed before the measurement. `TestInterruptedRepairDoesNotDeleteTheDatabase` |
| The peers have formed a new cluster, and the node has no peer file: K341 again | Without room, the node did not open its database, so any cluster could approve | It reads its identity, and deletes nothing without a cluster ID. `TestNewClusterCannotApproveTheDeletionOfADamagedDatabase` |
