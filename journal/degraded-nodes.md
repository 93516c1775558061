# Degraded nodes

## Problem

A node that was slow, or cut off from its peers, kept its devices, and a slow one also its leaderships. Only a disk with writes above 200 ms caused a handover. One cut link failed the stores that were led across it. The acknowledgement gap showed none of this: it was 0 for a follower with a full link, whose devices waited 18 s.

## Options

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Who judges | Each node itself, against up to eight neighbors: about 80 probes a second in any size of cluster | The controller. It hears from a node once a second, and may run on the degraded node. |
| What is compared | Timer lateness, the duration of syncs, and round trips above each link's best | Commit latency, which names no node. Devices' round trips, which mostly measure their own links. |
| How devices leave | `Move`; for the first release's SDKs the error `redirect` without a URL, which they do not show to the app | A redirect with a URL by default: it bypasses a load balancer. |
| New connections | Refused once, so that a device with one address is still served | Always refusing. |
| A cut link | Forwarding, after a probe through the third node has been answered | Moving the leaders to the third node. It would lead everything, and the other two would still not replicate to each other. |

## Measurements

`degraded_node.json`, key scope, office and LTE links. Each cell is the excess p99 in ms of the worst window / of the worst from 5 s after the start. Every column is one run, on a shared machine with a load average of 15 to 35 on 32 cores. The second and third had faults of 10 s. Other work landed between the columns, notably a denser encoding before the third and the SDK's second connection before the last.

| Fault | Before | First version | With a faster score for queues | Final |
|---|---|---|---|---|
| Kill | 506 / 51 | | | 370 / 84 |
| Isolate | 16,064 / 13,248 | | | 1,336 / 90 |
| Delay | 644 / 644 | 772 / 108 | 700 / 50 | 596 / 80 |
| Bandwidth | 18,560 / 15,168 | 4,048 / 239 | 932 / 100 | 1,240 / 49 |
| Processors | 1,480 / 580 | 892 / 62 | 748 / 50 | 580 / 41 |
| Disk | 2,896 / 2,896 | 532 / 59 | 516 / 55 | 229 / 38 |
| Partition | 6,240 / 1,528 | 3,184 / 57 | 3,888 / 72 | 1,080 / 116 |

The kill misses its target of 300 ms. One run in store scope, at a load average of up to 55 and a generator lag of 57 ms at p99, missed both targets: a p99 of 3.1 s instead of 1.5, and worst windows of 4.2 s (bandwidth) and 8.6 s (processors) instead of 3. The other faults had 1.8 to 2.7 s. Two thirds of the slowest 1%'s time was in the rebase queue.

## What failed

- **A fixed 2 s for every verdict.** Behind a full link, the request to move waits in the queue that grew meanwhile. A score that rises faster for a steady network delay took the worst window from 4.0 to 2.3 s, before the denser encoding, in a run with another order of faults.
- **One timer per tick to measure the processors.** Under a quota a tick runs right after each resumption, and the next is due at about the following one. A second timer, a quarter of the interval later, falls into the pause.
- **The minimum of the links' delays.** It missed packet loss, which rarely delays all links at the same moment. Each link now has its own score, and the minimum of those counts. Echoing the latest probe also hid loss, because the probes behind a lost packet arrive together.
- **A factor of 4 for a stalled disk.** Disks that are slow in turns then caused 33 handovers in 80 simulated seconds. With 16, 40 seeds had none.
- **A ratio alone.** With all three links capped at 80 Mbit/s, one node had 2 s against 0.36 s and was evicted, and then the next. Peers above twice the threshold now count as having no capacity. The same run limited all processors, delayed all packets and slowed all disks, with no eviction.
- **Blaming the upload path for the partition's 3 to 4 s.** The stages showed devices connecting. The likely cause: a device from the old leader has a cursor that no other replica has applied yet, so a node without that store's feed asked the silent node for the block and waited 2 s. Block reads now skip silent neighbors. In a cluster of more than nine nodes, a replica may be no neighbor, and that wait remains.

## Packet loss on separate machines

With 10% of the leader's packets lost, two clusters evicted it only after 9 and 12 s, and key scope had an excess p99 of 0.5 to 0.6 s for three windows. Most losses are repaired by a fast retransmission, so few probes saw a timeout, and both links had to see them at once. The kernel counts the retransmissions of all traffic. With that share as a second measure of a link's delay, two clusters evicted the node within 3 s: one window of 274 ms, and then 34 to 50 ms.

## Three runs in each scope

At 3592095, on machines with no other work. `docs/performance.md` at bd5892c has the table. The kill's 370 ms and store scope's 8.6 s above were the shared machine: they became 173 to 239 ms and 2.1 to 2.5 s.

- The bandwidth cap is the weakest case. On one machine it missed in three of six runs, while acknowledgements paused for at most 1.6 s. The untested guess is that `Move` waits behind the full link.
- One cluster on separate machines had windows of 8.4, 8.5, 5.2 and 1.6 s while its leader was silent. It was late without a fault too, so one of the two remaining machines may have been degraded. Its logs were not kept.
- Packet loss in store scope cost 2.3, 5.5 and 10.9 s. The last took 25 s to recover.
- On separate machines, the capped node had been the leader 67 s earlier, and may no longer have been. Delay and a slow disk ran there only once, at an earlier commit: 596 and 183 ms in key scope.

## Failed pushes in a rolling restart

`TestShutdownHandsOverEveryLeadership` failed in two ways. A restarted node's links counted as cut while they connected, and kept a detour for 3 s through the node that stopped next. A link that works within 1 s now ends its detour at once. Then 3 of 72 runs still had one push with an unknown outcome, presumably because a connection closed before the last answers were read. With a pause of 100 ms after the handover, 0 of 144 did.

The pause and the 1 s were both guesses, and both are gone. Runs with eight tests on two cores found four causes:

| Version | Failed runs | Cause of the failures |
|---|---|---|
| No pause | 4 of 144 | In 15 runs `Close` discarded queued messages. In 28, answers arrived after the relay had ended their link: a peer sees the end of its own connection, while the answers come on the other. |
| The transport drains with a ping | 19 of 600 | A restart counted as a repeated cut, so its detour stayed. |
| Probes carry the incarnation | 5 of 593 | A successor had heard only from its predecessor. When that stopped, it counted as without a majority. |
| A new leader counts its live followers for 0.5 s | 0 of 590 | Ten further runs failed on a full disk. |

Replication's own record of incarnations would not do: neighbors need not share a group, and a probe can precede the first envelope.

## The causes of the misses

A temporary build logged every health tick, every change of a store's leader, and each device's dials and lag. A variant of the workload capped the leader's link five times in a row, which leaves it with up to 215 of the 300 devices. Each row is one run in key scope on one 8-core machine, with the same seed. The leader's device count differs between runs, from about 100 in the first column to 180 to 215 in the last.

| Version | Worst windows, s |
|---|---|
| Before | 0.56, 1.72, 0.83, 1.40, 4.13 |
| The request to campaign follows the last entry after 100 ms | 0.35, 1.54, 1.06, 1.96, 1.62 |
| And a score in proportion to the queue (rejected) | 0.51, 1.29, 0.96, 0.98, 2.32 |
| The request after 10 ms; leaderships leave at a queue of 200 ms | 0.40, 1.02, 1.48, 0.56, 1.46 |
| They leave at 100 ms (chosen) | 0.68, 1.03, 1.06, 1.11, 1.13 |

- **The handover, not `Move`, waited longest.** `Move` arrived within 0.5 s. But a device that comes from the leader is ahead of its new node, which must ask that leader for the head. Raft's handover crosses the queue twice, and missed its deadline of 1 s. The slow node then campaigned, and won again.
- **A steeper score** evicted a node in the test with uniform congestion, because the peers' reports of their own delay arrive later than the verdict. Only leaderships now leave early. In that test a few nodes hand over once, in 4 of 10 seeds. The other disturbances cause no handover.
- **A real capped link drops packets.** Its queue stayed at about 90 ms, below the 100 ms of the fast score, with 5 to 15% of retransmissions. Adding the two shortened the verdict from 1.8 to 1.0 s (one and two runs).
- **Packet loss on a follower** took 4.5 and 6.3 s to count. Its link to the other follower has 30 segments a second, and the estimate started from 100 lossless ones. With 20, and the fast score for ongoing loss, it took 1.5 s. In the tests' model (200 seeds) the median fell from 5.0 to 2.2 s on idle links, and from 2.3 to 1.2 s on busy ones. An hour each of 0.2, 1, 3 and 5% of loss on all links gave one eviction, against three before.
- **A power loss** on these machines is about 0.6 s of silence before the first reset, so it costs what a silent node does. Devices need 0.5 to 0.75 s to notice either, and a dial.
- **The election** now starts after 0.6 s if third nodes cannot reach the leader either. A silent leader's worst window fell from 1.18 to 1.02 s, one run each. A shorter timeout would gain nothing, because its devices need as long.
- **A block read from a failing peer** could hold all readers of that block for 2 s. This came from reading the code; no trace showed it. The local replica now competes with the peer.
- **The end of a partition** cost windows of 143 and 223 ms. One link connected first, the other got a detour, and 25 MB of catch-up crossed a link that the commits used. That is the likely cause; a lost packet on these machines also costs 200 ms.
- **The 8.5 s** of a silent node did not recur, and remain unexplained. In store scope, one run collapsed for 65 s after a bandwidth cap although the handover took 1.9 s: 24,000 events stayed in the [rebase queue](queue-policy.md).

## An eviction at the fleet's density

With 15,000 devices on each node and machines that were 85% busy, one node evicted itself for a disk delay of 105 ms against 22 ms. Its devices filled the others to their connection limits, and latency stayed five times as high. The threshold now includes all delays of the peers, devices need a delay in proportion to their number, and they move only while the node is slow and the others have room. These rules were added together.

Two clusters on separate machines then ran for a minute with three of four cores taken by other processes, 10 to 50 ms between the nodes and 0.3% of loss. Neither evicted a node or moved the store's leader.

## Detours in an overloaded fleet

A run with 96 nodes had queues of 0.2 to 1.5 s on all links. The logs had 18,667 changes of route and 2,583 connections that ended by a ping's timeout, and each of those restarted subscriptions. Only links to neighbors had a round trip to scale their timeouts with. All timeouts now grow with the upper quartile of the neighbors' delays.

The simulator rejected two versions. In the first, an isolated node kept its long timeouts and claimed to be current after 4 s. In the second, a dead node counted as live for so long that the others restarted before its exclusion (3 of 14,000 seeds).

## An early handover for processors and disks

Commit 358632f moved the leaderships after 1.5 s of a CPU quota instead of 2.6 s. Store scope got worse: its worst window was 3.6 s in one run on a busy machine, and 3.3 and 5.0 s with a similar rule on quiet ones, against 1.4 to 3.0 s in twelve runs without it. In the first run the devices left only after 3.4 s, so the queue was disturbed twice. It is reverted.

## Nine runs after these changes

At 764b818, with seeds 201 to 203 on one machine and 211 to 216 on separate ones. `docs/performance.md` at 02d9d12f has the table. Only the faulty nodes were evicted.

- The bandwidth cap is still the weakest case, with 1.66 s once in key scope. It hit a follower with 171 devices, about twice what the link carries. An earlier trace of that case had the verdict after 1.0 s, and `Move` arriving 0.4 to 0.9 s later. So for a follower, `Move` does wait behind the full link. A device that notices by itself that its node lags would need neither; that was not built.
- The delay got worse in key scope, from 0.46 to 0.78 s. It was not traced. The guess is the early handover, after which the devices on the slow node subscribe again before they move.
- In store scope, 100 disk operations a second evicted the node in only one run of three, after 25 s. The worst windows were 1.3 to 1.4 s either way.

## A slow node after earlier faults

The full workload at 8b9d4c36 showed a regression that shortened runs had missed. Each row is one quiet run in key scope unless it has a range, with the excess p99 of the worst window in seconds.

| Build | A tenth of the CPU | A slow disk |
|---|---|---|
| 0.3.0 | 0.47 | 0.37 |
| 8b9d4c36, four runs | 1.5 to 1.8 | 1.2 to 1.7 |
| The same without [the new rules for handovers](fleet-tail.md) | 1.9 | 1.4 |
| The same without f5f93e8a and d7303bab, which changed admission | 2.0 | 1.3 |
| 41feed42 | 0.84 | 1.6 |
| 8b9d4c36 with only these two faults | 0.27 | 0.30 |

So it is at least as old as 41feed42, and needs the four earlier faults. The cause was [found later](wide-overload.md#a-fault-or-an-overload): admission's usual rates were stale after leaders and devices had moved. The nodes were evicted 2.0 to 2.6 s into each fault, as designed, and the next window was normal. Over the whole run, the slowest 1% spent most of their time in the rebase queue.
