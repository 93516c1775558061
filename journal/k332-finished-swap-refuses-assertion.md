# K332: with too few failure domains, an assertion is refused at the end of a move

Status: fixed

**Found by** an independent tester of [K320](k320-too-few-domains-refuse-drain.md), by reading. [K295](k295-substitution-shares-domain.md) caused it. It breaks R1 with E10. No event is lost.

**Steps.** Start four nodes with `--failure-domain` a, a, b and a. Kill node 2, and drain node 1. Kill node 3 as soon as node 1 has deleted a replica. Start node 2, and run `lineal admin assert-disk-current`. In 2 of 2 runs it refused, also 20 s later, and 13 and 21 of 150 stores stayed unavailable. With four domains, all resumed.

**Cause.** The map still assigned the group to the removed source. `hasDomainMajority` (`internal/core/outage/resume.go`) counted the destination and the excluded replica of its domain as one, so two of three replicas were no majority.

**Fix.** A domain counts for as many replicas as it may hold between moves (`CountPlaceableNodes`), whichever of its nodes have them.

**Test.** `TestAssertionWithFewerDomainsThanReplicasAfterTheSourceIsRemoved` fails without the fix. The steps above held on real processes.

**Cost.** None.
