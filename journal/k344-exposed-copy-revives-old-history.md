# K344: an old disk copy that its watermarks have exposed revives an earlier history

Status: fixed

**Found by** an independent tester of [K331](k331-wiped-voter-confirms-old-membership.md), on real processes. It is case 1 of K331 with an old copy in place of the empty disk, and commit 38a9365 has it too. It breaks B3, G1 and O15.

**Steps.**

1. Node 2 is excluded. Nodes 1 and 3 stop, and node 1's data directory is copied.
2. Nodes 1 and 2 continue after a true `assert-disk-current`.
3. Node 1 restarts without its watermark file, which the manual allows, and writes a new one. Each store acknowledges an event.
4. Node 2 fails, node 1 starts on the copy with its current watermark file, and node 3 returns.

Node 1 logs that its data directory is older than the watermark file. In 3 of 3 runs, nodes 1 and 3 still acknowledged a used `seq` in all 64 stores, and 64 events were lost.

**Cause.** Node 1's replicas counted as lost, but only the substitution's watermark made them await node 2 (`listSubstitutedLearners` in `internal/core/replication/watermarks.go`), and the new file lacks it. So they ended their comparison on node 3's answer. Their logs were as complete as node 3's, so they were marked complete while still behind the applied watermark. Node 3 then took node 1 for intact, and skipped node 2. If node 3 ran 0.2.0, an empty disk on node 1 had the same effect.

**Fix.** One of two voters compares the most complete known log with its applied watermark and with the index and term of its membership's watermark.

- While that log is behind, the replica awaits the learners. That includes an empty disk, and an old copy without an applied watermark, which K331 had left open.
- If the log is still behind after all answers, a lost replica stays lost, and the group stops. Its status has `unreached_watermark`, from which `accept-data-loss` finds the loss.
- The exception is an abandoned substitution: its watermark is in force, and an intact learner knows no later membership. It may have raised the watermarks, but has served no client.

**Failed attempt.** Awaiting the learners while the newest known membership is behind the watermark. After a restart, a log may hold that membership beyond its commit index, so two voters waited for an excluded node without need. `TestVotersRestartTogetherWithoutTheExcludedNode` and `TestSubstitutionWatermarkEndsWithARestoreOfAllDisks` failed.

**Not covered.** By reading, two losses at once can still go unnoticed: an old copy without an applied watermark beside an empty substitute, an old copy of the substitute that looks like an abandoned substitution, or old copies without watermarks on two of three voters.

**Tests.** `TestVoterBehindItsWatermarksAwaitsTheLearner`, `TestGroupStopsIfNoLogReachesTheWatermarks` and `TestLossIsFoundOnlyWhileNoVoterReachesTheWatermark` fail without the fix. The script held with and without its control.

**Cost.** After a restore of all disks, one remaining watermark file can stop a partition with two voters until `accept-data-loss`. The procedure deletes all of them.

**In 0.4.0.** Every group has an applied watermark, and any replica behind it is lost, so the first two uncovered cases need an intact majority; see [the rule for lost disks](lost-disks-are-no-evidence.md). The third is [K11](k011-old-disks-on-a-majority.md).
