# K158: reads of unavailable stores blocked the history of all others

Status: fixed

**Found** by reading, and confirmed by the tests below. It was not reproduced with real processes.

**Cause.** A read of a store without a reachable replica retries for 10 s. Meanwhile it held one of the lane's 128 slots, of which a store may have 8, and 768 KiB of `log_reads`. So 16 such stores filled the lane, and about 30 filled `log_reads` at a budget of 256 MiB.

**Fix.** If none of the lane's running tasks ends for 100 ms, they stop counting against its 128 slots. The limit for each store stays. A read releases its memory as soon as the local replica turns out to lack the block; the limit on calls to a peer bounds the replies.

**Failed attempt.** At first every task stopped counting after 100 ms. Reads that are only slow then pile up behind `log_reads`, and are charged too late to pace the next ones.

**Tests.** `TestLaneIsNotBlockedByManyUnavailableStores` and `TestUnavailableStoresLeaveMemoryForOtherReads`. Both failed before the fix.

**Cost.** More than 128 reads can run on a slow disk. Their memory still bounds them.
