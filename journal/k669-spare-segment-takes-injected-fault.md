# K669: a test of the write-ahead log fails now and then

Status: fixed

**Found** by a full CI run. `TestOpenMakesRecoveredRecordsDurable` got no error from its sync.

**Cause.** The test fails one sync of any file. The background preparation of the next segment took that fault, as the test's log shows.

**Fix.** The fault applies only to the active segment. The assertions are unchanged.

**Test.** The test itself, which passed 3,000 times under the race detector.
