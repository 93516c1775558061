# K17: a later recovery snapshot silently omits a commit of the old storage

Status: fixed

An independent tester of recovery found it: the commit had no outcome, and the recovered store was `live` with nothing pending.

**Cause.** The recovered storage located a snapshot's new events by the last one that it still held. Once `RecoverySize` had discarded them all, it assumed that the whole snapshot was recovered.

**Fix.** The storage keeps the IDs that snapshots have added, as ranges, in the transaction that adds them. The last ID alone would not do: a tab may pass a snapshot that ends between two earlier ones. In TypeScript, later rows of the `device` log now amend the first, so that any tab can write them.

A storage that 0.2.0 has recovered lacks the list. If it has discarded events and holds none of the snapshot, it adds those that the old storage never confirmed. Some may get their outcome a second time; the server applies none twice.

**Test.** `TestLateCommitIsAddedOnceAfterTheRecoveredEventsAreDiscarded` and "a late commit is added once after discards" failed without the fix. The original script and its control hold.

**Cost.** About 35 bytes for each run of consecutive IDs. No format version changes.
