# K277: a node that is upgraded from 0.2.0 keeps a map without the unassigned leader

Status: fixed

**Found by** an independent tester, by reading the fix of [K231](k231-list-misses-unlisted-leader.md). It breaks S20 and S21, as 0.2.0 does. No event is lost.

**How it showed.** The destination of a cancelled move leads while the source is down. A node of 0.2.0 that is upgraded in this state still cannot list that partition, although the other nodes can. That ends when the source returns. The manual advises against an upgrade while a partition is at risk.

**Cause.** Version 0.2.0 drops `assignment.UnassignedLeader`, but stores the map under the same version. After the upgrade, `buildDelta` finds no newer version of the assignment, so the node never gets the field.

A controller of 0.2.0 has the opposite effect: it drops the field without raising the assignment's version. In one run with such a node in the metadata group, upgraded nodes missed later leaders. They also kept former ones in `assigned_replica_count` after the source had returned.

Version 0.2.0 drops `assignment.EpochStart` in the same way.

**Fix.** Each report has a digest of those two fields. If it differs from the controller's for the same version, the controller raises the version of every assignment that has ever changed, so that all nodes get them again. Fetching the whole map at each start was rejected: it misses the maps that a node or a controller of 0.2.0 passes on later.

**Test.** `TestUpgradedNodeGetsTheUnassignedLeaders` fails without the fix. The steps held beside a real node of 0.2.0, with and without their control.

**Cost.** One more version of the map for each such difference. It needs an upgraded controller.
