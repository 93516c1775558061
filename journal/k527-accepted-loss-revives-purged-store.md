# K527: an accepted loss revived a store whose evicted events were purged (N3)

Status: fixed

**Found** by an independent tester of durability. The store took pushes, reads from its start got 503 for ever, and backups of the cluster failed.

**Script.** `durability/accepted-loss-revives-purged-store`

**Cause.** The purge did not wait for a replica that had missed the deletion, and the new epoch ignored the archive's deletion.

**Fix.** With eviction, a purge waits until every replica has the deletion. If an old copy of a disk still undoes it, the uploader deletes the store again, provided that it has no new event. See [purges](purge-conditions.md).

**Cost.** A node that is down postpones those purges until it returns or is removed, and the status says so. After a loss to such an old copy, a push that precedes the partition's first upload keeps the store open with unreadable old events.

**Why the early push has no fix.** Only the archive knows of the deletion. Refusing the push means that pushes wait for the archive after an accepted loss, also in its outage. Deleting the store afterwards destroys an acknowledged event without a copy, which the archive cannot take after the gap. The unreadable events are ones that an operator has deleted, and the status names the store.

**Test.** `TestPurgeWaitsForEveryReplica` and `TestLostDeletionOfPurgedEventsIsRepeated`. `TestKnownBugStoreWithPurgedEventsIsDeletedDespiteAnEarlyPush` shows the early push, and is expected to fail.
