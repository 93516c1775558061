# K240: moves that cannot finish stop the rebuild of other partitions

Status: open

**Found by** an independent tester of the core, by reading the code. It breaks R10 (replicas are rebuilt after `--rebuild-delay`).

**Steps.** Six nodes run with `--replica-count 5` and 128 partitions. Kill two.

**Expected.** Each of the four others gets the about 21 replicas that it lacks. **Actual, in 3 of 3 runs.** Each gets 8, and the other partitions keep three running replicas.

**Cause.** A move ends only when the voters equal its target (`isPlaced` in `internal/core/placement/report.go`). Here the target keeps the second lost node, which has no successor. Such moves never end, and fill each node's `maxMovesPerNode`. With three replicas, a drain stalls likewise while another node is down: on five nodes, it stopped at 596 of 615 replicas.

**Test.** `repro/replication/stalled-moves-block-rebuild` shows it.
