# K324: the snapshot lock breaks LiveStore's reset

Status: fixed

Found by an independent tester of K180's fix. With `reportsBackendIdMismatch`, the reset failed and the store stayed open on erased databases. No release has it.

## Cause
The reset drops every row of `sqlite_master` with `type='table'`, and SQLite cannot drop the lock's virtual table.

## Fix
Since [K309](k309-livestore-snapshot-lock-remains.md), only a browser's leader keeps the lock. Its row now has the type `TABLE`, which SQLite accepts and the reset does not select.

## Test
"LiveStore's reset can drop the tables of a state that has the snapshot lock" in `sdk/livestore/test/recovery.test.ts`.
