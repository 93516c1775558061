# K320: with fewer failure domains than replicas, drains and assertions are refused

Status: fixed

**Found by** an independent tester of [K295](k295-substitution-shares-domain.md) and [K296](k296-drain-counts-lost-node.md), which caused it. It breaks R13, and R1 with E10. No event is lost.

**Steps.** Start four nodes with `--failure-domain` a, a, b and a, and drain node 1. In 3 of 3 runs the command said that no running node can take a replica. With only that fixed, `assert-disk-current` refused for all moving groups in the steps of [K317](k317-unfinished-copy-refuses-assertion.md), in 3 of 3 runs.

**Causes.** A successor may share a domain only if the source is leaving, but `checkSuccessors` saw the node as still active. `hasDomainMajority` counted the source of a move and a settled replica of its domain as one.

**Fix.** `checkSuccessors` plans with the node as draining. `hasDomainMajority` counts every assigned replica, and any other member only if it adds a domain.

**Test.** `TestDrainAndAssertionWithFewerDomainsThanReplicas` fails without either change. Both steps held on real processes, with their controls.

**Cost.** None.
