# K429: a LiveStore rebase shifts the IDs of an `autoIncrement` column

Status: open

**Found** by an independent tester of the clients, with the Node adapter.

**Symptom.** A materializer inserts rows with SQL into a table whose primary key has `autoIncrement`. After one rebase, a device has the IDs 2 and 3 where another has 1 and 2, also after a restart, in 3 of 3 runs.

**Cause.** LiveStore 0.4.0 rolls back with SQLite changesets, which omit `sqlite_sequence`. The manual excepts only tables without a primary key ([K104](k104-livestore-example-duplicates-row.md)).

**Test.** `repro/sdk/livestore-rebase-shifts-autoincrement` is expected to fail, and its control holds.
