# K400: partitions wait for a suspended node after an accepted loss

Status: open

**Found** by an independent tester of the fix of [K386](k386-suspended-node-misleads-status.md), in 2 of 2 runs. Of three nodes, one was gone and one had suspended replication ([K348](k348-waiting-repair-exits-under-pushes.md)). `accept-data-loss --gone` succeeded, but all stores waited. `repro/replication/accepted-loss-waits-for-suspended-node` shows it.

In one run each, the status named the suspended node but also advised starting the gone one, and all stores waited when the suspended node held the only copy. Both resumed with every event once it had space. With a fourth node, no store waited.

**Cause.** `selectVoters` includes a suspended node. Nothing commits before a majority of the new voters has the data, and of two voters that is both.

**No fix was attempted.** Omitting the node would acknowledge events on one disk, and cannot help if it has the best copy. Refusing the command would also keep the partitions stopped that do not need the node.
