# K304: added nodes take no replicas from nearly full disks

Status: fixed

**Found** by a tester of the core, by reading the planner. Three nodes had 249 MiB free each, and three nodes with large disks joined, as the manual advises. After 40 s the added nodes were ready and held none of the 48 stores (R10). With 400 MiB free, replicas moved within seconds. Pushes continue to fill the initial nodes, each of which exits when its disk is full.

**Cause.** Below 256 MiB a node avoids leadership, and reports `IsAvailable: false` (`internal/core/placement/report.go`). `planner.balance` removes such nodes from its one list of sources and destinations. So exactly the nodes that need relief give up no replica.

**Fix.** Every live, active node is a source when replicas are balanced by count. Only available nodes are destinations. So a slow node gives up its surplus too, which the partition's leader copies.

**Limit.** The controller balances counts, not bytes. A node that is nearly full at the mean count needs more nodes, or a drain.

**Test.** `TestAddedNodesTakeReplicasFromNodesThatAvoidLeadership` fails without the fix. The script held with and without its control.
