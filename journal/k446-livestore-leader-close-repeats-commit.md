# K446: a LiveStore tab's commit was logged twice when the leader's tab closed

Status: open

**Found** by the suite, once, on a busy machine at 33fdb5ad. In "a tab's commits apply once and in order if an idle leader's tab closes" (`sdk/livestore/test/tabs.test.ts`), the server's log had one of 100 commits twice in a row. The test passed in the other runs, so it is not marked as an expected failure.

**Cause.** Unknown, and so is whether 0.3.0 has it. One lead, by reading only: `SessionLog.canBeOwn` no longer takes an event without a nonce for the session's own. If a closing leader can store one, the tab pushes it again.

**No fix was attempted.**
