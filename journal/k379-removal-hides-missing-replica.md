# K379: removing a dead node hides the missing replica

Status: fixed

**Found** by an independent tester, from a lead. After `lineal admin remove` of a dead node of three, `lineal status` showed no partition at risk and no problem, and `lineal_degraded_partitions` fell to 0. One more failure or restart would have stopped every store (O13, O18). Release 0.2.0 does the same.

**Cause.** `classifyReplicas` (`internal/server/node/status.go`) expected no more voters than the cluster has nodes, so that a single node raises no alert. A removal lowered that number.

**Fix.** Once a cluster has had `--replica-count` nodes, removed ones included, it expects that many voters (`CountExpectedReplicas`). The status advises adding nodes.

**Limit.** A cluster that has never had that many nodes is not at risk by this measure.

**Test.** `TestPartitionsAreAtRiskUntilARemovedNodeIsReplaced` fails without the fix. `repro/replication/removal-hides-missing-replica` held with and without its control.

**Cost.** A cluster that stays smaller on purpose keeps the alert.
