# K452: a node that had missed a schema committed violating events

Status: fixed

**Found** by an independent tester. After a pause or a restart, a node forwarded pushes before it had the new placement map: 8 of 8 violating pushes committed. A node that had confirmed the change did the same after an immediate restart. No release had it.

**Fix.** Each push carries the version of the map that it was checked against, and the leader refuses an older one as retryable. A node confirms a version only once its disk has it.

**Rejected.** Refusing pushes until a node has heard from the controller would make every store depend on the metadata group.

**The remainder,** shown by an independent tester of the HTTP API with `serving/cut-off-set-ignores-schema`. Three nodes that were cut off from the metadata group committed a forged claim after `set-schema` had exited with 0. A node that missed the change has only its own version to compare with.

No node can do better. To a cut-off set, a schema change looks exactly like the failure of the metadata group, during which stores must keep working. So either its stores stop after a lease, or the change cannot be complete while it is away. The command now fails in that case, names the nodes, and says that the schema is not in force. An exit status of 0 means that every node has the schema on its disk. The cost is that the command fails while any node is down, although the others apply the change.

The tester's script requires the exit status 0 during the cut, so it ends with status 2. `repro/serving/cut-off-set-ignores-schema` repeats the command after a repair of the links, and still fails at 2bc2600b.

**Test.** `TestNodeThatMissedASchemaCommitsNoViolation` in `cmd/lineal`.
