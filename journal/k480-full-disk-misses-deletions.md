# K480: deletions do not reach a lagging node with a full disk

Status: open

**Found** in the work on [full disks](full-disks-and-quotas.md).

**Symptom.** A node has missed events, and its disk is full. A store is then deleted. The node keeps that store's events, and their space, until it gets space in another way.

**Cause.** A deletion is an entry of the partition's log, behind the missed events. The node stores only an eighth of its reserve of those, or 4 MiB if it is exhausted. A snapshot also carries the deletion, but it is written beside the current state, and is refused below half of the reserve.

**Considered.** Applying deletions ahead of the snapshot would leave a state that matches no log position.

**Test.** `TestKnownBugDeletionReachesALaggingReplicaWithAFullDisk` in `internal/core/replication` runs in virtual time, with an engine that refuses snapshots. The follower lacks the deletion after five minutes, and has it within a minute once it has space.
