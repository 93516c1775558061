# K451: the status called a deleted archive current

Status: fixed

**Found** by an independent test of the archive, before its release. After the archive was deleted or replaced by an older copy, a cluster without new events reported no problem.

**Cause.** A partition without changes sent no request.

**Fix.** Every 16 intervals, a partition reads its manifest, and the node the description. An older copy is extended again. A missing one is an error, and is not created again before a restart, because a volume may be unmounted.

**Test.** `TestIdlePartitionNoticesAnOlderOrMissingArchive`.
