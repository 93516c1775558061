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
