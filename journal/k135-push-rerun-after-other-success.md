# K135: a rerun of `push` stored its lines twice if another push had succeeded in between

Status: fixed

An independent tester of the fixes found it. The fix of [K94](k094-push-discards-new-event.md) caused it, and no release had it. A push stored 1,024 lines and failed on the next. After one unrelated push, the corrected input stored the 1,024 again.

## Cause
- After any success, piped input counted as a rerun only if it had an unfinished line unchanged.
- One line counted for every unfinished line with equal content. So a single event could pass for the rerun, whose success deletes the saved IDs.

## Fix
Input with all the reported lines and at least one more is a rerun. Two cases stay new events, as in K94: only one line was reported, or the success in between read the same file. Each line now counts for one unfinished line.

Pipes have no identity, so one sequence is ambiguous: the corrected line is pushed alone, and then the reported lines are piped again with another. That counts as a rerun, as in 0.2.0.

## Test
`TestRerunResumesAfterAnUnrelatedPush` in `cmd/lineal` failed without the fix. The tester's script and that of K94 hold, with and without their triggers.

## Cost
One more field in the state file.
