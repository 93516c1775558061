# K370: stopped nodes that no majority needs make all running nodes unready

Status: fixed

**Found** by an independent tester, by reading, and shown in 3 of 3 runs. Five nodes lost two, whose replicas were rebuilt, and the status showed no partition at risk. When a third node stopped, as in a rolling restart, the other two accepted pushes to every store but failed `/readyz` as `cut_off`. A load balancer that checks `/readyz`, as the manual advises, then has no node left. The same happened with six nodes, of which three were drained and stopped but not removed (1 run), and at the loss of one failure domain that had three of five nodes (1 run).

**Cause.** `Monitor.SetMembers` takes its neighbors from all nodes that are not removed, and `isCutOff` holds if over half of the neighborhood is silent. It ignores whether those nodes hold replicas, and whether the node's own partitions have leaders.

**Fix.** A node with a silent majority of neighbors is not cut off if it and the neighbors that answer hold more than half of the neighborhood's replicas. That also covers one large failure domain, which ignoring the empty nodes would not. A node that reaches no neighbor is still cut off.

**Tests.** `TestSilentMajorityCutsOffOnlyIfItHoldsMostReplicas` fails without the fix. `repro/replication/rebuilt-nodes-cut-off-survivors` holds with and without its control.

**Cost.** None measured. Dead nodes still use up the budget for evictions until they are removed.
