# K482: busy peers hide a node's limited links

Status: open

**Found** by [the final check](final-check-0.4.0.md), in the audit's seed 9104. On an overloaded host, the links of node 3 carried at most 256 KiB/s for 35 s. No node logged a verdict or a detour in that time, and 16 probes had no outcome in 30 s.

**Cause.** `updateScores` in `internal/core/health` ignores a resource whose delay on the peers exceeds twice `--slow-node-delay`, 100 ms, because [an eviction would only move the overload](degraded-nodes.md). Only a stalled disk is exempt, so no network delay is long enough. The node's timeout extension meanwhile grows to 8 s, and it does not count as cut off.

In virtual time, the queues on both links of one of three nodes grew by 1 s each second for 35 s, with five seeds for each row:

| Load on all nodes | The limited node avoids leaderships after |
|---|---|
| None | 0.8 to 1.3 s |
| A round trip of 80 ms | 1.6 to 2.0 s |
| A round trip of 120 ms | Never |
| Random pauses of up to 80 ms | 1.1 to 1.6 s |
| Random pauses of up to 200 ms | Never |

**Inferred.** The logs hold no delays, so it is not shown that the peers of seed 9104 exceeded 100 ms, or that a handover would have ended the probes' wait. A second rule can have the same effect: a link's delay counts as at most 2 s, and must exceed twice the sum of the peers' delays. With writes of 1.1 s on all disks, a constant round trip of 2 s caused no handover either, and the growing queues took 7 s.

**Tried,** in virtual time only:

- Without the limit on the peers' delay, both rows hand over in 2.0 to 4.1 s, but `TestDisturbancesEvictNobody` fails for an uneven overload of the disks.
- Exempting the network while every link's `queueDelay` is at least `stallTimeout`, and `stallFactor` times the peers' delay, takes 3.4 to 6.9 s. All tests of the package pass. This is the smallest fix found. It still misses links that successive messages block for 1 s each.

**Test.** `TestKnownBugGrowingQueuesCauseAHandoverWhilePeersHaveADelayOf120ms` expects a handover within 30 s. The same test with 80 ms passes in the regular suite.
