# K133: two voters that restart together, one on an empty disk, wait for failed nodes
Status: open

**Found by** an independent tester of recorded histories, as a result of the fixes of K45 and [K12](k012-old-disk-beside-wiped-voter.md). Two of six nodes were down and excluded. Nodes 1 and 2 restarted together, node 1 on an empty disk. None of their 31 stores accepted a push within 20 s; release 0.2.0 resumed them.

**Cause.** Two rules apply to a restarted voter whose only other voter has no data.
- It awaits the excluded node, which may have [substituted](../docs/replication.md#substituting-for-a-silent-voter) for it (K45). That holds with one failed node too, and `assert-disk-current` refuses to end this wait.
- Without a confirmed map, it awaits all other nodes, to which the partition may have moved (K12). That adds a wait only if a second node and the metadata group are down.

**Why the waits stay.** In both cases the running nodes see the same as when the restarted disk is outdated and a silent node holds acknowledged events. An answer of the excluded node cannot replace the second rule: that node may have been down during the whole move. The last option of [K128](k128-sole-replica-waits-for-unrelated-node.md) would shorten the second wait, and leave the first.

**Test.** `repro/history/restart-waits-for-unrelated-node` shows it.
