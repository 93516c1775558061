# K373: a cluster accepts the disk of an upgraded predecessor

Status: fixed

**Fixed** by [stated identity](stated-identity.md). New clusters have a random ID, and upgraded ones a random upgrade ID. `TestDirectoryOfAPredecessorIsRefused` and `TestDatabaseFromBeforeTheUpgradeIsSetAsideAfterIt` show it. During the upgrade itself, every node must start on its own disk. The rest of this file describes 0.3.0.

**Found** by an independent tester of the operator's tools. A cluster of 0.1.0 is upgraded and backed up. It is created again with the same flags, and the backup is restored. Then node 1 starts on its directory of the earlier cluster. They serve both histories: reads of 8 to 12 of 20 stores get 200 without an acknowledged event.

It also destroys the events on intact disks. An upgraded cluster of 0.1.0 started once with all volumes unmounted, and took ten pushes. Its nodes were then restarted on their disks, one at a time. In 6 of 8 runs, 313 to 478 of about 600 acknowledged events were lost. Clusters that 0.2.0 or 0.3.0 had created lost none in 3 runs.

**Cause.** A `FounderDisk` (`internal/core/replication/foreign.go`) was one original disk, and a cluster of 0.1.0 has none. A cluster whose node 1 lost its disk under 0.2.0 named node 2, which contradicted nothing about its successor's node 1.

**Fix.** Envelopes name the original disks of the five lowest nodes. They also say whether the cluster has had an upgraded disk, which contradicts every original one.

**Rejected.** The ID of an upgraded disk cannot identify its cluster: a restored copy from before the upgrade draws another, and would be refused.

**Open.** Only `--cluster-name` protects against a predecessor that replaced all its original or upgraded disks under 0.2.0, against a refilled or joined directory of 0.2.0 that has not run in its own cluster since the upgrade, and between two clusters that 0.1.0 created. `TestKnownBugDiskOfAPredecessorWithoutOriginalDisksIsRefused` shows the first.

**Tests.** `TestDiskOfAnUpgradedPredecessorIsRefused`, `TestPredecessorDiskWithoutNodeRecordIsRefused` and `TestRefilledDiskOfAnUpgradedPredecessorIsRefused` fail without the fix. `TestDiskCopyFromBeforeTheUpgradeIsAccepted` checks for wrong refusals. `repro/tools/upgraded-predecessor-disk-is-accepted` now holds, with and without its control.

**Cost.** Envelopes grow by 20 bytes with three initial nodes, and by at most 38, which exposed [K398](k398-small-append-waits-for-every-backlog.md). A directory that 0.1.0 has initialized within a cluster of a later version is refused, and must be emptied.
