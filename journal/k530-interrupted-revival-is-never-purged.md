# K530: an interrupted revival removed the deletion from the archive

Status: fixed

**Found** by an independent tester of the archive. The store answered 410 but was never purged, and a new cluster served it.

**Script.** `archive/interrupted-revival-is-never-purged`

**Cause.** The uploader did not see the restoring phase.

**Fix.** It treats a store in that phase as deleted, and compares it once it opens.

**Cost.** It first kept a revival from evicting ([K598](k598-revival-evicts-nothing.md)). The cluster now deletes a revival that makes no progress for a grace period.

**Test.** `TestUnfinishedRevivalStaysDeleted`
