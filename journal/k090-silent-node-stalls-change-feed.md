# K90: one silent node delayed the change feed of all partitions by 9 s

Status: fixed

**Found** by an independent tester of readers and tokens, with 64 readers and one paused node.

**Cause.** Each poll waited for every replica, also for one that led nothing, and the wait for a call slot had no timeout.

**Fix.** A poll ends its calls once every partition has an answer. It skips the nodes that are known to be silent, and its timeout includes the wait for a slot.

**Test.** `TestFeedDoesNotWaitForASilentFollower`, which fails if the poll waits for all calls.

**Rerun.** The script held with and without its control: a median delay of 0.19 s.

**Cost.** None.
