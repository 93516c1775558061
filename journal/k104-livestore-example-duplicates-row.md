# K104: the example of `docs/livestore.md` duplicated a row after a rebase

Status: fixed

Found by an independent tester of the SDKs. The second of two devices showed `second, first, second`. The server's log was correct.

## Cause
The example's table had no primary key. LiveStore rolls back with SQLite changesets, which skip such tables.

## Fix
Each note has a random ID as its primary key, and a comment says why.

## Test
Without the fix, the test of `sdk/livestore/test/package.test.ts`, which now runs the example as a second device that is rebased, failed. The tester's script now holds, with and without its trigger.

## Cost
None.
