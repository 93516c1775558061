# K425: a LiveStore query keeps a row that a rebase has removed

Status: open

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** A materializer inserts a claim unless its `query` finds the job in another table. An offline device claims a job that a backend has closed. After the sync, a subscription and `store.query` still show the claim, in 3 of 3 runs. A restart removes it.

**Cause.** In LiveStore 0.4.0, a session refreshes only the tables that the new events of a rebase write. `SqliteDbWrapper.rollback` invalidates neither its result cache nor the live queries, so a table that only the rolled-back version wrote stays stale until its next write. The provider's session guard does not cover that.

**Test.** `repro/sdk/livestore-rollback-leaves-stale-query` is expected to fail, and its control holds.
