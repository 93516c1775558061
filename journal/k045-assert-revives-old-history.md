# K45: after `assert-disk-current`, the missing node revived the earlier history
Status: fixed

**Found by** an independent tester of replication. Nodes 1 and 3 had continued without node 2. Then node 3 paused, node 1 lost its disk and node 2 returned. Nodes 1 and 2 acknowledged 20 pushes at used sequence numbers.

**Cause.** Node 2 still had the voters 1 and 2, so it did not wait for the learner 3, and the empty node 1 elected it. [Substitution](k044-assert-leaves-one-copy.md) alone does not change that.

**Fix.** Rule 5 in `replication/substitution.go`. One of two voters also asks the learners after a start, and after a pause of 2 s.
- If the other voter has lost its data, it needs their answers, and the assertion cannot release it.
- If the other voter is intact, it skips only a learner that is silent. That catches an old copy of node 1 while node 3 runs.
- If the other voter and the learners have all lost their data, the group stops. My first version missed that, because the wiped learner declared itself complete on the word of the two voters.

**Second fix.** Two cases remained, both while node 3 is silent:
1. Node 1 starts on a copy from before the assertion, and node 2 returns.
2. Node 2 was running but cut off during the assertion, and node 1 later starts empty.

The assertion cannot write to node 2, and node 1's disk has forgotten it. So node 1 now records a substitution outside its data directory before it starts one (`replication/watermarks.go`), and awaits node 3 until it knows a later membership.

**Open.** Both cases remain if node 1 loses or rolls back its watermark file with its disk, as in a container. Nodes 1 and 2 then see exactly what they see in a run without any assertion, in which R1 promises that they continue. The command's statement includes that the missing nodes are stopped, which excludes the second case. So a further fix must either drop the substitution, or make two voters wait for an excluded node. Each breaks R1.

**Tests.** `TestSubstitutedVoterDoesNotReviveItsHistory`, `TestSubstitutedVoterAsksALearnerThatRuns` and `TestSubstitutedVoterStopsIfBothOtherDisksAreLost` fail at 0ceb210. The model fails with `IGNORE_SUBSTITUTE`, and the simulator catches the planted bug `skip_substitute`. The script holds with and without its control. `TestKnownBugSubstitutedVoterRevivesItsHistoryWhileTheLearnerIsSilent` shows the two cases without watermarks, and `TestWatermarksKeepASubstitutedVoterFromRevivingItsHistory` their fix. The simulator now also rolls back disks after an assertion, on nodes that have their watermarks. Without that condition, one of 20,000 seeds met the open case.

**Cost.** With one node excluded and down, a voter that restarts while the other has an empty disk and no watermark file waits for the excluded node, or for `accept-data-loss --gone`. It used to continue. If both voters restart together on their disks, they wait 1 s for the excluded node. A missing node that runs 0.2.0 does not apply the rule.

**In 0.4.0.** Substitution is gone; see [the rule for lost disks](lost-disks-are-no-evidence.md). Case 2 is closed, and the missing nodes may be running (`TestVoterThatWasOnlyCutOffRevivesNothingBesideAnEmptyDisk`, `TestAssertionsOnBothSidesOfANetworkPartitionKeepOneHistory`). Case 1 without the watermark file is two old copies of three, which is [K11](k011-old-disks-on-a-majority.md).
