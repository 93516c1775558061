# K424: a LiveStore device misjudges the foreign keys of a marked event

Status: fixed

Found by an independent tester of [K383](k383-livestore-mark-misses-failure.md)'s fix. A store shut down at a marked event (O12) in two cases, in 2 of 2 runs each:

- A pending event has written a row to a table without a primary key, so its rollback leaves that row without its parent. The marked event adds the parent, and violates another deferred foreign key.
- The schema has a table whose foreign key names a column that is not unique. No event writes to it.

The store passed the event without the pending row, and without that table.

## Cause
The trial compared only the numbers of violations. It got them from one `foreign_key_check` of all tables, which fails at an invalid key.

## Fix
It checks each table, skips those with an invalid key, and compares the violating rows.

## Test
Both cases of "a store passes a marked event that violates a deferred foreign key and …" in `sdk/livestore/test/store.test.ts` fail without the fix.

## Cost and limit
One statement for each table, twice for each marked event. SQLite does not identify the rows of a `WITHOUT ROWID` table, so only their order counts.
