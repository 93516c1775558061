# K309: a kill after a guarded open leaves a LiveStore database locked

Status: open

Found by an independent tester of the clients. An app with `guardAdapter` and `makeWorkerAdapter` is killed as soon as its store is open. A program with plain `makeAdapter` then opens the same storage. The control is killed after 2 s.

The open fails with `the leader runs in a worker, so wrap the adapter in guardAdapter`, in 2 of 2 runs, and once under a load with random kills. The control held in 2 of 2. No release has it.

## Cause
Since c00e0ef, `SnapshotLock` writes its lock to the state file at each snapshot request, and removes it only at a guarded pull. A leader in the app's thread never removes it. By reading, a return to 0.2.0 or to another backend fails in the same way.

## Test
[`livestore-snapshot-lock-remains`](../repro/sdk/livestore-snapshot-lock-remains/README.md) is expected to fail.
