# K544: one flipped bit in a watermark file stops a partition

Status: fixed

**Found** by an independent tester of the core, with `core/flipped-watermark-stops-partition`. A digit of one node's watermark changes from 1 to 9. No log reaches it, so each replica that restarts counts as lost, although all are intact.

**Cause.** Any valid JSON was trusted, in the peer file too.

**Fix.** Both files have a CRC-32 of their other fields, and a damaged one is ignored with a warning. Files of earlier releases lack it, are read as before, and get it at the first start. One node's watermark still stops a majority on purpose: that is the defence against [old copies](k011-old-disks-on-a-majority.md).

**Tests.** `TestDamagedWatermarkFileHasNoEffect` and `TestNoFlippedBitChangesThePeerRecord` fail without the fix.

**Cost.** One write of the peer file at each start. Neither file can be edited by hand, except by deleting its `checksum`.
