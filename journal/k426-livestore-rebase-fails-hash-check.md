# K426: outside production, a LiveStore rebase shuts the store down

Status: fixed

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** `NODE_ENV` is unset, and a rebase changes the statements of a materializer that uses `query`. The store shuts down with a `MaterializerHashMismatchError`, which blames a pure materializer, in 3 of 3 runs.

**Cause.** Outside production, LiveStore 0.4.0's leader compares a hash of each materializer's statements with the session's. A rebased event keeps `meta.materializerHashSession`, which is from the state before the rebase. The provider shuts the store down after any failure of a materializer.

**Fix.** The leader removes that hash from its pending events before a rebase.

**Test.** Three tests in `sdk/livestore/test/rollback.test.ts`, which run outside production, timed out without the fix.

**The remainder.** A session pushes a rebased commit before it replaces that hash, so it now removes the hash too. "a commit that fails in the session's rebase blocks no other" in `conflicts.test.ts` hung without that. LiveStore alone has the mismatch as well, with its mock backend.
