# K445: a conflict with the resolution `ROLLBACK` strands a LiveStore device's commits

Status: fixed

**Found** by an independent tester of the provider. Two devices insert one key with `INSERT OR ROLLBACK`, or into a table with `ON CONFLICT ROLLBACK`. The device that was offline shuts down at each opening with `no such savepoint: lineal`, and its later events stay pending.

**Cause.** SQLite rolls back the whole transaction, including the savepoint of `runInSavepoint` in `sdk/livestore/src/trials.ts`.

**Fix.** A trial runs `INSERT OR ROLLBACK` and `UPDATE OR ROLLBACK` as `OR ABORT`, which fails on the same conflicts. The provider discards all writes of a failed event anyway. A table with `ON CONFLICT ROLLBACK` is refused at the opening, like a trigger, and the pending events upload once it is corrected.

**Rejected.** Refusing the statement too would stop every device at the events that are already confirmed. Restoring the savepoints after the rollback would need the enclosing rebase to start again.

**Test.** `sdk/livestore/test/conflicts.test.ts`.
