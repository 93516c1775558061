# K597: a removal and one lost disk stop a partition that has every event

Status: fixed

**Found** by the simulator ([K474](k474-stale-answer-splits-new-cluster.md), last section), and on real processes by an independent tester of durability. A dead node was removed. While its successor received a snapshot, a second node lost its disk and the successor restarted. The partition stopped until `accept-data-loss`, although the third node had every event.

**Script.** `durability/removal-and-lost-disk-stop-partition`.

**Cause.** After an operator's promotion, a voter and a learner can commit without the other voter. So a lost voter beside a lost learner stops a group, and a new learner looked like a wiped one.

**Fix.** A move records the `DiskEpoch` of its destination in the map, until the group's replicas change. A learner answers that it is *unfilled* if it still has that directory, and no log, damage or watermark of that replica. It then cannot have taken part in a promotion. The group counts as one of two replicas, whose last voter resumes on `assert-disk-current`. A wiped successor has another epoch, and still stops the group.

The assertion stays necessary, as for any last voter of two: the voter or the successor may be an old copy. `spec/recovery.pml` loses one disk at a time and never stops a group, so it already allows this step, and does not check the evidence.

| Option | Why it was rejected |
|---|---|
| Ignore every learner that is a move's destination | It may have had a copy, been promoted and been wiped. The loss would go unnoticed. |
| The learner stores that a leader has confirmed it | A successor that restarts earlier has no record. |
| Compare the versions of the node and of the assignment | The cancellation of the move, which follows the stop, renews the assignment after a wipe. |
| Trust only a node's first directory | A node that was once replaced could never be a new learner. |

**A mistake on the way.** The assertion at first released the learner too. While both copied, the status showed a loss and the command failed. The learner now waits for a leader.

**Cost.** One optional field in the map and one in a probe's reply. A move that began before the upgrade has no epoch, and stops as before.

**Tests.** `TestLastVoterResumesBesideASuccessorThatNeverHadACopy` fails without the fix, and its wiped case fails without the comparison of epochs. The simulated operator no longer accepts a loss in this state. The script holds with and without its control.
