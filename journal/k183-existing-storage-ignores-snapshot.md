# K183: an existing storage silently ignored a recovery snapshot

Status: fixed

**Found** by an independent tester of the SDKs, in both SDKs and in release 0.2.0. The new storage was opened once without the snapshot, as another tab or a restart may do. The next open had the snapshot and became `live` with nothing pending and an `unrecoverableCount` of 0. An acknowledged and a pending event got no outcome (C23), in 3 of 3 runs.

**Cause.** An existing storage took a snapshot's events only if it had begun with a recovery.

**Fix.** The open fails with `invalid` and changes nothing. Every new storage records its list of recovered IDs, also an empty one, which proves how it began.

Adding the events was rejected for such a storage. The storage has already read a part of the log, so it cannot tell which awaited or discarded events have returned.

**Released storages.** One that 0.1.0 or 0.2.0 created has no such list. It may have begun with a recovery of 0.1.0, whose app passes the snapshot at every start, and a refusal would lock that app out. So its recovery begins at that open, in one transaction with the snapshot's events after the last one that it knows. The server recognizes those that have an outcome.

**Test.** `TestStorageWithoutARecoveryRefusesASnapshot`, and "a storage that began without a recovery refuses a snapshot" in `recovery.test.ts`. Both failed without the fix. So did `TestReleasedStorageWithoutARecoveryTakesASnapshot` and its twin.

**Rerun.** The script and its control hold.

**Cost,** only in a released storage that has read events. A recovered event may wait until the timeout ([K236](k236-released-storage-drops-recovered-event.md)), and `unrecoverableCount` includes the discarded events before the cursor. After a recovery of 0.1.0 whose events the storage no longer retains, they are pending once more: the local view applies them twice until their outcomes, which repeat. If that storage has also replaced its random client ID, only an upgraded leader recognizes them ([K137](k137-copy-commits-dropped-event.md)).
