# K411: a tab that skips a recovery commits a dropped event

Status: fixed

**Found** by an independent tester of the fixes, in Chromium. It is a regression of [K405](k405-outdated-tab-recovery-loses-commit.md). Release 0.2.0 holds.

**Symptom.** Two tabs share the storage A, with a pending claim and a later commit. After a reset, one tab recovers into B, which drops the claim. After another reset, it recovers into C. The second tab then recovers from A into C. The claim is reported as `dropped` and then `confirmed`, and is in the log, in 3 of 3 runs.

**Cause.** C does not inherit B's `recoveredIds`, so `createLateCommitBatch` takes the claim for a late commit.

The family of K17, K405, K410 and K411 breaks one rule: a storage adds an event if and only if neither it nor a predecessor has had the ID. Positions in a snapshot only approximate that. Go had the bug too, for a dropped event at the end of a snapshot. Both SDKs also skipped a confirmed event of B that preceded a late commit of A, if A had created C.

**Fix.** In both SDKs, a snapshot lists in `resolvedIds` the events that its storage has recovered or dropped and no longer holds. Each open adds them to `recoveredIds`, and adds the events that this set lacks. Positions count in two cases only: in a storage of 0.2.0, which has no set, and for confirmed events before the first known one if the recovery has counted discarded events. Those would otherwise follow their successors.

**Test.** The four cases of "snapshots of several storages" in `recovery.test.ts`, `TestDropStaysFinalForASnapshotThatSkipsARecovery` and `TestLaterSnapshotAddsAConfirmedEventBeforeAKnownOne` failed without the fix. The script `repro/sdk/second-recovery-commits-dropped-event` and its control hold. The reverse order of the tabs is [K431](k431-skipped-recovery-creates-storage.md).

**Cost.** A snapshot has the ID of each such event, and later storages keep them as ranges.
