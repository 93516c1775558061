# K445: a conflict with the resolution `ROLLBACK` strands a LiveStore device's commits

Status: open

**Found** by an independent tester of the provider. Two devices insert one key with `INSERT OR ROLLBACK`, or into a table with `ON CONFLICT ROLLBACK`. The device that was offline shuts down at each opening with `no such savepoint: lineal`, and its later events stay pending.

**Cause.** SQLite rolls back the whole transaction, including the savepoint of `runInSavepoint` in `sdk/livestore/src/trials.ts`.

**No fix was attempted.** A rule in `schema-check.ts` would refuse the constraint, but not the statement.

**Test.** `repro/sdk/livestore-conflict-rollback-strands-commits`.
