# K429: a LiveStore rebase shifts the IDs of an `autoIncrement` column

Status: fixed

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** A materializer inserts rows with SQL into a table whose primary key has `autoIncrement`. After one rebase, a device has the IDs 2 and 3 where another has 1 and 2, also after a restart, in 3 of 3 runs.

**Cause.** LiveStore 0.4.0 rolls back with SQLite changesets, which omit `sqlite_sequence`. The manual excepts only tables without a primary key ([K104](k104-livestore-example-duplicates-row.md)).

**Fix.** A changeset that advances counters also carries their earlier values, and its rollback restores them, in the leader and in each session. The values are in the name of a table that does not exist. SQLite skips such a table, so LiveStore alone can still apply the changeset. Deriving them from the inserted IDs was rejected: an explicit ID, or a row that one event inserts and deletes, would give a wrong counter.

**Replacement.** That fix missed the events that were pending during a change of tables. Since 0.4.0 the provider refuses `autoIncrement`, and the counters are gone; see [the design](livestore-exact-rebase.md).

**Test.** "the opening fails after …" in `sdk/livestore/test/conflicts.test.ts`.
