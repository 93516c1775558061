# K183: an existing storage silently ignored a recovery snapshot

Status: partly fixed

**Found** by an independent tester of the SDKs, in both SDKs and in release 0.2.0. The new storage was opened once without the snapshot, as another tab or a restart may do. The next open had the snapshot and became `live` with nothing pending and an `unrecoverableCount` of 0. An acknowledged and a pending event got no outcome (C23), in 3 of 3 runs.

**Cause.** An existing storage took a snapshot's events only if it had begun with a recovery.

**Fix.** The open fails with `invalid` and changes nothing. Every new storage records its list of recovered IDs, also an empty one, which proves how it began.

Adding the events was rejected. The storage has already read a part of the log, so it cannot tell which awaited or discarded events have returned.

**Open.** A storage that 0.1.0 or 0.2.0 created has no such list, and still ignores the snapshot. It may have begun with a recovery of 0.1.0, whose app passes the snapshot at every start, and a refusal would lock that app out.

**Test.** `TestStorageWithoutARecoveryRefusesASnapshot`, and "a storage that began without a recovery refuses a snapshot" in `recovery.test.ts`. Both failed without the fix, and also assert the open case.

**Rerun.** The script and its control hold.

**Cost.** None.
