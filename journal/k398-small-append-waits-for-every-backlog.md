# K398: a small append waited for every partition with a backlog

Status: fixed

**Found** by the author of the fix of [K373](k373-upgraded-predecessor-disk-is-accepted.md), in simulated time only. With its larger header, `TestCatchUpOfOneGroupDoesNotStopAnother` measured 1.51 s without a commit, against a limit of 1.5 s, on 7 of seeds 1 to 10. Without it, 5 of them did.

**Cause.** The [fair queue](k127-log-catch-up-collapses-on-slow-link.md) set its virtual time to the finish tag of the last append that it had sent. Partitions with appends of equal size have equal tags, so the first of them advanced the time by a whole round. A new small append then waited for one large append of each. Six of 128 KiB took up to two windows of 0.5 s, and its own window a third.

**Fix.** The virtual time advances by the append's size divided by the number of queued partitions, and stays between that append's start and finish tags. It always advances until it reaches a queued tag, so small appends cannot starve a large one. Seeds 1 to 60 now measure 1.00 to 1.01 s. The rest is two windows, because a window travels as one envelope and is acknowledged as a whole.

**Test.** `TestCatchUpOfOneGroupDoesNotStopAnother` keeps its limit and workload, and runs seeds 2 to 10 besides seed 1.

**Cost.** None known.
