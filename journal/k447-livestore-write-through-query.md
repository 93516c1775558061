# K447: a LiveStore materializer that writes through `query` strands its device's commits

Status: fixed

**Found** by an independent tester of the fix of [K445](k445-livestore-conflict-rollback-strands-commits.md). The materializer runs `INSERT … RETURNING` through its context's `query`, instead of returning the statement. Two devices insert one key. The one that was offline shuts down at its sync with `UNIQUE constraint failed`, and its later events stay pending. The conflict resolution does not matter.

**Cause,** by reading. LiveStore runs a materializer before it starts to record the changeset of the returned statements. The rebase therefore does not undo the row, and the confirmed event fails on it. `query` is meant for reads, but neither LiveStore nor the provider refuses a write.

**Held** on the same programs: `OR ROLLBACK` after `WITH`, after comments with a quote or an emoji, and with line breaks; `OR FAIL`; three live devices that race for 25 keys; a confirmed conflict that an operator marks; a conflict within one local commit.

**Fix.** The leader gives each materializer a `query` that refuses a writing statement. The store shuts down with the remedy, and no event is renamed. The corrected app pushes the pending events.

**Rejected.** Recording such writes in a savepoint and returning them as statements would need the same wrapper in each session, and would run them twice.

**Limit,** by reading. LiveStore builds the state for changed tables before the provider starts. If that applies such a write for a pending event of 0.3.0, the row stays until the next change of tables.

**Test.** "a materializer that writes through query is refused" in `sdk/livestore/test/conflicts.test.ts`.
