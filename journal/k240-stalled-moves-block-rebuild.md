# K240: moves that cannot finish stop the rebuild of other partitions

Status: fixed

**Found by** an independent tester of the core, by reading the code. It breaks R10 (replicas are rebuilt after `--rebuild-delay`).

**Steps.** Six nodes run with `--replica-count 5` and 128 partitions. Kill two.

**Expected.** Each of the four others gets the about 21 replicas that it lacks. **Actual, in 3 of 3 runs.** Each gets 8, and the other partitions keep three running replicas.

**Cause.** A move ends only when the voters equal its target (`isPlaced` in `internal/core/placement/report.go`). Here the target keeps the second lost node, which has no successor. Such moves never end, and fill each node's `maxMovesPerNode`. With three replicas, a drain stalls likewise while another node is down: on five nodes, it stopped at 596 of 615 replicas.

**Fix.** A move ends once its destinations vote and every member is in its target (`isMoveFinished`). A replica that it keeps may be excluded, as it may without a move. The map still never drops a member. With [K230](k230-stalled-move-shares-domain.md), the source leaves during an outage too.

A lost replica without a successor also blocked a drain in two other ways: `findMisplacedReplica` chose it instead of the draining one, and `delaysRebuild` cancelled the drain's moves. Both now ignore a replica that no node can take (`canLeave`).

**Test.** `TestLostReplicaWithoutASuccessorDelaysNoOtherRebuild` and `TestDrainFinishesDuringAnOutage` fail without the fix. The steps above held on real processes in 3 of 3 runs.
