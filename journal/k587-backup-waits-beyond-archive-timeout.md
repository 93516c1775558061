# K587: a backup's request waited 14 s for a hanging archive

Status: fixed

**Found** by an independent tester of the archive. The manual promises 503 within 11 s.

**Script.** `archive/backup-waits-beyond-archive-timeout`

**Cause.** After the local read had waited 10 s, the node asked each other replica for 2 s.

**Fix.** After a failure of the archive, the other replicas share the rest of 10.8 s.

**Cost.** A replica that still has the events has less time to answer.

**Test.** `TestBackupDoesNotWaitForEachReplicaOfAHangingArchive`.
