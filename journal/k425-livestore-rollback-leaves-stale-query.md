# K425: a LiveStore query keeps a row that a rebase has removed

Status: fixed

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** A materializer inserts a claim unless its `query` finds the job in another table. An offline device claims a job that a backend has closed. After the sync, a subscription and `store.query` still show the claim, in 3 of 3 runs. A restart removes it.

**Cause.** In LiveStore 0.4.0, a session refreshes only the tables that the new events of a rebase write. `SqliteDbWrapper.rollback` invalidates neither its result cache nor the live queries, so a table that only the rolled-back version wrote stays stale until its next write. The provider's session guard does not cover that.

**Fix.** The package wraps `SqliteDbWrapper.rollback`, and adds the tables of each changeset to the refresh that ends the rebase. After a rollback during the app's `boot`, live queries are refreshed when `boot` returns, because the store is not reachable before.

**Test.** "a query and a subscription lose a row that a rebase removes" in `sdk/livestore/test/rollback.test.ts` failed without the fix.

**Cost.** `@livestore/livestore` is now a peer dependency.
