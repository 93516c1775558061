# K524: two upgraded clusters counted as one owner of an archive

Status: fixed

**Found** by an independent tester of operations. A staging cluster with production's URL took the manifests, and its purge destroyed production's evicted events.

**Script.** `operations/upgraded-clusters-share-archive`. Its deletion in the staging cluster is now refused ([K520](k520-deletion-loses-unarchived-events.md)), so [an adapted copy](../repro/operations/upgraded-clusters-share-archive/README.md) adds `--without-copy`.

**Cause.** A cluster from before 0.4.0 has a digest of its flags as its ID. Only the handshake also compared `Map.UpgradeID`.

**Fix.** The owner's ID includes the upgrade ID. A cluster replaces the bare digest in an existing archive only if one of its nodes has recorded that archive's ID before. If two have, the first wins, and the other reports another owner and [holds](purge-conditions.md) the purges.

**Cost.** An upgraded cluster whose archive moves to a new URL during this upgrade needs `take-over-archive`. A copy of all disks is still the same cluster.

**Test.** `TestOnlyOneClusterInheritsASharedID`
