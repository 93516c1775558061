# K264: a starting LiveStore tab misses a rebase if the leader's tab closes

Status: open

Found by an independent tester of K242's fix. In Chromium with `guardAdapter`, a tab opened just before the leader's tab closed, while the leader had pending events. In 2 of 5 such loads, the new tab shut down with `UNIQUE constraint failed`. With the order forced, it lacks a confirmed event and shows a pending one twice, without an error. The leader's state and a newly opened tab are correct. The provider before [K205](k205-livestore-leader-tab-closes.md)'s fix also lacked the event.

## Cause
The tab's snapshot includes pending events. The leader rebases them and closes before the tab has received its first status. Without a status, `SessionLog.deriveUpdates` assumes that the snapshot is a prefix of the next leader's log, and applies only the events after its head.

## Fix
None yet. One option is to roll back the changesets of the snapshot and resume from the first of them, as `recovery.ts` does for the leader.

## Test
`repro/sdk/livestore-starting-tab-misses-rebase`.
