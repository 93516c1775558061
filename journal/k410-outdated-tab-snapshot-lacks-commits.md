# K410: an outdated tab's recovery still loses a newer tab's commits

Status: open

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K405](k405-outdated-tab-recovery-loses-commit.md). Release 0.2.0 has it too.

**Symptom.** A tab has stopped with `history_mismatch`. A tab with a higher `reducerVersion` commits and closes. The first recovers and syncs, after which the app may delete the old storage. The log lacks the closed tab's commit, in 3 of 3 runs.

**Cause.** A superseded tab reads only its own commits, and no later snapshot follows.

**Test.** `repro/sdk/outdated-tab-omits-closed-tab` is expected to fail, and its control holds.

**Symptom.** A newer tab and then a tab with `newer_version` commit, and both events are confirmed. The server is reset. The older tab recovers, and then the newer. The log lacks the newer tab's event, and `unrecoverableCount` is 0, in 3 of 3 runs.

**Cause.** `createLateCommitBatch` skips each confirmed event before the last known one.

**Test.** `repro/sdk/outdated-tab-omits-confirmed-event` is expected to fail, and its control holds.
