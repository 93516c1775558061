# K148: after `accept-data-loss`, an old disk revived a partition that had moved or grown
Status: fixed

**Found by** an independent tester of replication. With one replica, a node was drained after a reset, and restarted on a copy from before the drain while the others were paused. It acknowledged 8 used sequence numbers.

**Cause.** The fix of [K46](k046-grown-node-old-disk.md) exempted every group that had ever been reset, because its map may list nodes that will never answer.

**Fix.** The order names the gone nodes, and the node stores them. Only they are skipped. Such a node also listens for 1 s before a sole voter starts, so that nodes that joined later can dial it.

**Open.** A cluster shrinks to one node and grows again. That node starts on a copy from in between, without its peer file, while all other nodes are silent. It then sees exactly what a sole survivor sees, and serves. Refusing would make every restart of a single node need an operator. In the test of that case, its history replaced 30 acknowledged events on the other nodes. This is the open case of [K12](k012-old-disk-beside-wiped-voter.md) with one voter. `--join` with the new nodes' addresses rules it out, as for a single node that grows.

**Tests.** `TestOldDiskOfAResetSoleVoterRevivesNothing` and `TestOldDiskOfASoleSurvivorListensForNodesThatJoinedLater` fail without the fix. `TestSoleSurvivorRestartsWithoutTheGoneNodes` covers the exemption, and `TestKnownBugOldDiskOfASoleSurvivorWithoutAPeerFile` the open case. The script holds with and without its control.

**Cost.** That 1 s. Nodes that release 0.2.0 was told are gone are not stored, so a sole voter awaits them until they are removed.

**In 0.4.0.** A sole voter has watermarks too, which expose the copy. Without them it is [K11](k011-old-disks-on-a-majority.md) with one voter, but its history no longer replaces the others' events: one side stops (`TestSecondHistoryOfASoleSurvivorReplacesNoCommittedEvent`; see [the rule for lost disks](lost-disks-are-no-evidence.md)).
