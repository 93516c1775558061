# K300: after the documented restore of all disks, the cluster waits for no node

Status: open

**Found by** an independent tester, by following the upgrade steps. It breaks O13. No event is lost beyond the intended restore.

**How it showed.** All disks were restored to copies from before the change to `--join`, and the watermark files were deleted, as documented. No node had joined, left or moved. All partitions stayed unavailable. `lineal status` said "Start one of those nodes" although all ran, and allowed `assert-disk-current` only if no disk is a restored copy. That command did resume the cluster, in one run.

**Cause.** A peer file takes the current map version whenever its content changes, which includes its seeds. A node with an older map waits for that version, which no restored node has. The wait guards against old disks, but neither the procedure nor the status says how to end it.

**Test.** [`restore-of-all-disks-waits`](../repro/tools/restore-of-all-disks-waits/README.md) shows it.
