# Replica sets

## Problem
Replicas were placed at random, so a node shared partitions with almost every other. The same load cost 1.7 to 2 times as much on 12 nodes as on 3, and [machines with over a hundred peers](full-fleet.md) lost two thirds of their packet rate.

## Design

| Question | Options | Choice |
|---|---|---|
| Where do sets come from? | A function of the members; the most common tuples; stored | Stored in the map. A function reshuffles on every join. |
| A node count that is no multiple of three | Overlapping triples; larger sets | Sets of up to five, or more with uneven domains. The old balancer works inside one. |
| How does a partition change its set? | Three replicas at once; one at a time | One at a time, by the tested move. The map stores the target set, or the majority would pull the first replica back. |
| Full disks | Sets first; bytes first | Bytes. A replica that leaves for its size takes the others along if they fit. |
| Health probes | Eight neighbors; the set | The set. Only its nodes can take the work, and against idle strangers all three nodes of a busy set would evict themselves. |

A node now sends steadily to its two peers, and once a second to the controller.

## Cost for each event
`fleet_steady.json` at scale 0.02 in key scope, with TLS and lean devices, on six cores of a quiet machine. µs of CPU time in three alternating rounds. Commit a8a82880 has the script.

| Cluster | µs | Crews' p50, ms |
|---|---|---|
| 3 nodes | 681, 631, 627 | 20 to 24 |
| 12 nodes in sets | 1,199, 1,142, 1,155 | 11 to 17 |
| The same, with the load scaled by the sets (the default) | 1,064, 1,000, 955 | 18 to 23 |
| 12 nodes at random, with fixed epochs of 16 ms | 1,062, 1,044, 1,013 | 18 to 19 |

**The target of 1.25 times is missed, at 1.52 to 1.58.** An earlier series with 1,024 partitions gave 1,246, 1,175 and 1,155 for sets, and 1,316, 1,282 and 1,257 at random. So the sets alone save 5 to 8% on loopback, and I had expected 40. Their purpose is now the packet rate of separate machines, which one machine cannot show.

Most of the rest had two causes:

- Each of 12 lightly loaded nodes chose epochs of 0 to 8 ms, where 3 chose 16. A node now counts its load once for each set, up to four, which saves 11 to 17%.
- Four sets run four times the rounds. With fixed epochs of 16 ms on another machine (one run: 710 against 525 µs, or 1.35 times), the writes to devices were equal at 81,000 a second. But disk tasks rose from 2,600 to 6,700 a second, iterations from 4,400 to 12,900, and writes to peers from 1,700 to 4,600. A node runs about nine disk tasks in an epoch, so fewer of those are the next step.

On two cores, 12 nodes take 479 to 488 µs against 393 to 448, but the depot then waits for seconds, so that ratio does not count.

## Partition count
Three nodes, as above, in an earlier series:

| Partitions | 1,024 | 256 | 64 | 12 |
|---|---|---|---|---|
| µs | 808, 720, 668 | 752, 696, 620 | 726, 703, 586 | 776, 745, 645 |

Twelve nodes took 1,246, 1,175 and 1,155 with 1,024; 1,186, 1,149 and 1,154 with 256; and 1,156, 1,111 and 1,118 with 48. Very few partitions balance badly. The default is 16 for each initial node, from 96 to 1,024: 96 is near the minimum, and lets three nodes grow to about 30.

With few partitions, all may exceed the fixed threshold for hot ones, and then none moved to an added node. A hot partition now also has twice the median load.

## Rebuilds
One run on seven shared cores, with 12 idle nodes and about 375 MB of events on the killed one: redundancy was back 6.2 s after the first move with sets, and 2.7 s with random placement. Two nodes send in place of eleven, each at up to 128 MiB/s. So the rebuild of a large disk no longer gets faster with the cluster's size.

In the controller's model, 12 nodes lose 48 replicas:

| Case | Copies | When the node returns |
|---|---|---|
| A spare joins within the rebuild delay | 48 | |
| No spare, a domain for each node | 77 | 69 |
| No spare, three domains | 171 | 134 |

The spare first needed 96, because it joined another set and took replicas there. A new node now prefers a set with a silent member. A cluster of 0.3.0 copies 1.3 replicas of each partition once, with one move to each node at a time.

## Depots
In that model, with 96 nodes and 50 depots in different partitions, no set has more than two after three minutes, and no node leads more than one. A small hot partition moves after one minute, and no longer after five. Imports had [skewed the counts](full-fleet.md) before, so a move for load now needs both sets' counts within their tolerance.

## Where 12 nodes spend more
The load above on four cores of a busy Xeon guest, from 15 to 39 s, one run each. Cores by `perf`:

| Part | 3 nodes | 12 nodes |
|---|---|---|
| Flushes to devices; most of the 12 had epochs of 32 ms, the 3 of 16 | 0.97 | 0.78 |
| First touches of new heap pages, which end when each heap has grown | 0.03 | 0.30 |
| Go's scheduler and its monitor thread | 0.29 | 0.54 |
| The loop | 0.27 | 0.43 |
| Write-ahead log | 0.14 | 0.28 |
| Peers | 0.14 | 0.27 |
| Applying and maintenance | 0.21 | 0.32 |
| The rest | 0.47 | 0.57 |
| Total | 2.52 | 3.49 |

Apart from the pages, the difference is the fixed cost of an epoch, which every process pays: about 7 disk tasks, 15 iterations and 7 writes to peers, and the wake-ups for them. That is 0.1 cores for each further node here, where 1.25 times would allow 0.07 with no other growth. Placement cannot lower it, since a node already has only two peers. Only longer epochs do, and they cost latency. A node at the fleet's density has five times the work of these 12, so there it is about a tenth of its cost.
