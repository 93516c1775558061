# K289: a guarded LiveStore session applies client-only events twice at each start

Status: fixed

Found by an independent tester of the clients. An app with `guardAdapter` and `makeWorkerAdapter` commits a client-only event and then a synced one, which is confirmed. It then starts twice. The control commits a second synced event.

A client-only increment counts twice after each start. With a client-only insert, the session's pull fails with a `SqliteError` at each start; the store stays open, and `pendingCount` never returns to 0 after a commit. Both occurred in 2 of 2 runs. The control held, and so did the provider of the commit before cff38a0, so the fix of K264 caused it. No release has it.

## Cause
The first changeset of a snapshot is the last confirmed event N. `SessionLog` sets `confirmedSeq` to N - 1, and the leader answers with `readEventsAfter(N - 1)`. That list starts with the client-only events between N - 1 and N, whose changesets LiveStore has deleted. `deriveUpdates` finds a difference at index 0, rolls back from N, and applies those events again.

By reading, they also shift the count of own events in `#findStoredPushes`, which can then confirm a new commit that equals an old one.

## Fix
`SessionLog` ignores the leader's events before the first changeset of its snapshot, also when it counts its own events. They precede a confirmed event, so no rebase changes them.

## Test
"a guarded session does not apply a client-only event before its last confirmed one again" in `sdk/livestore/test/recovery.test.ts` fails without the fix. The tester's script and its control hold.

## Cost
None.
