# K326: a kill during LiveStore's rebuild leaves a wrong view for good

Status: fixed

Found by an independent tester of the LiveStore fixes. An app with 200 confirmed notes changes its tables, so LiveStore rebuilds the state. The app is killed during the rebuild and starts again, in up to 12 rounds. The control kills it after the rebuild.

Instead of 200 notes in the view, there were 13 to 16, in 3 of 3 runs. The control held in 2 of 2.

## Cause
LiveStore 0.4.0 rebuilds without a transaction, and takes any file with its system tables for a complete state. [K218](k218-livestore-killed-leader-loses-commits.md)'s repair reverts the changesets and applies the log again. After a kill between an event's writes and its changeset, those writes stay. The event then applies twice, or fails on a constraint and ends the repair. That happened after 6 of 12 kills. Release 0.2.0 keeps the partial state after every such kill.

After [K318](k318-livestore-failed-repair-is-skipped.md)'s fix, the failed repair shut the store down at every start instead.

## Fix
The provider annotates the changesets at its first commit. A state without annotations that lacks a table, or the changeset of the last known event, is an unfinished rebuild. The provider drops its tables and rebuilds it in one transaction (`rebuild.ts`).

Migration hooks can be asynchronous, and the repair cannot wait. With hooks, that start therefore fails after the drop, and LiveStore rebuilds at the next one.

## Test
The four cases of "a rebuild that stopped before … starts again" in `sdk/livestore/test/recovery.test.ts` fail without the fix. The script holds in all 12 rounds, as does its control.

## Cost
A state of 0.2.0 that ends with an unknown event has no changeset, so it is rebuilt once too. A kill during the `post` hook left no trace. Since 0.4.0, a flag replaces this inference and covers that hook; see [the design](livestore-exact-rebase.md).
