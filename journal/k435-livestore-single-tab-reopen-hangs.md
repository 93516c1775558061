# K435: without `SharedWorker`, a LiveStore store with an event stream cannot be reopened

Status: fixed

**Found** by an independent tester of the clients, in desktop Chromium with `SharedWorker` deleted. LiveStore then uses its single-tab adapter, which it provides for Chrome on Android.

**Symptom.** An app reads `store.events()`, awaits `shutdownPromise` and opens the store again. The opening has no result in 30 s, in 3 of 3 runs. Opening it after a reload held.

**Cause.** The app's stream is outside the store's scope, and the leader's worker does not end while it is open. The next leader waits for that worker's files ([K280](k280-livestore-next-leader-cannot-open-files.md)).

**Fix.** That of [K436](k436-livestore-worker-reopen-fails.md).

**Test.** `repro/sdk/livestore-single-tab-reopen-hangs` and its control hold.
