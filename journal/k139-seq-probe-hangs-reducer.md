# K139: a reducer with a loop up to `seq` hung the device

Status: partly fixed

An independent tester of the fixes found it. The fix of K78 caused it, and no release had it. A reducer deleted the entries of a timeline up to `seq - 100`. The first commit with a conflict key hung the device, in both SDKs.

**Cause.** To learn whether `seq` affects the result, a replay runs the reducer with a `seq` of about 3e15.

**Fix.** That run may access the view twice as often as the run before it, plus 256 times. The next access fails it, which widens the version. A nearer `seq` was rejected: it would miss thresholds, and the loop would still run for each replay.

**What remains.** A loop up to `seq` that never accesses the view, or that catches the failure, cannot be interrupted. `docs/views.md` states the rule, and `TestKnownBugLoopUpToSeqWithoutTheView` shows the case.

**Tests.** `TestReducerMayLoopUpToSeq` in `internal/device/syncstate` and "a reducer may call get in a loop up to seq" in `view.test.ts` failed without the fix. The tester's script holds, with and without its trigger.

**Cost.** A counter in each access to the view.
