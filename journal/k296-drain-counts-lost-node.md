# K296: `admin drain` counts lost nodes as successors, and waits for ever

Status: fixed

**Found** by reading `checkDrain`. It concerns R13 (`drain` waits until the node is empty). No event is at risk.

**Steps.** Kill node 4 of four, wait for the rebuild, and drain node 1. The command was accepted, and none of 17 replicas had moved after 25 s.

**Cause.** `checkDrain` (`internal/core/placement/requests.go`) refuses a drain that can never finish, but counted every active node.

**Fix.** `checkSuccessors` also refuses if a replica has no successor among the nodes that are not lost. A count of running nodes was rejected: it would refuse the drains during an outage that can finish ([K240](k240-stalled-moves-block-rebuild.md)).

**Limit.** A node that has been down for less than `--rebuild-delay` still counts, because it may only be restarting. The drain then waits until it returns or another node joins.

**Test.** `TestDrainIsRefusedIfOnlyALostNodeCouldTakeAReplica` fails without the fix. The steps above held on real processes, with and without the kill.

**Cost.** None.
