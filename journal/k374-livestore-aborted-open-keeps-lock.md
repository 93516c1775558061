# K374: a LiveStore store hangs after a signal has aborted its opening

Status: fixed

Found by a developer who followed a tester's lead. A Chromium tab aborts the `signal` of `createStorePromise` before it resolves, and opens the store again. That hung in 2 of 2 runs. The control aborts an open store and held. The Node adapter did not hang.

## Cause
The web adapter takes the leader's Web Lock early in its start, but adds the finalizer that releases it only after it has its snapshot. The tab therefore kept the lock without a leader.

## Fix
`guardAdapter` wraps the lock's request and releases it with the store's scope. It also interrupts the start, so the aborted promise rejects.

The first attempt interrupted the start after the adapter's finalizers. It still hung at an abort after 400 ms, because the worker pool's finalizer waits for the snapshot request.

[K382](k382-livestore-ignores-early-abort.md) covers an abort in the same task as the call.

## Test
"a store opens after a signal has aborted its opening" in `sdk/livestore/test/tabs.test.ts`, and `repro/sdk/livestore-reopen-after-abort`.
