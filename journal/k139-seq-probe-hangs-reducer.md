# K139: a reducer with a loop up to `seq` hung the device

Status: fixed

An independent tester of the fixes found it. The fix of K78 caused it, and no release had it. A reducer deleted the entries of a timeline up to `seq - 100`. The first commit with a conflict key hung the device, in both SDKs.

**Cause.** To learn whether `seq` affects the result, a replay runs the reducer with a `seq` of about 3e15.

**Fix.** That run may access the view twice as often as the first probe, plus 256 times. The next access fails it, which widens the version.

A loop that never accesses the view, or that catches the failure, cannot be interrupted. So the reducer is first timed with `seq` plus 2^11, 2^21, 2^31 and 2^41, or in smaller steps if it is slow ([K198](k198-seq-timing-blocks-device.md)). If the shortest of three runs takes over 1 ms plus four times the duration for `seq + 1`, the probes end and the version is widened. That result is reused ten times for each millisecond of the slow run. The clock can only widen a version, which is always safe. The simulator passes none, and stays deterministic.

| Rejected | Reason |
|---|---|
| A nearer `seq` instead of 3e15 | It would miss thresholds and multiples, and the loop would still run for each replay. |
| A timeout around the run | JavaScript cannot end a synchronous call, and an abandoned goroutine would spin for ever. |
| No probe, by widening more | See [K78](k078-replay-without-seq.md). |

**Skipped probes.** With the smaller steps of K208, many timed runs can each reach the limit of accesses, and the test in `view.test.ts` sometimes counted over 10,000. TypeScript now skips the timed runs after one that fails by that limit, and widens the version. By reading, that is safe for [K78](k078-replay-without-seq.md): the skip always ends in a widening, and an event that is not widened has passed every probe. Go does not skip them. Each of its runs has the same limit and the distant `seq` then widens such a loop, so the skip would only save time. Its test passes no clock, so its count does not vary.

**Limits.** These steps assumed a linear duration; [K208](k208-quadratic-reducer-blocks-device.md) has replaced them.

**Tests.** `TestReducerMayLoopUpToSeq` and `TestReducerMayLoopUpToSeqWithoutTheView` in `internal/device/syncstate`, the latter also in `client`, and the tests of loops in `view.test.ts` fail without the fix. `TestSlowOrPreemptedReducerIsNoLoop` covers false alarms. The tester's script holds, with and without its trigger.

**Cost.** A counter in each access to the view, and four more runs of the reducer for each replay of an event with keys; in TypeScript only if the reducer reads `seq`. With K78's command and `--conflict-scope keys`, twice each on shared cores, the generator used 1.83 and 1.59 cores without the timing and 1.75 and 1.82 with it. The p99 from commit to outcome was 708 and 708 ms against 716 and 684 ms.
