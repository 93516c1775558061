# K354: a TypeScript recovery commits an event that was dropped

Status: open

**Found** by an independent tester of the clients, by reading, and then in 3 of 3 runs.

**Symptom.** A receipt reported `dropped`, and the call of `onOutcome` was unfinished when the store stopped with `history_mismatch`. After a restart, the documented recovery committed the event. If `onOutcome` had completed for `debit` but not for `credit` of a dropped atomic commit, the log got `credit` alone, in 2 of 2 runs.

**Cause.** Since the fix of K100, sync continues during a callback, and a checkpoint keeps such an event as pending, with a deferred outcome. Only the owner's first flush removes it from `Replica.pending`, and an abandoned storage never flushes. `createRecoverySnapshot` lists all of `pending`, so the event becomes a late commit. By reading, another tab's snapshot has it without a restart.

The owner's first snapshot omits the event, but then no storage repeats the unfinished call. In one run of three Chromium tabs with a slow `onOutcome`, 372 events got no call. By reading, Go is not affected, because it does not connect during a callback.

**Fix.** None was attempted.

**Test.** [`repro/sdk/recovery-commits-dropped-event`](../repro/sdk/recovery-commits-dropped-event/README.md).
