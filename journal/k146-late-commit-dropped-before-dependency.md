# K146: a late commit of the old storage was dropped without waiting for its dependency

Status: fixed

An independent tester of the SDKs found it, in both SDKs. After the first recovery snapshot, the old storage accepted the completion of an order that the restore had lost. The recovered storage dropped it before the order returned.

**Cause.** The snapshot listed no events after the device's last own one, and a recovered storage discarded the list and the anchor once no recovered event was pending.

**Fix.** The snapshot lists those events too, as predecessors of late commits only (`IsLater`). The storage keeps the list and the anchor until the timeout. Merging a later snapshot's list was rejected: the storage has already read some of its events, and cannot tell which.

While no recovered event is next, the device may install a view snapshot. An awaited event that it skips makes a late commit that does not apply wait for the timeout. A storage that began with a snapshot of 0.2.0 keeps that snapshot's shorter list.

**Test.** `TestLateCommitWaitsForTheEventsThatItsViewHad` and "a late commit waits for the events that its view had" failed without the fix. The script and its control hold.

**Cost.** The snapshot has an entry for every retained event of another client, also on a device that only reads.
