# K195: after a restore, a LiveStore event committed without the event before it

Status: fixed

Found in a test of K132's fix on real processes. The cluster acknowledged event 2 and failed before the pull had delivered it. After the restore, another writer committed at seq 2, and the app committed again. Its second event entered the log at seq 3 without its first. The app stopped with `UNIQUE constraint failed`, and its local database did not open again.

## Cause
K132's check compares only the head's `seq`, which was high enough. The new pull's page gave `Pusher` a cursor at seq 2 and released the waiting push, before LiveStore had rebased it.

## Fix
A page that has another event at the last acknowledged `seq` fails the pull with `history_mismatch`, before `Pusher` or LiveStore gets it. The events stay pending, and the next start of the store rebases and pushes them.

## Test
"a pull fails if the log has replaced an acknowledged event that was never pulled" in `sdk/livestore/test/provider.test.ts` fails without the fix. On real processes, the app now reports `history_mismatch`, and after a restart the log and the view have each event once and in order.

## Cost
One search of each page for that `seq`.
