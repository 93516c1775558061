# K212: LiveStore's shutdown discards queued commits

Status: fixed

Found by a developer who checked a limit in the manual. An app committed 300 notes and awaited `shutdownPromise`. After reopening, it had 101, without an error. The count was the same with the provider, with `guardAdapter`, and with no sync backend. Bursts of 1, 5 and 20 commits were stored whole. No node had confirmed the lost commits.

## Cause
Both faults are in LiveStore 0.4.0.

1. The session sends its queue to the leader in batches of 100. A shutdown interrupts that loop and drops the queue.
2. `shutdownPromise` waits for the fork of the shutdown, not for its end. It resolved before the adapter had closed in 12 of 12 runs.

## Fix
- The session's `shutdown` first waits until the leader has stored every commit. A finalizer does the same for a store that ends with its scope or its `signal`. The finalizer alone is not enough, because LiveStore's shutdown times out after 1 s.
- `shutdownPromise` calls `pipe` on the effect that `shutdown` returns. That effect's `pipe` chains the promise to the end of the shutdown.
- If the leader fails or sends nothing for 30 s, the store closes and the promise rejects.

`guardAdapter` installs that. Without it, the provider reaches a store in its own thread through LiveStore's global `__debugLiveStore` (`stores.ts`), and a store whose leader runs in a worker [does not open](k180-livestore-commit-during-rebase.md).

A shutdown because of an error does not wait, since the session's state may be wrong.

## Test
The cases of "300 queued commits are stored" in `sdk/livestore/test/shutdown.test.ts` fail without the fix. The script that showed the bug has 300 of 300 notes, with and without `guardAdapter`.

## Cost
A shutdown takes as long as the leader needs for the queue. Other writers could delay it without bound ([K259](k259-livestore-session-starves.md)), and a store that reopened meanwhile had two leaders ([K262](k262-livestore-reopen-during-shutdown.md)).
