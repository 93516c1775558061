# K442: SQL triggers leave stale LiveStore results

Status: open

**Found** by an independent tester of the LiveStore fixes. With SQL triggers, a session's results differed from a replay, in one run of a property test.

**Cause.** Not confirmed. The tables that a trigger writes may not be invalidated.

**Fix.** None was tried.

**Test.** The repository has none.
