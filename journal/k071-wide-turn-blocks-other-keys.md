# K71: a turn with over 1,024 keys blocked all other keys

Status: fixed

**Found** by an independent tester of the HTTP interface. During a turn for 1,026 keys, a push with an unused key got 409.

**Cause.** To bound the memory and the comparisons, such a turn was widened to the whole store.

**Fix.** A turn keeps its keys. The bound is now on the sum: the wide turns of a store have at most 262,144 keys, as many as 256 narrow ones could have before. A further one gets 503 and is retried.

A device's atomic commit with over 1,024 keys is still widened. It is never rejected for that, but takes a replay, during which other keys wait.

**Test.** `TestWideTurnDelaysOnlyItsKeys` failed before the fix.

**Rerun.** The script held, with and without its control.

**Cost.** At most four turns of the largest size wait on one store.
