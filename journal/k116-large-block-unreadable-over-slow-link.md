# K116: a node without a replica could never read a large block over a slow link to its peers

Status: fixed

**Found** by an independent tester who checked a record of requests. At 10 Mbit/s, each read of a block of 4 MB got 503, while the link carried 47 MiB.

**Cause.** A call had a fixed timeout of 2 s. The late reply was discarded, and the next attempt queued behind it.

**Fix.** The transport counts the bulk bytes from each peer, also within a message. A call keeps waiting while at least 32 KiB arrive in each timeout, for up to a minute. That covers backup pages and snapshot parts too.

**Rejected.** A longer fixed timeout would delay the failover from every silent replica.

**Test.** `TestCallOutlastsItsTimeoutOnlyWhileDataArrives` and `TestBulkBytesAreCountedBySender`. They use the new functions, so they were not run before the fix.

**Rerun.** The script held with and without its control: the link carried 3 MiB.

**Cost.** A reply that is lost while the same peer sends other bulk data is missed after up to a minute instead of 2 s.
