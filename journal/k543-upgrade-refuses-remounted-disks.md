# K543: after an unmounted start during the upgrade, intact disks are refused for good

Status: fixed

**Found** by an independent tester of the operator's tools, with `operations/upgrade-refuses-remounted-disks`. Two nodes of 0.3.0 start the new release on unmounted volumes. Back on their disks, both count as damaged, and only `accept-data-loss` resumes their partitions, without five acknowledged events.

**Cause.** The empty directories stored the [upgrade ID](stated-identity.md), and the map recorded that for their nodes. The real disks lack it, so they passed for those of a predecessor cluster.

**Fix.** A node reports the ID only once it has an intact replica of each of its groups. From then on, an earlier directory holds nothing that the cluster needs. Clearing the mark for each new directory was rejected, because it would admit a predecessor's disk long after the upgrade.

**Test.** `TestEmptyDirectoryDoesNotDisplaceTheDiskFromBeforeTheUpgrade` fails without the fix.

**Cost.** A node with a lost replica accepts a predecessor's disk ([K373](k373-upgraded-predecessor-disk-is-accepted.md)) until it has caught up for the first time after the upgrade.
