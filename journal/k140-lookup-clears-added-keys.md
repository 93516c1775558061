# K140: a conflict lookup could clear keys that it had not looked up

Status: fixed

**Found** by reading, during the work on [K58](k058-false-conflict-after-key-eviction.md). It was not seen on real processes.

**Cause.** A replay on a log offer may give an event new keys, and then resets its conflict check. A lookup for the old keys that was still running stored its result in that check. The event could then commit without a replay on an old event with the new key (G7). It takes a slow disk, a device in catch-up and a rebase function that changes keys.

**Fix.** A result counts only for a check that has not been reset since its query.

**Test.** `TestLookupDoesNotClearKeysThatAReplayAddsDuringIt` failed before the fix.

**Cost.** None.
