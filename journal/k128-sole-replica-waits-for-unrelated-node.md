# K128: with one replica, a restarted node's partitions wait for the node of the metadata group
Status: open

**Found by** an independent tester of the operator's tools, as a result of the fix of [K46](k046-grown-node-old-disk.md) and [K125](k125-old-disk-revives-single-replica.md). With `--replica-count 1` and the metadata group's node down, another node restarts on its intact disk and serves none of its own stores. Release 0.2.0 served them.

**Cause.** Without a confirmed map, a sole voter awaits all nodes. That includes a node that `admin add` has registered and that never ran: after a restart of both running nodes, 0 of 16 stores accepted a push within 12 s, against 16 without the registration. A disk from just after the registration cannot show that the node never ran.

**Why the wait stays.** Suppose that the partition has moved to the node that is down, that the disk is a copy from before, and that the other nodes were cut off during the move. Every running node then sees exactly the same, and serving would acknowledge sequence numbers twice. That loss is worse than the wait, which `assert-disk-current` ends.

**Options.**
- Accept the answers of a majority of the nodes. Their maps may be as old as the disk.
- Trust a marker of a clean shutdown. A copy has it too.
- Trust the node's own [watermark file](k133-restart-waits-for-unrelated-node.md). A snapshot of the whole machine has it too, so one restored node could lose events again.
- Let a partition with fewer than three voters move only after a majority of all nodes has stored the map, and then await only a majority. That was first thought safe, but is not: the two majorities can share only the restored node. Of three nodes, the source and the silent destination are one, and the source and the third node the other.
- Require two nodes other than the source to store the map, and skip one silent node. With three nodes, no partition could then move while any node is down, so one wait replaces another. An old map must also list both of those nodes, and neither may have lost its disk. It was not implemented.

**Test.** `repro/replication/sole-replica-waits-for-unrelated-node` shows it. With `assert-disk-current` added after the restart, the store accepts the push.
