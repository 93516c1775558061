# K530: an interrupted revival removed the deletion from the archive

Status: fixed

**Found** by an independent tester of the archive. The store answered 410 but was never purged, and a new cluster served it.

**Script.** `archive/interrupted-revival-is-never-purged`

**Cause.** The uploader did not see the restoring phase.

**Fix.** It treats a store in that phase as deleted, and compares it once it opens.

**Cost.** A revived store's events are uploaded, and can be evicted, only after its restore has ended.

**Test.** `TestUnfinishedRevivalStaysDeleted`
