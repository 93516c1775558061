# K110: deleting a damaged store on a single node stopped its partition, and `accept-data-loss` emptied the intact stores

Status: fixed

**Found by** an independent tester of serving, who damaged one store's keys in a table file and deleted that store.

**Cause.** `ReportDamage` spared a group's only voter, but damage that was found while an entry was applied, or while a digest was computed, discarded the replica directly. A deletion loaded its store first, and so always found it. A restart that applied a commit to a damaged store again had the same effect.

**Fix.**

- A deletion needs nothing of its store, on any replica.
- On an only voter, a commit to a damaged store is postponed: it is kept beside the state machine, and the other stores continue. The store's reads fail from then on, because its head would lack acknowledged events if the damage were a read error that passes. Each start tries the commits again.
- A failed digest goes through `ReportDamage`.
- A compaction that read the damage made the node exit, again after each start. Compactions now stop, and the node serves until its writes stall.

A replica whose Raft state is unreadable still stops, and so does a partition with a damaged majority. Their stores stay on the disk, and `accept-data-loss` keeps the readable ones (`TestStoreThatIsDamagedOnEveryReplicaCostsNoOtherStore`).

**Failed attempt.** Exiting at any stall of writes after that ended the service within seconds, because brief waits for a flush are ordinary.

**Rejected.** Skipping the commit would reuse its sequence numbers after a passing read error. Overwriting the head with a marker would destroy a copy that may be readable later.

**Tests.** `TestDamagedStoreOfASingleNodeCostsNoOtherStore` and `TestDamagedTableStopsOnlyCompactions` fail without the fix. `TestPostponedCommitsAreAppliedOnceTheirStoreIsReadable` and `TestDeletionOrSnapshotEndsTheDamageOfAStore` cover the new state. The original script holds, with and without its control.

**Cost.** A lookup in an empty map for each commit and read of a head. One new key, in format version 4. A node whose compactions have stopped reads more slowly as its tables accumulate.
