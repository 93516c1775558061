# K132: a LiveStore event stayed pending after a restore, without an error

Status: fixed

Found by an independent tester of clients and connectors. The cluster acknowledged a push and failed before the pull had delivered the event. After a restore, the running app neither pushed it again nor reported `history_mismatch`.

## Cause
LiveStore repeats a push only after a page with events. The provider knew of the acknowledged `seq`, but did not compare it with the head that a new pull reads.

## Fix
A pull whose fresh head is below the highest `seq` of an earlier response fails with `history_mismatch`. The event stays pending, and the next start of the store pushes it. A rejection's `head_seq` counts too, because a node sends it only once it is confirmed.

## Test
"a pull fails if the log has lost an acknowledged event that was never pulled" in `sdk/livestore/test/provider.test.ts` fails without the fix. The tester's script now holds, with and without its trigger.

## Cost
None.
