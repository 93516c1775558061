# K214: repairs discarded every replica of the metadata group

Status: fixed

**Found** by a reader of `CheckRebuild`. Of six nodes, three held only the metadata group. They started without their manifests, and all three replaced their databases, in 2 of 2 runs. The group then needed `accept-data-loss`. No event was lost, and the other nodes still had the map.

**Cause.** `CheckRebuild` examined only the partitions. That is enough only if the metadata group's nodes also share a partition.

**Fix.** The metadata group follows the same rule if the node would lose its replica. A repair that keeps this replica does not wait for the group, because stores work without it.

**Test.** `TestRebuildLeavesTheMetadataGroupAnIntactMajority` fails without the fix. The approved case of `TestDamagedNodeIsRebuiltOnlyFromIntactVoters` now reports the metadata group too. A second reader found that its refusals then also matched the metadata group's error, so that it passed without the partition's check for a silent node. They now name the partition. In the script, the three nodes keep their databases and resume once the manifests are back; in its control, one damaged node is rebuilt.

**Cost.** A damaged node that would lose its metadata replica also waits for that group's other voters.
