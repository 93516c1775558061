# K325: a pending LiveStore event of a removed type hides a state that missed a page

Status: fixed

Found by an independent tester of the LiveStore fixes. An app has a pending event, and its next version lacks that type. A file size limit lets the event log store a pulled note, but not the state. A kill between the two commits leaves the same files. The app then starts without the limit. The control keeps the type.

Instead of 2 notes in the view, there was 1, in 3 of 3 runs. The control held in 2 of 2.

## Cause
`isStateStale` looks only for known events after the number of the state's last changeset. Since [K281](k281-livestore-unknown-event-resets-head.md)'s fix, the unknown pending event has a row, and the rebase has put the note at that number. The provider before that fix held. No release has the bug.

## Fix
The start also compares the events in the state's changesets with those of the log, and repairs the state if one differs.

## Test
"a state that lacks a page is repaired although its pending event has a removed type" in `sdk/livestore/test/recovery.test.ts` fails without the fix. The script and its control hold.

## Cost
Each start reads the pending events once more.
