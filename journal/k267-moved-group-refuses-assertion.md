# K267: after a drain during an outage, the returned node cannot substitute for a voter

Status: fixed

**Found by** an independent tester of the fix for [K230](k230-stalled-move-shares-domain.md), which caused it. It breaks R1 with E10 (after a second failure before readmission, a running majority resumes on an operator's assertion).

**Steps.** Kill node 2 of three. Join node 4 and drain node 1. Kill node 3, start node 2 with its intact disk, and run `lineal admin assert-disk-current`.

**Expected.** Every store accepts a push, as it does without the drain. **Actual, in 3 of 3 runs.** None of 60 does, and the command refuses. With four initial nodes, 33 of 65 groups stop in 2 of 2 runs, and commit 5cb4fc9 resumes all in 2 of 2.

**Cause.** `promoteLearner` (`internal/core/replication/exclusion.go`) removes the excluded replica before it exchanges the voters 1, 3 for 3, 4. Node 2 learns of that removal from node 4 and deletes its copy, although no leader can send it a snapshot. A substitution needs an intact learner.

**Fix.** The swap keeps the excluded replica. K230 had removed it because the joint configuration has three voters, so that a restarted replica waited for the learners. A membership now says whether it swaps one of an even number of voters (`isEvenSwap`), and then it counts as even.

**Why one old or empty disk loses no event.** During the swap, a restarted replica awaits the same voters as before the fix, and the learner is in no quorum. So the learner matters only if it has since been promoted or has substituted.

- A promotion is in the logs of both voters of a pair before it takes effect, and of three of four voters. One of them is intact and awaited, and its answer names the learner or a newer membership.
- A substitution needs every learner and a majority of all members. Until the source is removed, that includes two voters of the swap, of which one is intact.
- Once the source is removed, both new voters have that entry, so an intact one learns from its own log that the swap has ended. It may compare before it has applied that. So rule 5 of `substitution.go` and rule 2 of `watermarks.go` now also apply during a swap between two pairs.

`spec/recovery.pml` changes one node at a time, and does not cover a swap.

**Rejected** by reading:

- Adding the silent node again after the exchange gives it a new replica ID without data, which cannot substitute either.
- Delaying the exchange until the node returns makes moves hold their slots again ([K240](k240-stalled-moves-block-rebuild.md)). Delaying only the start of a move leaves the moves that are in progress at the failure.
- Undoing K230 lets one failure domain acknowledge alone, which is worse.

**Tests.** `TestExcludedReplicaSubstitutesAfterAMove` fails without the fix. `TestSubstitutionDuringASwapSurvivesALostDisk` and `TestSwapOfAnEvenNumberOfVotersSurvivesALostDisk` passed 800 seeds each. The simulator has a new phase with restarts, lost disks and assertions during such a swap (`swaps.go`); 475 of 22,000 seeds reached it, and all held. Without rule 5 and the watermark rule, 14 of 48 seeds of the substitution test fail. None of 480 fails without only their extension to swaps, which rests on the argument above. The steps above held on real processes, with and without the drain.

**Cost.** Memberships have one more field. A node of 0.2.0 ignores it. Beside one, a replica that restarts within the round trips of a swap can wait for the excluded node or for `assert-disk-current`. The new voter's log starts at its snapshot, so the returned node may need a snapshot from it before the partition resumes.
