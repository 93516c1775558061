# K436: a LiveStore event stream keeps a Node.js directory locked after the shutdown

Status: fixed

**Found** by an independent tester of the clients. It is a regression of [K408](k408-livestore-directory-opened-twice.md): the provider from before that fix held in 2 of 2 runs.

**Symptom.** An app with a guarded `makeWorkerAdapter` reads `store.events()`, awaits `shutdownPromise` and opens the store again. That fails with `another store has the directory "data/notes" open`, in 3 of 3 runs. With `makeAdapter`, three reopenings held.

**Cause.** As in [K435](k435-livestore-single-tab-reopen-hangs.md), the app's stream is outside the store's scope. While it is open, the first leader's worker outlives the shutdown and keeps the lock.

**Fix.** The adapter's worker pool closes only after its requests have ended. `guardAdapter` now runs the app's streams and the session's pushes in a scope that closes between the drain and the pool. A push that a failed leader never answered had kept the lock too.

**Test.** "a shutdown ends the app's streams and releases the directory" and "a worker that fails during a push releases the directory" in `sdk/livestore/test/directory-lock.test.ts` failed without the fix. The script (`repro/sdk/livestore-worker-reopen-fails` in commit 837c2d97) and its control hold.

**Cost.** After a leader has failed during a push, the next opening waits 5 s, until the adapter terminates its worker.
