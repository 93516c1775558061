# K510: a node that crashed during a revival called the live store deleted

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** Its first answers after the restart were 410, which stops devices. Script: `archive/crash-during-revival-reports-deletion`.

**Cause.** A read trusted the deletion on a lagging replica, which was safe while a deletion was final.

**Fix.** A replica only refuses. The reader then asks the leader, which costs one round trip after each failed round of the replicas. A read with `local=true` still reports the state of its replica.

**Test.** `TestReplicaThatMayHaveMissedARevivalReportsNoDeletion` in `internal/server/node/viewsnapshots`.
