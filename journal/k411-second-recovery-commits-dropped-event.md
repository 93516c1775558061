# K411: a tab that skips a recovery commits a dropped event

Status: open

**Found** by an independent tester of the fixes, in Chromium. It is a regression of [K405](k405-outdated-tab-recovery-loses-commit.md). Release 0.2.0 holds.

**Symptom.** Two tabs share the storage A, with a pending claim and a later commit. After a reset, one tab recovers into B, which drops the claim. After another reset, it recovers into C. The second tab then recovers from A into C. The claim is reported as `dropped` and then `confirmed`, and is in the log, in 3 of 3 runs.

**Cause.** C does not inherit B's `recoveredIds`, so `createLateCommitBatch` takes the claim for a late commit.

**Test.** `repro/sdk/second-recovery-commits-dropped-event` is expected to fail, and its control holds.
