# K410: an outdated tab's recovery still loses a newer tab's commits

Status: fixed

**Found** by an independent tester of the fixes, in Chromium. It is a gap in the fix of [K405](k405-outdated-tab-recovery-loses-commit.md). Release 0.2.0 has it too.

**Symptom.** A tab has stopped with `history_mismatch`. A tab with a higher `reducerVersion` commits and closes. The first recovers and syncs, after which the app may delete the old storage. The log lacks the closed tab's commit, in 3 of 3 runs.

**Cause.** A superseded tab reads only its own commits, and no later snapshot follows.

**Symptom.** A newer tab and then a tab with `newer_version` commit, and both events are confirmed. The server is reset. The older tab recovers, and then the newer. The log lacks the newer tab's event, and `unrecoverableCount` is 0, in 3 of 3 runs.

**Cause.** `createLateCommitBatch` skips each confirmed event before the last known one.

**Fix.** A snapshot describes the storage, not one tab's view. A superseded tab follows all logs but the view in a second replica, `StoredReplica`, and takes its snapshot from that. The second case is also covered by the fix of [K411](k411-second-recovery-commits-dropped-event.md).

That alone would let the older reducer decide the newer tab's commits. So a store that opens with a snapshot stops with `newer_version` if a tab of the old or the new storage has a higher version. It still stores the events. In the first attempt, an older tab that already owned the new storage stayed live. Late commits are now stored in one transaction with the newest version.

Throwing from `getRecoverySnapshot` in a superseded tab was rejected: its commits after the newer tab's recovery would stay in the old storage.

**Test.** Both cases of "an outdated tab recovers the commit of a newer tab" and of "an outdated tab's snapshot has the outcomes of a newer owner" in `recovery-tabs.test.ts` failed without the fix. "an older owner of the recovered storage stops before it replays a newer tab's late commit" failed with the first attempt. The scripts (`repro/sdk/outdated-tab-omits-closed-tab` and `repro/sdk/outdated-tab-omits-confirmed-event` in commit 12df920) and their controls hold.

**Cost.** A superseded tab reads the whole storage once before it stops, and holds its own and retained events twice. Its recovered store does not sync if a newer tab was open; that tab's recovery or a reload pushes the events. With the fixes of K411 to K413 and K420, the bundle has 71,041 bytes, so its limit rose from 70,500 to 71,500.
