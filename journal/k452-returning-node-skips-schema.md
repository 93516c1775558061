# K452: a node that had missed a schema committed violating events

Status: fixed

**Found** by an independent tester. After a pause or a restart, a node forwarded pushes before it had the new placement map: 8 of 8 violating pushes committed. A node that had confirmed the change did the same after an immediate restart. No release had it.

**Fix.** Each push carries the version of the map that it was checked against, and the leader refuses an older one as retryable. A node confirms a version only once its disk has it.

**Rejected.** Refusing pushes until a node has heard from the controller would make every store depend on the metadata group.

**Limit,** by reading. A node that missed the change and becomes a partition's leader before it gets the map has only its own version to compare with.

**Test.** `TestNodeThatMissedASchemaCommitsNoViolation` in `cmd/lineal`.
