# K193: Go reported no `CallbackLag` while `OnConfirmed` repeated events before the cursor

Status: fixed

**Found** by the black-box audit. The fix of [K9](k009-view-older-than-pending-commit.md) caused it, and no release had it. After a kill, a device opened at seq 175 with a lag of 0, and its first callback had seq 173.

**Cause.** That fix lets a commit store the view past a running callback. The status counted only the position that a snapshot leaves behind. No callback was skipped.

**Fix.** The status and the checkpoint take the position from one function. The audit's devices also hold `OnConfirmed` until they have recorded that position, because the repeated call now starts without a connection. The audit's rules are unchanged.

**Test.** `TestCommitOfLiveStoreIsDurableWithItsView` in `client` failed without the fix, as did both fault tests of `audit`.

**Cost.** None.
