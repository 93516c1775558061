# The fleet's tail

## Problem
At [full size](full-fleet.md#full-size-in-key-scope), crews had an excess p99 of 183 ms outside faults, against a target of 150. Stalls of the hosts and oscillating leaderships were the suspects. Only the first is a main cause.

## Trace
In the samples of that run, a node's mean commit took over 100 ms in 27 intervals of 2 s after the storm. In 20 of them the host took little, and the node's own load had risen by 0.2 cores or more. The run in store scope has each node's metrics for two windows of 10 s, which name the cause:

| Host takes over 0.25 cores | A garbage collection ends | Windows | Commits over 64 ms, % | Over 128 ms, % |
|---|---|---|---|---|
| No | No | 102 | 0.66 | 0.07 |
| No | Yes | 73 | 4.5 | 1.2 |
| Yes | No | 17 | 17 | 2.9 |
| Yes | Yes | 11 | 10 | 2.8 |

So collections and stolen time each caused about half of the commits over 128 ms. In the next such run, the second row had 0.31%, and collections on machines with stolen time had most. A collection marks 1.2 million objects, and takes about 1 s of CPU time with its barriers and its sweep, every 16 to 30 s. A node needs 1.1 to 1.3 cores, and gets at most 2.0 beside its tunnel. Log writes had a p99 of 16 ms or less, so the leader's own sync is no cause.

Leaderships did not oscillate: only two nodes of 102 gave them up more than twice. A typical verdict came once, at the end of such a burst, and ten leaderships returned 12 s later. In a trial with samples every 250 ms, one node's collections made the crews' windows 470 and 600 ms when a handover followed, and 220 ms when none did. The returns made them 170 to 330 ms. All stores of a partition subscribe again after its handover, on the node that was already behind, and its devices stay there anyway.

## Changes
1. **Leaderships leave only for a severe or a lasting delay.** Evictions already needed both. With 15,000 devices, that is a mean of 190 ms, or 16 s. A stalled disk, and nodes with up to 1,000 devices, are judged as before.
2. **The controller's handovers start in up to eight batches,** 150 ms apart.

Three nodes on two cores of a busy machine had 37,800 devices of crews on office links, without TLS and with their data in memory. The most connected node was twice stopped for 70% of 3.5 s, which isolates the first change. Then its disk stalled for 2 s, so that both versions handed over and the return isolates the second. The table has the excess p99 in ms of three alternating runs, which all passed the checker.

| Window of 5 s | Before | After |
|---|---|---|
| First burst | 2,384, 1,496, 1,128 | 100, 179, 235 |
| Second burst | 294, 334, 1,160 | 106, 290, 108 |
| The return after the disk's stall | 163, 116, 676 | 51, 76, 68 |
| That stall itself | 2,192, 2,256, 1,608 | 2,192, 1,368, 1,816 |

I did not trace why a node's first handover is the slowest. An earlier series with bursts of 2.5 s and a shared disk showed nothing: it had windows of 800 ms without any verdict.

**At full size,** between the two runs in store scope, elections outside the faults and the storm fell from 1,076 to 432, and nodes gave up all leaderships 16 times instead of 40. The hosts took as much in both. But a node's mean commit still exceeded 300 ms in 32 intervals of 2 s, against 33, so **the stalls themselves remain**. Those runs differ in other changes too, and key scope was not repeated.

**Cost.** A node with 15,000 devices and a real delay of 50 to 190 ms leads for 14 s longer. A plan's last handover starts up to 1.2 s later.

## Tried and not kept: fewer processors
With four Go processors on one core, each collection stalled a node with 15,000 devices. With one processor it was invisible: an excess p99 of 56 ms instead of 191, for 19% less CPU time, in one run each. I concluded that a node should lower `GOMAXPROCS` to the cores that it really gets. Commit 01691438 does that.

That model was too extreme. Twelve nodes on separate machines of four cores then changed the value every 20 s, with one forced collection in each period:

| Processors | A node's cores | Commits over 64 ms, % | Over 128 ms, % | Crews' median window: p50; p99, ms | Depots' |
|---|---|---|---|---|---|
| 4 | 1.03 | 0.53 | 0.07 | 41; 117 | 74; 135 |
| 3 | 0.96 | 0.38 | 0.06 | 43; 109 | 79; 139 |
| 2 | 0.93 | 0.79 | 0.16 | 44; 119 | 79; 147 |

Three processors saved CPU time on all twelve nodes, 5% in the median, but partly through longer epochs, and the tail did not change. Two made it worse on the slowest node, for which that commit would have chosen two. A benchmark of the commit on shared cores has no result, because its host took between 2 and 22 cores.

## What stands in the way
- **Stolen time.** A stalled node delays its own devices, wherever their leader is. Only moving them would help, and its peers are at 90% of their connection limit.
- **Collections.** The runtime marks with a quarter of the processors, and has no setting for less. The 1.2 million objects are mostly the state of connections and stores, with [no large source](allocations.md#what-remains). Without a spare core, a collection delays a few percent of the events.
- **The target's margin.** In that trial's quietest windows, depots had a p99 of 102 to 112 ms, because a busy node sends to large stores [every 64 ms](slow-fan-out.md). Shorter epochs would raise the CPU time, which misses its target too.
- **CPU time.** In profiles of 34 nodes in store scope, the sends take 16%, and no other function has 3% by itself. [The roofline](node-roofline.md) lists the rest.
