# K382: a LiveStore store that reopens after an early abort has two leaders

Status: fixed

Found by an independent tester of [K374](k374-livestore-aborted-open-keeps-lock.md)'s fix. A Node.js app aborts the `signal` of `createStorePromise` in the task of the call, opens the store again and commits 30 notes. The control aborts once the store is open.

The second store shut down with 3 notes in the log, in 2 of 2 runs. The control held in 2 of 2. With the leader in a worker, 1 of 2 runs also lost two commits that had returned.

## Cause
LiveStore adds its listener after the call has returned, and does not check `signal.aborted`. The first store therefore opens, and nothing closes it. The Node adapter has no lock, so both leaders write the same files. In a browser, the first store stays open until its tab closes.

## Fix
Only that `addEventListener` call gives access to the signal. The package wraps the method, and throws the signal's reason if it has aborted and the caller is `createStorePromise`. The promise rejects before the adapter starts.

The first wrapper kept the inherited method, so signals bypassed a later replacement of `EventTarget.prototype.addEventListener`. It now looks that method up at each call.

## Test
"an abort in the task of the call starts no leader" in `sdk/livestore/test/shutdown.test.ts`.

## Cost
An app must handle that rejection, for example in an effect under React's `StrictMode`.
