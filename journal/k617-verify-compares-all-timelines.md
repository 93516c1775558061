# K617: `verify` compared each timeline of a store with all others

Status: fixed

**Found** by an independent tester of deletions and revivals. It took 2 minutes for an archive of 95 MiB.

**Cause.** Since c08b131b, the read of an earlier timeline searches every other one for its cut, which only a restore needs.

**Fix.** `verify` reads without the cut. For a store of 3 MB that was revived 15 times, it took 0.3 to 0.4 s instead of 7.9 to 9.0 s, in three alternating runs on a busy machine.

**Cost.** None.

**Test.** `TestScanReadsNoOtherTimeline`
