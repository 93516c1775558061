# K380: a stall of all disks starts rebuilds

Status: partly fixed

**Found** by an independent tester of the fix of [K357](k357-stalled-disk-prevents-rebuild.md), which caused it. The syncs of five nodes were held for two rebuild delays, as in an outage of shared storage. Afterwards the controller emptied a healthy node, assigned every group to three others, and then moved the replicas back (R17). No event was lost, but the copies load the disks and can fill them.

**Cause.** Every node counted as lost after the delay, and until it had been stable for a tenth of it. The last node to reach that state, and the first to leave it, took the others' replicas.

**Fix.** The rebuild delay of an unstable node advances only while some active node is stable (`hasStableNode` in `internal/core/placement/controller.go`). That of a node that stays silent is unchanged.

**Rejected.** Refusing unstable nodes as destinations. The first node to recover would still get all replicas.

**Remaining.** A new controller takes a node for stable unless it inherits its silence. So if all nodes keep [pausing](k356-pauses-prevent-rebuild.md) in turn for longer than the delay, replicas still move (R17). With a delay of 2 min and pauses of 4.5 s every 14 s, they did in 4 of 5 runs of 5 min. No event was lost. In the simulator, isolating the nodes in turn does the same.

**Failed attempt.** Each node reported its own pause of 4 s as a start. In the simulator, with a delay of 3 min, that only postponed the first move from 5 to 13 min, and did nothing for isolated nodes.

**Suspected crash.** After one such run, a node refused connections, and its log was not kept. No node crashed in 59 further runs with pauses, or in 150 simulated ones. The probable cause is the test setup: a stopped process gets SIGHUP when its process group is orphaned, and a node then exits with status 0. Nodes of 7 of 8 background runs shut down when the shell that had started them exited.

**Test.** `TestStallOfAllDisksMovesNoReplica` fails without the fix. `repro/replication/uniform-stall-starts-rebuild` held with and without its control. `TestKnownBugPausesOfAllNodesInTurnMoveReplicas` is expected to fail.

**Cost.** After a restart of all nodes, one in a crash loop is rebuilt up to a tenth of `--rebuild-delay` later.
