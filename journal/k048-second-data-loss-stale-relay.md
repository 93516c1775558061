# K48: after a second `accept-data-loss`, a node served the lost history
Status: fixed

**Found by** an independent tester of replication. A node without a replica answered 10 of 10 reads with 200 and the lost events.

**Cause.** A reset added 2³² to the highest term of the group's remaining replicas. With all of them lost, the second reset reused the term of the first, so the node saw no reset and kept its cache.

**Fix.** A reset starts an epoch: the next multiple of 2³² above every term of any group that any node has seen, in a replica, a tombstone, a route or the map. The map records each group's epoch (see [K65](k065-reset-partition-unreachable.md)). A node clears its cache when it learns of a later epoch from a leader or from the map.

**The same mistake elsewhere.** Any replica could answer a read of blocks, also one on a disk that had returned after the reset and had not heard of it. A read now names the epoch that its caller knows, and a replica from before it refuses.

**Rejected.** An epoch from the clock: replica IDs have room for 44 bits of index, and safety must not depend on clocks.

**Tests.** `TestAcceptedLossLeavesNoLostEventInACache`, which now has two losses, and `TestDiskThatReturnsAfterAnAcceptedLossServesNoLostEvent` fail at 0ceb210. The script holds with and without its control.

**Cost.** The epochs allow about 4,000 runs of the command in a cluster's life; after that it refuses. The map and the call for blocks have a new optional field, which nodes of 0.2.0 ignore. If every node that knew an epoch has lost its disk, the epoch can be used again, as in [K11](k011-old-disks-on-a-majority.md).
