# K302: the refill of a wiped disk overflowed its volume

Status: fixed

**Found** in the failed attempt at [K177](k177-repair-fills-half-full-disk.md). A node restarted on an empty volume of 1.5 times its former database, and exited with `no space left on device` (R5), in 2 of 2 runs. No event was lost.

| Database, volume | Files when the volume was full |
|---|---|
| 154 MiB, 231 MiB | 118 MiB of write-ahead log, 112 MiB of tables |
| 969 MiB, 1,454 MiB | 131 MiB of log, 1,322 MiB of tables |

**Cause.** Nothing related the second copies of data to the free space. The log kept up to 256 MiB. A compaction deletes its input only at its end, and after a refill one could cover most of the database.

**Fix.** The [limits](../internal/storage/pebblekv/freespace.go) of the log, of compactions and of snapshots follow the free space. A compaction or a snapshot that would fill the disk ends without failing the engine. The reclaimer's steps count the tables of all levels below 0, and not only the bottom one.

**Tests.** `TestBulkWriteCanFillTwoThirdsOfAVolume` and `TestBulkWriteIsRefusedBeforeTheVolumeIsFull` fail without the fix. On real processes, both refills now succeed, and a node whose volume is too small keeps running.

**Cost.** Below 2 GiB of free space, a node may flush more often. A compaction that never fits is tried once a minute, until writes stall and the node exits as before. A node without room logs each refused snapshot; [K335](k335-snapshots-to-full-disk-lack-backoff.md) added a backoff.
