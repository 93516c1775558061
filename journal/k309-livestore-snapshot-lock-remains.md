# K309: a kill after a guarded open leaves a LiveStore database locked

Status: fixed

Found by an independent tester of the clients. An app with `guardAdapter` and `makeWorkerAdapter` is killed as soon as its store is open. A program with plain `makeAdapter` then opens the same storage. The control is killed after 2 s.

The open fails with `the leader runs in a worker, so wrap the adapter in guardAdapter`, in 2 of 2 runs, and once under a load with random kills. The control held in 2 of 2. No release has it.

## Cause
Since c00e0ef, `SnapshotLock` writes its lock to the state file at each snapshot request, and removes it only at a guarded pull. A leader in the app's thread never removes it. By reading, a return to 0.2.0 or to another backend fails in the same way.

## Fix
Outside a browser, the leader writes the lock in a savepoint, exports the snapshot and rolls back. The file never has it.

In a browser it does the same if a guarded tab is open when the leader starts. Each guarded tab holds a shared Web Lock for that. Otherwise the lock stays in the file, or the fast path would open every later tab without `guardAdapter`.

Since 0.4.0, a browser's lock is [permanent](k180-livestore-commit-during-rebase.md#a-state-file-without-the-lock), and the test in `tabs.test.ts` is gone.

## Test
"the snapshot request of a session that never pulls leaves no lock in the state file" in `sdk/livestore/test/shutdown.test.ts`, and "a tab that closes before its pull leaves no lock in the state file" in `tabs.test.ts`.
