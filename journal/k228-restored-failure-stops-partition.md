# K228: after a restore, a repeated failure annotation fails every backup and stops the partition

Status: fixed

An independent tester of the operator's tools found it. It is [K43](k043-backup-splits-refusal.md) for the annotation `\x01failed`. Every backup of the restored cluster fails. The scan reports all replicas as damaged, which stopped the partition in 3 of 5 runs. After `accept-data-loss`, the store had its head again.

It needs a backup with later tombstones, and a device that withdraws the event again after the restore. A node of 0.2.0 beside an upgraded leader gives such a backup. So does a current node that is rebuilt during each of the backup's two passes (2 of 2 runs).

## Cause
A restore added the missing tombstone to a refusal's annotation, but not to a failure's. The retry then wrote the annotation twice. The head counts writes, and `TombstoneTally` permitted one repetition for each key of two listed kinds. K43 and this bug were kinds that the list lacked, and [K197](k197-repeated-restore-writes-alias-again.md) was a second repetition.

## Fix
- The list and the limit are gone. In a store with any annotation, also of a future kind, any count from the number of keys upwards is valid. That includes stores which already have such a count.
- A restore adds the tombstone to a failure's annotation too, so a delayed push cannot commit the withdrawn event.

**Rejected.** Counting only new keys needs a disk read for each tombstone in `Apply`, makes digests differ during a rolling upgrade, and repairs no stored count. Removing the check would miss a lost tombstone in stores without annotations, where deduplication writes each key once.

## Test
`TestVerifyAcceptsAnyRepetitionOfAnAnnotation` and `TestRestoreAddsTheTombstoneOfAFailure` failed without the fix. The tester's script holds, with and without its trigger.

## Cost
In a store with an annotation, the count no longer reveals a missing tombstone. Checksums still cover each value and each block of the database. A restore looks up a failure's tombstone twice.
