# One interval and one budget

The interval was replaced by [epochs](epochs.md).

## Problem
About 30 mechanisms reacted to load, each with its own signal. The leader held pushes by the latency of its entries, which its own
spacing of iterations raised and which counted a distant replica as congestion. The gateway lengthened flushes by their share of the
processors. The lane followed a timer's lateness and charged compressed bytes. Maintenance and compactions paused for fixed
multiples of their work. None counted packets, and batches shrank until the processors were full.

## Set-up
Unless a row says otherwise: three separate four-core machines with two nodes each, which is a sixteenth of 192 cores, and
`fleet.json` at scale 0.0625 in key scope, with short preloads and all regional devices online (31,400 connections on each machine).
Six more machines generate the load. Latencies are the excess on fast links, in ms, and each figure is from one run. The hypervisor
took 0.02 to 0.5 cores of a machine, differently from minute to minute, so differences under a quarter mean little.

The first slice had two-core machines. Two depots alone took 1.6 of their 2 cores, at 14,000 writes a second. A four-core machine
makes 50,000 on 3.1, since most of a tunnel's cost is waking up. Its own process stayed at 0.7 to 0.8 cores from 30,000 writes to 52,000.

## The interval
| Option | Verdict |
|---|---|
| The machine's utilization | A generator or any neighbor on the same cores would slow an idle node |
| The process's utilization | It misses the tunnel, the kernel and stolen time, which are half of the load here |
| An integrator on the queueing delay | It winds up on a noisy host, where batching cannot remove the delay |
| **A multiple of the queueing delay, capped by the packet rate** | Chosen. Batching adds a bounded multiple of what events wait anyway |
| **Below that, the square of the packet rate, capped by the devices' round trip** | Chosen too. An idle node has no queues, and an unpaced depot [took 2.4 cores](fan-out.md#commits-cost-more-than-the-fan-out) |

Windows of three depots, 40 s each:

| Design | Writes/s | Idle cores | Window p50 | Window p99 |
|---|---|---|---|---|
| The old one (0ccd12a) | 48,000 | 0.7 to 0.8 | 72 to 141 | 326 to 844 |
| Six times the delay, all iterations spaced by a twelfth | 40,000 | 0.9 | 92 to 175 | 290 to 748 |
| A fixed 50 ms, spaced likewise | 44,000 | 1.0 to 1.3 | 86 to 106 | 175 to 612 |

I had expected the first version to win clearly, and it did not. Two causes showed in a run that changed its parameters every 15 s.
The figures are the three depots' p50, and then their p99:

| Factor | Who waits for the next iteration | `GOMAXPROCS` | p50 | p99 |
|---|---|---|---|---|
| 6 | All input | 2 | 104, 135, 108 | 282, 374, 286 |
| 6 | Messages from devices | 2 | 96, 126, 112 | 398, 374, 358 |
| 6 | Nobody | 2 | 84, 135, 102 | 270, 604, 322 |
| 6 | All input | 4 | 88, 131, 96 | 217, 278, 233 |
| 6 | **Messages from devices** | **4** | 57, 84, 68 | 219, 219, 211 |
| 3 | Messages from devices | 4 | 68, 104, 82 | 274, 556, 306 |

- A commit passes about six iterations, so spacing all of them added a third of the interval. Now only the devices' messages wait,
  unless the loop is busy or [the node overloaded](full-fleet.md). That still halves the iterations and the writes to peers. The factor is 5.
- Dividing the cores between the two nodes was a wrong guess: a burst of flushes then keeps a node from reading its sockets.
- The tail was the garbage collector, with 0.6 s of marking in every 7 s. [The cost of an event](cost-per-event.md) has that fix.

The real difference is past capacity. In two runs of 100 s, a node evicted itself and its devices filled the others to their connection limit:

| Design | The depots' p99 in 10 s windows after the eviction | Their p50 |
|---|---|---|
| The old one (539b6f3) | 7,900 to 57,000, until the end | 460 to 17,900 |
| The new one (09e1bda) | At most 5,300; two depots were under 1,000 in 17 of their 21 windows | Not recorded |

That eviction was a fault of its own; see [degraded nodes](degraded-nodes.md).

On one eight-core machine, two alternating runs each, the old design first:

| Workload | p99 | Cores |
|---|---|---|
| `depot.json`, key scope | 27.6, 25.9; 25.4, 26.6 | 1.46, 1.23; 1.30, 1.31 |
| `lan.json`, with a generator of three cores | 13.1, 14.3; 13.1, 12.1 | 2.34, 2.32; 2.21, 1.95 |

`small_stores.json` showed a missing signal. With the processors 97% busy and a p99 of 300 ms, timers and pings were only 2 ms late:
the kernel prefers threads that have slept, and the queue was the node's own loop. Its delay is now the third signal.

Under overload, the network's delay first read 11 ms while commits took 240. A ping that had not returned gave no sample, so the worst
links were missing from the median. A waiting ping now counts with its age.

## The budget
The lane's controller is kept, since it had [a gain of its own](catch-up.md#each-mechanism-by-itself), but its unit is now processor time.
A read is charged 3 ns for each byte that it sends or decodes, which includes the kernel's packets. Measuring each read would miss
those, and would count preemption. Sealing, compactions and scrubbing are charged their duration, and each has the share of one store.

The old controller capped each tick's lateness at 6 ms. A CPU quota makes one tick in thirteen 50 ms late, so it looked like an idle node.
The cap now applies to the period's mean.

`storm.json` at scale 0.0625, the depot's p99 in the four 10 s windows from the storm's start: 282, 414, 151 and 205 before, and
290, 290, 175 and 173 after, with 99% caught up in 55 to 68 s by generator. So the budget has no gain beyond the noise there. It replaces three pacers.

## Deleted
The last commit with these is 539b6f3.

| Mechanism | Replaced by |
|---|---|
| The leader's load meter, held pushes, pacer for each store and grid of proposal times | One batcher for each partition, and one for all quiet ones |
| The flush budget, its batch size, and each feed's round trip | The interval |
| The pauses of maintenance and compactions | The budget |
| Nine `--gateway-*` switches | |

| Kept | Reason |
|---|---|
| A feed's interval of three times its flush | Nothing else paces `lan.json`, whose interval is 1 ms |
| The connection gate | It is what protects newcomers from reconnect loops ([isolation](isolation.md)) |
| The scrubber's 2% | The budget would give it a tenth of the cores, for no benefit |
| The rate of rebuilds | A congested network can lower the budget to 1% of the cores, and redundancy must still return |
| Transcoding's tenth of a core | It serves short backlogs, which bypass the lane. It now stops behind a busy lane, where it took 11% of a node |

Not built: steering small stores' devices to their leader. It would save two hops and two of three feeds, about 13% of a node by the
profile, but connections would follow the leaderships, which move for other reasons and differ by up to a quarter between nodes.

## What it costs
A tenth of `storm.json` on one machine got worse for live events: the depot's worst window was 141, 79 and 98 ms at d3f3efb, against 51, 51 and 55 for the
first release in alternating runs. Its median catch-up fell from 21 to 16 s. I have not traced it. The suspects are the weight of the loop's delay, and the
preventive interval, which now delays the depot for the regional stores' packets.
