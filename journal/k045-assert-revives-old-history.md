# K45: after `assert-disk-current`, the missing node revived the earlier history
Status: partly fixed; open for a copy from within about a second of the other voter's failure, which no rule can recognize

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

## After 0.4.0: one restored volume

**Found** by an independent tester of durability. In `durability/old-disk-after-assertion-loses-events`, node 1 returns to a snapshot of the volume with its data and its watermark file. It continues with node 2, which has missed the promotion, and 20 events are lost.

| Option | Result, by reasoning except for the last |
|---|---|
| Await the learner whenever both voters have restarted | It misses a node 2 that was only cut off, and stops the partition after each power loss. |
| Store the inode and birth time of the watermark file | It recognizes `cp`, and so passes the script, but not the volume snapshot that the script stands for. |
| Append an empty entry several times a second | Every partition's log grows for as long as the node is down. |
| A counter on each disk, which the other voter records | Chosen (`replication/disktick.go`). |

While a node is one of two voters beside a learner, it syncs a higher tick every 0.2 s, and the other voter records it. A copy from before that voter's failure has a lower tick than was heard. A later copy has a much higher one, so the node has run alone and may have taken an assertion. In both cases it awaits the learner. A disk that was stalled before a power loss of both voters looks old too. Ticks that waited for it caused [K612](k612-stalled-voter-hides-old-disk.md). Seed 2700 of the simulator then found a needless wait beside a refilled voter that had never heard the tick, so Raft messages always carry it. `WITH_DISK_TICKS` in `spec/recovery.pml` shows that this suffices; the model assumes the detection.

**What remains.** A copy from the moment of node 2's failure is, byte for byte, the disk after a power loss of both, and node 2's disk is the same in both runs. The partition must continue after that power loss, so it continues here. The time that a tick needs to reach the other disk widens the moment; the tests recognize copies from 0.8 s before it and 1.4 s after it. A cold copy, taken after both nodes have stopped together, is in it. `TestKnownBugCopyFromTheFailureOfTheOtherVoterRevivesItsHistory` shows it.

**Tests.** `TestVoterOnAnOldDiskAwaitsTheLearnerThatItMayHavePromoted` has copies from before and after the failure, and a killed or cut-off node 2. Two earlier tests required the group to continue with an old disk and no watermarks beside the excluded node, which is this bug's state. `TestLostVoterOfTwoWaitsForTheExcludedNode` now requires the wait, and `TestReplicasRestartWhileOneIsDown` keeps its old disks for five replicas. One of the audit's outage scripts has an assertion there for the same reason, and a new one has this bug's steps. Continuing if the old disk returns within a few seconds was rejected, because that would rest on the other voter's clock, which stops with a paused machine.

**Cost.** Five small synced writes a second on both voters while a node is excluded. While that node is down, the partition also waits for it or for an assertion if the other two stop over a second apart, or if one returns on an old disk.
