# K262: a LiveStore store that reopens during its shutdown has two leaders

Status: fixed

Found by an independent tester of [K212](k212-livestore-shutdown-discards-commits.md)'s fix, which caused it. An app with `makeWorkerAdapter` and `guardAdapter` committed 2,000 notes, aborted the store's `signal` and opened the store again. The new store stopped syncing, and the next start had about 1,200 notes. With 120 notes beside a busy writer, a leader failed with `UNIQUE constraint failed`, and the new store's commits were lost too. Awaiting `shutdownPromise` held. Before K212's fix, the queue was discarded and the new store worked.

## Cause
The old leader keeps writing until the session's queue is stored. The Node adapter has no lock, so the new leader opened the same database files meanwhile. An app cannot await a `signal`'s shutdown.

## Fix
`guardAdapter` starts an adapter only after this thread's closing stores with the same ID have closed. It does not wait where tabs share a worker, because that adapter has a lock.

## Test
"a store that reopens during its shutdown has every commit" in `sdk/livestore/test/shutdown.test.ts` fails without the fix.

## Cost
Opening waits for the rest of the shutdown, also if the two stores use different directories.
