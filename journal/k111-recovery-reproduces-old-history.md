# K111: a recovery that reproduces the lost history strands the recovered storage's commits

Status: fixed

An independent tester of recovery found it: after a restart the old storage was `live`, so the app never opened the recovered one, whose commit was in neither view nor log.

**Cause.** A cursor's hash depends only on the events. If one device wrote all lost events, its recovery makes the old cursor valid again.

**Fix.** A recovery snapshot that is taken after a mismatch marks the old storage, which then stops with `history_mismatch` at every open, and in every tab. Go writes the mark before it returns. TypeScript's method is synchronous, so `openStore` waits for the write. For a closed store, both open the storage again to write it.

Storing the mismatch itself would be simpler, but one start with a wrong URL, or during a restore, would then stop a device for good.

**What remains.** The snapshot is returned even if the mark cannot be written: at a full disk or quota, or if the store is closed and another has the file open. A storage that 0.2.0 has recovered from is marked only by its next snapshot.

**Test.** `TestOldStorageStaysStoppedAfterItsHistoryIsReproduced` and "the open (closed) old storage stays stopped after its history is reproduced" failed without the fix. The script and its control hold. `recovery-tabs.test.ts` runs it, with late commits of two tabs, in three browsers.

**Cost.** One write for the first snapshot. Each transaction of a TypeScript owner reads one more log, which is usually empty. An app that takes the snapshot and does not use it can no longer continue on the old storage.

**In 0.4.0,** [recovery in place](recovery-in-place.md) leaves no old storage, so the mark and its remainder are gone.
