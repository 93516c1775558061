# K386: the status counts on a node that has suspended replication

Status: fixed

**Found** by an independent tester of the fix of [K348](k348-waiting-repair-exits-under-pushes.md), in 2 of 2 runs. No event was lost.

- After a second node had failed, the status advised `assert-disk-current`. The command started substitutions that could not commit, and failed after 30 s.
- After the node's replicas were rebuilt elsewhere, their partitions stayed "at risk".
- After its restart, the status blamed its peers for not confirming its disk. `/readyz` never named the suspension.

**Cause.** Unlike a node that is cut off, a suspended one answers the status and the survey. Both took its outdated replicas for working ones.

**Fix.** Both answers have `is_suspended`. Such a node's replicas count neither as a risk nor as a problem, because the leaders report what their groups lack. `PlanResumption` refuses a group that needs the node, and advises freeing space. Its replicas still count as copies for `accept-data-loss`.

**Rejected.** Treating the node as silent would make the status advise `accept-data-loss --gone` for a node that only lacks space.

**Tests.** `TestAssertionIsRefusedWhileItNeedsASuspendedNode` and `TestRebuiltReplicasOfASuspendedNodeAreNotAtRisk` fail without the fix. `TestAssertionDoesNotCountOnASuspendedNode` also covers a node that is not excluded yet. `repro/replication/suspended-node-misleads-status` held in 2 of 2 runs, and with its control.

**Limit.** A suspended node keeps its last map, so a status through it has outdated replica counts. If it is removed, it exits only when it resumes. A partition that `accept-data-loss` continues with it can wait until then too ([K400](k400-accepted-loss-waits-for-suspended-node.md)).

**Cost.** Optional fields in the status. A suspended node fails `/readyz` even if it is the cluster's only one.
