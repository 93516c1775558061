# K218: a killed LiveStore leader lost stored commits

Status: fixed

Found by the developer who fixed K205. Three apps with Node's `makeAdapter` wrote to one store, and each was killed with SIGKILL in up to 10 rounds. Of 149 commits for which `pendingCount` had reached 0, 15 never reached the server. Two databases no longer opened: `During boot the backend head (13) should never be greater than the local head (4)`.

## Cause
The faults are in the leader of LiveStore 0.4.0.

1. For a page, it saves the backend head, deletes the pending events and inserts the new ones in separate transactions.
2. It commits the state database before the event log, and never compares them.
3. It passes events to sessions and to the backend before it commits them.

## Fix
- `Transactions` encloses each page in one transaction on each database, and commits the event log first.
- At the start, `recoverDatabases` compares the two heads. If they differ, it reverts the state's changesets and applies the log again.
- Updates for sessions and pushes to the server wait for the commit.

A database that already fails to open is not repaired. Neither is a state without any changeset if the app migrates manually, because such a state can be complete. [K326](k326-livestore-kill-during-rebuild.md) covers the other states without one.

## Test
In `sdk/livestore/test/recovery.test.ts`, "the view is … if the … database lacks the last commits" and "a page that LiveStore cannot apply is reported, and the pending events stay" fail without the fix. `tabs.test.ts` kills leaders under load.

The same load with 60 kills lost none of 380 stored commits and repeated none, and all three views equalled the log.

## Cost
A push to the server starts after the local commit instead of during it. The effect on throughput is not measured.

The provider depends on more internals of LiveStore. Its peer dependency is now exactly 0.4.0, and `version.test.ts` shows that it refuses another version.
