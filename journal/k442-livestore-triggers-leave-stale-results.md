# K442: SQL triggers leave stale LiveStore results

Status: fixed

**Found** by an independent tester of the LiveStore fixes. With SQL triggers, a session's results differed from a replay, in one run of a property test.

**Cause.** A rollback fires the triggers again, so the stored tables differ too.

**Fix.** The provider refuses triggers; see [the design](livestore-exact-rebase.md).

**Test.** "the opening fails after …" in `sdk/livestore/test/conflicts.test.ts`.
