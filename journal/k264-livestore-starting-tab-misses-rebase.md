# K264: a starting LiveStore tab misses a rebase if the leader's tab closes

Status: fixed

Found by an independent tester of K242's fix. In Chromium with `guardAdapter`, a tab opened just before the leader's tab closed, while the leader had pending events. In 2 of 5 such loads, the new tab shut down with `UNIQUE constraint failed`. With the order forced, it lacks a confirmed event and shows a pending one twice, without an error. The leader's state and a newly opened tab are correct. The provider before [K205](k205-livestore-leader-tab-closes.md)'s fix also lacked the event.

## Cause
The tab's snapshot includes pending events. The leader rebases them and closes before the tab has received its first status. Without a status, `SessionLog.deriveUpdates` assumes that the snapshot is a prefix of the next leader's log, and applies only the events after its head.

## Fix
Before each commit, the leader copies its last confirmed event and its pending ones into the `debug` column of their changeset rows (`changesets.ts`). An empty state gets a row at number 0. `SessionLog` starts from the snapshot's rows, so the first pull resumes like any later one: it compares the events with the leader's log and rolls back from the first difference.

The session also takes its head from these rows. The Node adapter reads the head before the snapshot, so an event between the two requests was applied twice. That was found by reading, and shown only with the order forced.

Rolling back every changeset of the snapshot was rejected: each start would duplicate rows in tables without a primary key. Comparing numbers is not enough either, because a pending event and the remote one that replaces it can both have generation 0.

A snapshot whose last changeset has no event still starts as before. That is one from 0.2.0 data before the first leader of this release has started, one exported during a transaction, or one that ends with an event of an unknown type.

## Test
"a starting tab applies ... from a leader that has closed" in `sdk/livestore/test/tabs.test.ts` (three cases) and "a guarded session whose snapshot is newer than its initial head applies each event once" in `session-guard.test.ts` fail without the fix.

## Cost
A pending event is stored twice until a later event is confirmed. Each transaction of the leader has three or four more queries, and one more update for each new or rebased pending event.
