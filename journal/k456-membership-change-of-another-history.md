# K456: a node panicked on a membership change of another history

Status: fixed

**Found** by the suite under a load of 200, once: `panic: can't leave a non-joint config` in a test of `cmd/lineal`. The stack did not name the test.

**Wrong guess.** A leader had proposed the same leave twice. Raft's validation rules that out.

**Cause.** Two nodes return to old disks, elect a leader in a term that the lost history also had, and exclude the third. That node holds an entry with the index and term of the joint configuration, so the logs seem to match, and it appends only the entry that leaves. `TestConflictingReplicaServesNoReadAndItsLossStartsAnEpoch` restores disks in this way, and an extra election under load can make the terms equal. That this test was the one is inferred; the scenario reproduces the panic.

**Fix.** A replica first applies each committed change to a copy of its configuration. If Raft refuses it, the replica stops and keeps its data, as for any conflict.

**Test.** `TestMembershipChangeOfAnotherHistoryStopsTheReplica` panics without the fix.
