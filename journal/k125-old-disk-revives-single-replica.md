# K125: with one replica, the old disk of a drained node revived its moved partitions
Status: fixed

**Found by** an independent tester of recorded histories. With `--replica-count 1`, a drained node restarted on a copy from before the drain and led its former partitions again. 22 sequence numbers were acknowledged twice.

**Cause and fix.** Those of [K46](k046-grown-node-old-disk.md): a sole voter awaited nobody, and now awaits the nodes that may hold its partition.

**Tests.** `TestOldDiskOfADrainedSoleVoterRevivesNothing` fails without the fix. The script holds with and without its control.

**Cost.** [K128](k128-sole-replica-waits-for-unrelated-node.md).
