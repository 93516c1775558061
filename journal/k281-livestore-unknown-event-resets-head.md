# K281: after an event of an unknown type, a LiveStore tab loses its commits or repeats events

Status: fixed

Found by an independent tester of the clients. A Chromium tab with `guardAdapter` commits the note `a`. Another writer, such as a newer version of the app, pushes an event whose type the schema lacks. The tab is then reopened, or a second one opens, and commits `b`. The control pushes a known type.

The reopened tab shows `a,b` but pushes nothing, and `b` is gone after a reload. The second tab shows `a,a,b`. Both occurred in 3 of 3 runs, and the control held in 3 of 3.

## Cause
For a page, LiveStore 0.4.0 deletes the changesets before its last event, and stores none for an unknown event. The web adapter takes a session's head from the last changeset, so a complete state starts at head 0. `SessionLog.deriveUpdates` leaves that head as it is. The leader rejects each push as behind its head, until another writer's event arrives. A running leader also replays all of its cached updates after 0.

## Fix
Before each commit, and at its start, the leader adds a row without a changeset for each unknown event from the last confirmed one on. A session's head is thus always the last event of its snapshot.

## Test
Both cases of "a tab that starts after an unknown event syncs" in `sdk/livestore/test/tabs.test.ts` fail without the fix. The tester's script and its control hold.

## Cost
One more statement for each such event.
