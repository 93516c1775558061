# K585: a leader change reset the archive's reported lag

Status: fixed

**Found** by an independent tester of the archive. After a rolling restart in an outage of 66 s, the status said "at most 3 s behind".

**Script.** `archive/status-understates-lag`

**Cause.** The lag counted from the start of the node's term. The manifest has the time of the last upload, but is unreadable in an outage.

**Fix.** Every 3 s, a node asks the other replicas of its partitions how long ago each was last complete, and stores the result. They exchange ages, so their clocks need not agree. A Raft entry for each upload would have woken idle partitions.

**Cost.** One call to each such peer and one small synced write in 3 s. Until a restarted cluster's first uploads, its lag includes the downtime; in a node's first 30 s that counts as a problem only if the archive was behind before.

**Test.** `TestNewLeaderInheritsTheLag` and `TestArchiveLagSurvivesRestartsAndLeaderChanges`.
