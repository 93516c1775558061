# K286: the read of the events uploaded at a full quota starts again after each cut

Status: fixed

**Found** from a tester's lead about the fix of [K237](k237-snapshot-skips-uploaded-events.md); no release had it. If each response with those events was cut, a browser never installed its snapshot, and read the log instead (C20).

**Cause.** `readClientEvents` made one request, and discarded its events after an error.

**Fix.** The read keeps its events and its cursor, across connections too, and continues at once after an attempt that made progress. A reload repeats it, because these events exist only where the quota was full.

**Tests.** The test of K237 "with truncated responses" failed without the fix. "resumes the read of its uploaded events after each cut" in `snapshots.test.ts` covers a new connection.

**Cost.** None.
