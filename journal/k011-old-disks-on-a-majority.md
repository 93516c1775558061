# K11: old disk copies on a majority, or empty disks on all nodes, went unnoticed
Status: impossible to prevent; detected once a client presents proof

**Found** during the work on [lost majorities](lost-majority.md). The head of a store goes back, and its sequence numbers are acknowledged again.

**Why it cannot be fixed in general.** Let two of three replicas commit an event that the third never receives, and return both to copies from before. Every disk is then byte for byte that of a run in which the event was never pushed and both nodes restarted. That run must continue, so this one does. Empty disks on all nodes equal a new cluster in the same way. Only state outside the disks can help.

**What is fixed.** The [peer file](k010-second-history-after-empty-start.md) is such state, in a cluster that has grown.
- Empty disks on all nodes create no new cluster.
- Copies from before the last change of the nodes are recognized. Their replicas wait for a newer map and for the nodes that hold the partition in it, so even all former voters together revive no partition that has moved. A partition that has not moved continues from its best replica, as before.

The watermark file is such state too, in every cluster. While a partition has two voters, it holds the last applied entry of at most 0.5 s ago. A replica whose log ends earlier counts as lost, so old copies on both voters stop the partition. While it has three, the third replica has all but the last seconds of events.

**Rejected.** Recording that entry with three voters too would stop every cluster that is deliberately restored from disk snapshots. It is also unsafe: with three voters a replica applies entries that it has not synced, so a power loss would look like an old copy. A counter of starts recognizes no copy that was taken since the node's last start. A position for each commit would need a second fsync on another volume.

**Detection.** A client's [signed position](signed-positions-and-cuts.md) stops the partition.

**Outside the fault model.** Copies on a majority without current watermark files, or while the third replica lags but is not excluded yet; copies on all three; and empty disks on all nodes of a cluster that has never grown and runs with `--peers`. Devices and cursors that have seen a lost event get `history_mismatch`. `TestKnownBugOldDisksOnAMajorityWithoutWatermarksStartASecondHistory` shows it.

**Tests.** `TestOldDisksOfAllVotersThatAreKnownToLackNodesReviveNothing`, `TestOldDisksOfBothVotersStopTheGroup` and `TestWatermarkFilesStopAMajorityOfOldDisks` fail without the fixes. There is no script.

**Cost.** If all nodes are restored to copies from before a change of the nodes and keep their peer files, they wait for `assert-disk-current`. Two voters that are both restored on purpose wait for `accept-data-loss`, unless their watermark files are deleted.
