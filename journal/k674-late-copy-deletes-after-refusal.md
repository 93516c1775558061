# K674: `delete-store` reports "is not deleted", and a late copy of its request deletes the store

Status: fixed

**Found** by a run of the test suite on a busy machine. `TestCancellationEndsTheDeletionOnEveryNode` found the store deleted after the command's refusal. The node's log shows two requests: one got 409, and the other 200, 57 ms later. The archive had the events, so nothing was lost.

**Cause.** The command hedges a slow request. A failure cancelled all copies that had begun, but one that arrived afterwards began a new deletion. Its only condition was the store's generation, which a cancellation does not change.

**Fix.** `prepare-deletion` also returns the leader's term and the store's count of cancellations in it. A copy with an older count is refused. A new term has no count, so it refuses a copy of an earlier term unless the store is already closed; the running command then prepares again, with its first generation.

Not hedging would leave the copies that proxies and retries deliver late.

**Test.** `TestLateCopyOfARefusedDeletionDoesNothing`.
