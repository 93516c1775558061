# K428: in a LiveStore rebase, materializers read the state from before the rollback

Status: fixed

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** A materializer inserts a claim unless its `query` finds one for the job. Bob claims a job, and Alice claims it offline and queries its claim. After the sync, her table lacks Bob's confirmed claim, and that query still names her, in 3 of 3 runs.

**Cause.** In LiveStore 0.4.0, a session's materializers read through the result cache of `SqliteDbWrapper`, which `rollback` does not invalidate. Both claims find the rolled-back row, and write nothing. Unlike [K425](k425-livestore-rollback-leaves-stale-query.md), this changes the session's tables, so a refresh after the rebase would not repair it.

**Fix.** Each rollback replaces the result cache with an empty one. The package wraps the method of the class, so that covers a rebase during the app's `boot` too.

**Test.** "a materializer reads the state after the rollback" in `sdk/livestore/test/rollback.test.ts` failed without the fix.

**Cost.** After a rebase, the first run of each query reads SQLite again.
