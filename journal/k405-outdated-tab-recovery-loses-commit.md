# K405: a recovery in an outdated tab loses another tab's commits

Status: fixed

**Found** by an independent tester of the fixes. In one run of `repro/sdk/support/tab-fuzzer`, 20 commits got no outcome. A script for the suspected cause then lost a commit in 3 of 3 runs in Chromium. Release 0.2.0 has it too.

**Symptom.** After a `history_mismatch`, a tab with a higher `reducerVersion` opened the old storage and committed. The older tab then committed and recovered first. The newer tab's recovery omitted its commit, with no error.

**Cause.** A superseded tab reads only its own commits, so its snapshot has gaps. `createLateCommitBatch` added only the events after the last one that the recovered storage knew.

**Fix.** A later snapshot adds each unconfirmed event that `recoveredIds` lacks. Go has no tabs, so its snapshots have no such gaps.

**Test.** A test in `recovery-tabs.test.ts` failed without the fix. It is now "an outdated tab recovers the commit of a newer tab that is open". The script `repro/sdk/outdated-tab-recovery-loses-commit` and its control hold.

**Cost.** Such a commit followed the older tab's later ones in the log, until the fix of [K410](k410-outdated-tab-snapshot-lacks-commits.md) removed the gaps.
