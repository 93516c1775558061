# K518: the deletion of a half-restored store opened it for a moment

Status: fixed

**Found** by reading, and confirmed by the simulator's revival phase.

**Symptom.** Between the proposal of the deletion and its commit, a read got the partial head.

**Cause.** A phase ends when its entry is proposed, and a deletion takes effect when it is applied.

**Fix.** The leader keeps the store closed in between. It costs nothing.

**Test.** `TestFixedSeeds` in `internal/harness/simulator`.
