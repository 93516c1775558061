# K49: a LiveStore client ahead of a restored server got no `history_mismatch`

Status: fixed

Found by an independent tester of the SDKs. A device whose last confirmed event had been rebased kept syncing with a restored server, and the two logs diverged silently.

## Cause
LiveStore 0.4.0 saves no metadata for an own event that it has rebased. Without a saved cursor, the provider took the server's cursor at that number unchecked. Events from another backend had the same gap.

## Fix
The pull runs in the leader's context, which gives the local event log. The provider finds the latest saved cursor, reads the server's events from there, and compares each with the local one (`sdk/livestore/src/local-log.ts`). That also protects devices that 0.2.0 has stored.

Saving the cursor in the provider's key-value store was rejected. That store is one column, the backend ID, so a return to the former backend would have looked like a mismatch and erased the local log.

## Test
Without the fix, "a store whose last confirmed event was rebased notices another history" in `sdk/livestore/test/store.test.ts` failed. The tester's script now holds, with and without its trigger.

## Cost
The provider depends on the exported layout of LiveStore's event log. After a move from another backend, a device downloads the log at each start until it has pulled one new event.
