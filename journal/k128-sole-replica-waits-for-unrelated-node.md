# K128: with one replica, a restarted node's partitions wait for the node of the metadata group
Status: open

**Found by** an independent tester of the operator's tools, as a result of the fix of [K46](k046-grown-node-old-disk.md) and [K125](k125-old-disk-revives-single-replica.md). With `--replica-count 1` and the metadata group's node down, another node restarts on its intact disk and serves none of its own stores. Release 0.2.0 served them.

**Cause.** Without a confirmed map, a sole voter awaits all nodes.

**Why the wait stays.** Suppose that the partition has moved to the node that is down, that the disk is a copy from before, and that the other nodes were cut off during the move. Every running node then sees exactly the same, and serving would acknowledge sequence numbers twice. That loss is worse than the wait, which `assert-disk-current` ends.

**Options.**
- Accept the answers of a majority of the nodes. Their maps may be as old as the disk.
- Trust a marker of a clean shutdown. A copy has it too.
- Trust the node's own [watermark file](k133-restart-waits-for-unrelated-node.md). A snapshot of the whole machine has it too, so one restored node could lose events again.
- Let a partition with fewer than three voters move only after a majority of all nodes has stored the map, and then await only a majority. That is safe and removes the wait, but needs a new acknowledgement from every node, and majorities that overlap while nodes join. It was not tried.

**Test.** `repro/tools/sole-replica-waits-for-unrelated-node` shows it. With `assert-disk-current` added after the restart, the store accepts the push.
