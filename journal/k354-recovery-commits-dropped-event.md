# K354: a TypeScript recovery commits an event that was dropped

Status: fixed

**Found** by an independent tester of the clients, by reading, and then in 3 of 3 runs.

**Symptom.** A receipt reported `dropped`, and the call of `onOutcome` was unfinished when the store stopped with `history_mismatch`. After a restart, the documented recovery committed the event. If `onOutcome` had completed for `debit` but not for `credit` of a dropped atomic commit, the log got `credit` alone, in 2 of 2 runs.

**Cause.** Since the fix of K100, sync continues during a callback, and a checkpoint keeps such an event as pending, with a deferred outcome. Only the owner's first flush removes it from `Replica.pending`, and an abandoned storage never flushes. `createRecoverySnapshot` lists all of `pending`, so the event becomes a late commit. By reading, another tab's snapshot has it without a restart.

The owner's first snapshot omits the event, but then no storage repeats the unfinished call. In one run of three Chromium tabs with a slow `onOutcome`, 372 events got no call. By reading, Go is not affected, because it does not connect during a callback.

**Fix.** A snapshot lists the events with a known drop or refusal in `recovery.drops` instead of `pending`. A new storage begins with them as deferred outcomes, so it calls `onOutcome` in commit order and pushes none. An existing storage ignores them.

**Test.** Both cases of "a drop with an unfinished onOutcome stays a drop" in `recovery.test.ts` failed without the fix. The script (`repro/sdk/recovery-commits-dropped-event` in commit a7e7ab9) and its control hold.

**Cost.** A call that the old store completes after the snapshot is repeated by the new one, as after a crash.
