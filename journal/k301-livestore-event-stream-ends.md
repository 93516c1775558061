# K301: `store.events()` ends silently when the LiveStore leader's tab closes

Status: open

Found by an independent tester of the clients. Two Chromium tabs use `guardAdapter`. The second follows `store.events()`, as the manual's example does, and commits `a`. The first tab closes, and the second commits `b`. The control leaves the first tab open.

The stream ends after `a` without an error, although the view and the log have `b`, in 2 of 2 runs. The control held in 2 of 2. Under load, streams in Firefox ended too.

## Cause
By reading, the web adapter ends each stream of a leader that has closed. The session repeats its pull, and `guardAdapter` repeats the stream of `networkStatus`. Nothing resumes `leaderThread.events.stream` after its last event, so a stream with `until` can also end early as if it were complete.

## Test
[`livestore-event-stream-ends`](../repro/sdk/livestore-event-stream-ends/README.md) is expected to fail.
