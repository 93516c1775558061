# K74: a drop from before a restore blocks all later outcomes

Status: fixed

An independent tester of recovery found it: the device was `live` with 2 pending events, no outcome and no error.

**Cause.** A drop is reported once the cursor has reached the head at which it was decided, so that the view shows its cause. A restore can end the log before that position, and later outcomes wait behind it.

**Fix.** In both SDKs, a device that is live and has every event that its connection has announced reports the drop. Lowering the position to the head in `Welcome` was rejected, because that head may lag.

**Test.** `spec/scenarios/restore_drop.txt`, for both SDKs; Go reported no outcome without the fix. The original script and its control hold.

**Cost.** None.

**The same mistake elsewhere.** After a replaced client ID, pushes waited for a head that was read once, and that a restore could remove. Each session now reads it again until the cursor has reached it (`TestFormerEventsDoNotWaitForAHeadThatARestoreHasRemoved`, and its counterpart in `recovery.test.ts`).
