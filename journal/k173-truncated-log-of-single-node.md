# K173: a single node silently lost the events of a truncated write-ahead log
Status: fixed

**Found by** an independent tester of disks. After its `.wal` file was cut in half, a single node was ready and lacked all 100 acknowledged events, in 3 of 3 runs. A deleted file had the same effect, also after a clean stop.

**Cause.** Only Pebble's tables showed how far the log must reach, and they lag by up to 30 s. A shorter log looked like one with a torn last record.

**Fix.** After each sync, the log writes its end to the file `SYNCED`. That file is never synced, so it can only lag. A log that ends earlier is damaged: a node with peers is rebuilt, and a single node names the file and exits.

**Rejected.** A flush at the stop would cover no crash. File sizes say nothing, because segments grow or are recycled.

**Limit.** After a power loss, `SYNCED` lacks what the kernel had not written yet. Damage to those records as well goes unnoticed on a single node.

**Test.** `TestLostEndOfSyncedRecordsIsReported` fails without the fix. `TestDamageBeforeLastRecordIsReported` now leaves the new file out of the segments that it damages. The script holds with and without its control.

**Cost.** One write of 1 µs for each sync. A loop of 1 kB appends with syncs took 257 to 320 µs each, and 240 to 275 µs before, in three runs on a busy machine.

**In 0.4.0.** A single node has a watermark file, which is synced every 0.5 s. A log that ends before it stops the partition. Damage within the last 0.5 s before a power loss is noticed only when a client proves the loss.

## After 0.4.0: torn sectors

**Found** by an independent tester of durability. Each append rewrites the sector in which the earlier records end, so an ordinary torn write destroys acknowledged ones. `durability/torn-sector-loses-events-of-single-node` lost 12 to 20 events without an error.

| Option | Result, by reasoning except for the last |
|---|---|
| Start each record in a new sector | It needs no further write, but a sync of 200 bytes fills 4 KiB of the log, which then rotates and flushes up to 20 times as often. Damage to the last sector still passes for a torn write. |
| Sync `SYNCED` before each acknowledgement | It doubles the time of a commit, and only reports the loss. |
| Write the last sector twice | Chosen (`wal/tailcopy.go`). |

Each sync also writes its last sector to one of two alternating slots at the start of the segment. A torn write can destroy that sector and one slot, and the other slot restores what was synced before. The copies are inverted, because a torn slot would otherwise hold intact records in the wrong place. Segments without slots are read as before.

**Limit.** If a power loss discards `SYNCED`, and the medium also damages a completely written last record before its last sector, that record still passes for a torn one.

**Test.** `TestTornSectorsLoseNoEarlierRecord` fails without the fix. `TestVerifyFilesOpenFindsADamagedLog` now damages the copy too.

**Cost.** One more write of up to 4 KiB in each sync, and 16 KiB in each segment. On a busy machine, a loop of 1 kB appends with syncs took 380 to 920 µs each (median 529), and 366 to 648 µs before (median 499), in seven alternating runs.
