# K145: a second recovery dropped an acknowledged event without waiting for its dependency

Status: fixed

An independent tester of the SDKs found it, in both SDKs. A backup was restored while a recovery from an earlier restore still waited. An event that had been confirmed twice was dropped at once. In a load test with two restores, the devices whose events depended on it then waited until the test ended.

**Cause.** The wait tested only the first awaited event, and so needed the list to be sorted by dependent. The second snapshot put the entries of the unfinished recovery first, although their dependents came later.

**Fix.** The wait uses the lowest position of all dependents, so the order no longer matters, also in a list that 0.2.0 has stored. The position is cached until the list changes.

**Test.** `spec/scenarios/recovery_twice.txt`, for both SDKs; Go pushed the event early without the fix. The script and its control hold.

**Cost.** One pass over the list for each change of it, which already copies it.
