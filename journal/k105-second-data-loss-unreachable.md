# K105: after a second `accept-data-loss`, a ready node could not reach the partition
Status: fixed

**Found by** an independent tester of replication. A node without a replica acknowledged no push for 30 s.

**Cause.** That of [K48](k048-second-data-loss-stale-relay.md). The second reset started below the term that the node remembered, so it ignored the new leader.

**Fix and cost.** Those of K48: a reset starts above every term that any node's routes hold.

**Tests.** The case "higher term before the second loss" of `TestAcceptedLossLeavesNoLostEventInACache` fails at 0ceb210. `TestResetStartsAboveEveryTermThatANodeHasSeen` covers the plan. The script holds with and without its control.
