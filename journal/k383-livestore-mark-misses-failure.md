# K383: a LiveStore device does not pass two kinds of marked events

Status: fixed

Found by an independent tester of [K310](k310-livestore-ignores-marks.md)'s fix, whose author had named the first kind. Another program pushes three notes, and an operator marks the second. That note violates a deferred foreign key, or has text on which the materializer's `atob` throws. The control omits it.

Both stores shut down, in 2 of 2 runs. The control held in 2 of 2.

## Cause
SQLite checks a deferred foreign key at `COMMIT`, which the trial of a marked event never runs.

The trial also took the numeric `code` of any error for a result code of SQLite. The `DOMException` of `atob` has code 5, like `SQLITE_BUSY`, so it counted as a storage error.

## Fix
The trial counts the rows of `foreign_key_check` before and after the event. It classifies only the errors that the database throws.

## Test
"a store passes a marked event only if it violates a deferred foreign key" and "a store passes a marked event whose materializer throws a DOMException" in `sdk/livestore/test/store.test.ts`.

Since 0.4.0, deferred foreign keys are [refused](livestore-exact-rebase.md), and that check and its test are gone.

## Cost
Each marked event scans the tables that have a foreign key twice.
