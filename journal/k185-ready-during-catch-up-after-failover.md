# K185: a failover made a node ready while it was still catching up

Status: fixed

**Found** by an independent tester of replication. A returned node caught up at 10 Mbit/s, and failed `/readyz` as [K127](k127-log-catch-up-collapses-on-slow-link.md) intends. After 33 s that partition's leader was paused for 6 s. In 2 of 2 runs the node then answered 200, and kept doing so for the 30 s until its promotion (R5). A rolling restart would have stopped the next voter. Without the pause it answered 503 until the end.

**Cause.** After the first 30 s, only a replica with a current leader delayed readiness, and a node that was ready once stays so.

**Fix.** A replica that is catching up also delays readiness for 30 s after its last message from a leader. A partition without a leader for longer still keeps no node out of the load balancer.

**Test.** `TestCatchUpOutlastsAFailoverButNotALostPartition` covers the rule.

**Rerun.** In 2 of 2 runs the node answered 503 throughout the pause and after it.

**Cost.** None measured.
