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

At 3592095, on machines with no other work. [The manual](../docs/performance.md#a-dead-or-degraded-node) has the table. The kill's 370 ms and store scope's 8.6 s above were the shared machine: they became 173 to 239 ms and 2.1 to 2.5 s.

- The bandwidth cap is the weakest case. On one machine it missed in three of six runs, while acknowledgements paused for at most 1.6 s. The untested guess is that `Move` waits behind the full link.
- One cluster on separate machines had windows of 8.4, 8.5, 5.2 and 1.6 s while its leader was silent. It was late without a fault too, so one of the two remaining machines may have been degraded. Its logs were not kept.
- Packet loss in store scope cost 2.3, 5.5 and 10.9 s. The last took 25 s to recover.
- On separate machines, the capped node had been the leader 67 s earlier, and may no longer have been. Delay and a slow disk ran there only once, at an earlier commit: 596 and 183 ms in key scope.

## Failed pushes in a rolling restart

`TestShutdownHandsOverEveryLeadership` failed in two ways. A restarted node's links counted as cut while they connected, and kept a detour for 3 s through the node that stopped next. A link that works within 1 s now ends its detour at once. Then 3 of 72 runs still had one push with an unknown outcome, presumably because a connection closed before the last answers were read. With a pause of 100 ms after the handover, 0 of 144 did.
