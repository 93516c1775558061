# K380: a stall of all disks starts rebuilds

Status: fixed

**Found** by an independent tester of the fix of [K357](k357-stalled-disk-prevents-rebuild.md), which caused it. The syncs of five nodes were held for two rebuild delays, as in an outage of shared storage. Afterwards the controller emptied a healthy node, assigned every group to three others, and then moved the replicas back (R17). No event was lost, but the copies load the disks and can fill them.

**Cause.** Every node counted as lost after the delay, and until it had been stable for a tenth of it. The last node to reach that state, and the first to leave it, took the others' replicas.

**Fix.** The rebuild delay of an unstable node advances only while some active node is stable (`hasStableNode` in `internal/core/placement/controller.go`). That of a node that stays silent is unchanged.

**Rejected.** Refusing unstable nodes as destinations. The first node to recover would still get all replicas.

**Limit.** A new controller takes a node for stable unless it inherits its silence. So if all nodes keep [pausing](k356-pauses-prevent-rebuild.md) in turn for longer than the delay, replicas can still move: in 5 of 14 runs, with pauses of 4.5 s every 14 s.

**Unexplained.** After one such run of five idle nodes, one refused connections, and its log was not kept. That did not recur in 43 further runs, or in 150 simulated ones.

**Test.** `TestStallOfAllDisksMovesNoReplica` fails without the fix. `repro/replication/uniform-stall-starts-rebuild` held with and without its control.

**Cost.** After a restart of all nodes, one in a crash loop is rebuilt up to a tenth of `--rebuild-delay` later.
