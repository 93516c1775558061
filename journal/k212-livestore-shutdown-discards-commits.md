# K212: LiveStore's shutdown discards queued commits

Status: open

Found by a developer who checked a limit in the manual. An app committed 300 notes and awaited `shutdownPromise`. After reopening, it had 101, without an error. The count was the same with the provider, with `guardAdapter`, and with no sync backend. Bursts of 1, 5 and 20 commits were stored whole. No node had confirmed the lost commits.

## Cause
Both faults are in LiveStore 0.4.0.

1. The session sends its queue to the leader in batches of 100. A shutdown interrupts that loop and drops the queue.
2. `shutdownPromise` waits for the fork of the shutdown, not for its end. It resolved before the adapter had closed in 12 of 12 runs.

## What stays open
No fix was tried. `SessionGuard` could drain the queue when its pull ends, but nothing that the provider wraps can delay `shutdownPromise`. An app that then exits would still lose the commits, and one that reopens the store would have two leaders writing the same files. An app avoids the loss by waiting until `store.syncStatus().pendingCount` is 0.

## Test
`repro/sdk/livestore-shutdown-discards-commits` is the expected failure.
