# K228: after a restore, a repeated failure annotation fails every backup and stops the partition

Status: open

An independent tester of the operator's tools found it. It is [K43](k043-backup-splits-refusal.md) for the annotation `\x01failed`. Every backup of the restored cluster fails. The scan reports all replicas as damaged, which stopped the partition in 3 of 5 runs. After `accept-data-loss`, the store had its head again.

It needs a backup with later tombstones, and a device that withdraws the event again after the restore. A node of 0.2.0 beside an upgraded leader gives such a backup. So does a current node that is rebuilt during each of the backup's two passes (2 of 2 runs).

## Cause
A restore adds the missing tombstone to a refusal's annotation, but not to a failure's. The retry then writes the annotation twice, and `TombstoneTally` counts only refusals and aliases as repeatable.

## Test
`repro/tools/restored-failure-stops-partition`.
