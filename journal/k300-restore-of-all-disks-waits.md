# K300: after the documented restore of all disks, the cluster waits for no node

Status: fixed

**Found by** an independent tester, by following the upgrade steps. It breaks O13. No event is lost beyond the intended restore.

**How it showed.** All disks were restored to copies from before the change to `--join`, and the watermark files were deleted, as documented. No node had joined, left or moved. All partitions stayed unavailable. `lineal status` said "Start one of those nodes" although all ran, and allowed `assert-disk-current` only if no disk is a restored copy. That command did resume the cluster, in one run.

**Cause.** A peer file takes the current map version whenever its content changes, which includes its seeds. A node with an older map waits for that version, which no restored node has. The wait guards against old disks, but neither the procedure nor the status says how to end it.

**Fix.** The procedure and the advice were wrong, and the wait is unchanged. A restore of all disks deletes the peer files too. If they remain, `lineal status` says which nodes run on old copies, and offers `assert-disk-current` for a restore on purpose, with what it gives up.

**Rejected.**
- Ending the wait once all nodes of the peer file have answered with older maps. The same happens if all nodes start on old volumes by mistake. The cluster would then acknowledge a second history although it has proof that its disks are old.
- Taking a missing watermark file for the operator's intent. It may be deleted at any stop, and a cluster with one replica has none.
- Keeping the file's map version when only its seeds change. That discards the same proof, and does not cover initial nodes, which write their first file at the change to `--join`.

**Later.** Another tester moved all three nodes to new addresses between the copies and the restore. They never found each other, as with 0.2.0. One start with `--peer-dial` ended that, so the procedure now names it.

**Tests.** `TestAssertionReleasesDisksThatAreOlderThanTheirPeerFiles` checks the advice, and fails without the fix. `TestRestoreOfAllDisksServesWithoutPeerAndWatermarkFiles` follows the procedure. The script's control, which is that procedure, held. With the peer files kept, its cluster still waits, and served after the advised command.
