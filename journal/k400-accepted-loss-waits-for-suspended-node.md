# K400: partitions wait for a suspended node after an accepted loss

Status: fixed

**Found** by an independent tester of the fix of [K386](k386-suspended-node-misleads-status.md), in 2 of 2 runs. Of three nodes, one was gone and one had suspended replication ([K348](k348-waiting-repair-exits-under-pushes.md)). `accept-data-loss --gone` succeeded, but all stores waited. `repro/replication/accepted-loss-waits-for-suspended-node` shows it.

In one run each, the status named the suspended node but also advised starting the gone one, and all stores waited when the suspended node held the only copy. Both resumed with every event once it had space. With a fourth node, no store waited.

**Cause.** `selectVoters` includes a suspended node. Nothing commits before a majority of the new voters has the data, and of two voters that is both.

**Fix.** `FindLosses` orders no reset whose source, or half of whose voters, is suspended. The command accepts the other losses, and then fails and names the nodes. The refused partitions are unchanged, so a lost disk that returns still resumes them.

**Rejected.** Omitting the node would acknowledge events on one disk, and cannot help if it has the best copy. Refusing the whole command would also keep the partitions stopped that do not need the node.

**Tests.** `TestResetNeedsItsSourceAndAMajorityThatAreNotSuspended` and `TestLossIsAcceptedOnlyOnceASuspendedVoterHasResumed` fail without the fix. The script holds with and without its control.

**Cost.** Those partitions still need space on that node, and the command must be repeated afterwards.
