# K328: the timeout of a manual compaction made Pebble panic

Status: fixed

**Found** by a tester of the fix of [K302](k302-refill-overflows-disk.md), which caused it. It was shown on the storage package only. Twelve refills of real nodes on small volumes did not show it.

**Cause.** A bulk write cancelled its compaction of level 0 after 1 s. If compactions were refused meanwhile, Pebble 2.1.7 kept its pick for the cancelled request. It panicked when they resumed, unless a flush had discarded the pick.

**Fix.** The bulk write stops waiting, but cancels nothing.

**Test.** `TestCompactionsResumeAfterAManualOneHasTimedOut` panics with a cancellation.

**Limit** (by reading). Closing the engine still cancels manual compactions. A compaction that fails in that instant could cause the panic.

**Cost.** None.
