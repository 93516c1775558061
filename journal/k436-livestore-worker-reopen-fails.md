# K436: a LiveStore event stream keeps a Node.js directory locked after the shutdown

Status: open

**Found** by an independent tester of the clients. It is a regression of [K408](k408-livestore-directory-opened-twice.md): the provider from before that fix held in 2 of 2 runs.

**Symptom.** An app with a guarded `makeWorkerAdapter` reads `store.events()`, awaits `shutdownPromise` and opens the store again. That fails with `another store has the directory "data/notes" open`, in 3 of 3 runs. With `makeAdapter`, three reopenings held.

**Cause.** As in [K435](k435-livestore-single-tab-reopen-hangs.md), the app's stream is outside the store's scope. While it is open, the first leader's worker outlives the shutdown and keeps the lock.

**Test.** `repro/sdk/livestore-worker-reopen-fails` is expected to fail, and its control holds.
