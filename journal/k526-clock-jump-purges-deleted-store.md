# K526: one node's clock ended a grace period

Status: fixed

**Found** by an independent tester who followed leads from a reading of the code. A leader whose clock was 8 days ahead for 5 s, or 8 days behind at the deletion, purged the only copy.

**Script.** `leads/clock-jump-purges-deleted-store`

**Cause.** The period began and ended by the wall clock of one node.

**Fix.** It is measured in the running time of the partition's writers. See [purges](purge-conditions.md).

**Cost.** Time in which the cluster or the archive is down does not count, and a change of the leader loses up to 10 minutes. An idle partition with a deleted store writes its manifest every 10 minutes. Periods from 0.4.0 start again at the upgrade.

**Test.** `TestClockJumpEndsNoGracePeriod`
