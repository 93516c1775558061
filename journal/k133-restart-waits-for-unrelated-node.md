# K133: two voters that restart together, one on an empty disk, wait for failed nodes
Status: withdrawn

**Found by** an independent tester of recorded histories, as a result of the fixes of K45 and [K12](k012-old-disk-beside-wiped-voter.md). Two of six nodes were down and excluded. Nodes 1 and 2 restarted together, node 1 on an empty disk. None of their 31 stores accepted a push within 20 s; release 0.2.0 resumed them.

**Cause.** Two rules apply to a restarted voter whose only other voter has no data.
- It awaits the excluded node, which may have [substituted](k044-assert-leaves-one-copy.md) for it (K45). That holds with one failed node too, and `assert-disk-current` refuses to end this wait.
- Without a confirmed map, it awaits all other nodes, to which the partition may have moved (K12). That adds a wait only if a second node and the metadata group are down.

The simulator met the first rule in 3 of 40,000 seeds. In one, the learner was new and empty, so the group stopped.

**Fix.** Both rules exist because the wiped voter has forgotten what it knew. It now keeps the two facts that they need in a file outside its data directory (`replication/watermarks.go`): the index of its newest membership, and that of its last substitution. If these show that nothing has happened without the other voter, its answer counts like that of an intact disk. A substitution is recorded before it starts, and a file that cannot be updated is deleted.

**Failed attempt.** Comparing the two nodes' membership indexes. A restarted replica reports its membership as of its last applied entry, so equal memberships can have different indexes. The comparison now uses the end of the log.

**Open.** If the node has lost the file too, both waits remain. The running nodes then see the same as when the restarted disk is outdated and a silent node holds acknowledged events. `TestKnownBugVotersWithoutWatermarksRestartTogether` shows it.

**Tests.** `TestVotersRestartTogetherWithoutTheExcludedNode`, `TestVoterContinuesBesideAWipedVoterAndAnEmptyLearner`, `TestWatermarksLetTwoVotersRestartWithoutTheOtherNodes` and `TestWatermarkFileLetsBothVotersRestartAfterALostDisk` fail without the fix. The script holds with and without its control.

**Cost.** A scan of the replicas every 0.5 s. The file is rewritten twice a second while any partition is written, because a membership's index is that of the last applied entry. It has about 24 kB with 1,024 partitions.

**In 0.4.0.** The wait is now intended; see [the rule for lost disks](lost-disks-are-no-evidence.md). A wiped voter needs an intact majority with or without its watermarks.
