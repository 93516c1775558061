# K301: `store.events()` ends silently when the LiveStore leader's tab closes

Status: fixed

Found by an independent tester of the clients. Two Chromium tabs use `guardAdapter`. The second follows `store.events()`, as the manual's example does, and commits `a`. The first tab closes, and the second commits `b`. The control leaves the first tab open.

The stream ends after `a` without an error, although the view and the log have `b`, in 2 of 2 runs. The control held in 2 of 2. Under load, streams in Firefox ended too.

## Cause
By reading, the web adapter ends each stream of a leader that has closed. The session repeats its pull, and `guardAdapter` repeats the stream of `networkStatus`. Nothing resumes `leaderThread.events.stream` after its last event, so a stream with `until` can also end early as if it were complete.

## Fix
`guardAdapter` resumes the stream after its last event, until it reaches `until` or the store closes. `networkStatus.changes` had the same cause, and is repeated too.

## Test
"store.events() continues with the next leader" in `sdk/livestore/test/tabs.test.ts`.

## Cost
With `until`, the tab applies the filters itself, because only the event at `until` proves that the stream is complete.
