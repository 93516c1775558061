# The storm and the fleet on separate machines

The machines are virtual. Their links are tunnels that use their own cores, a packet costs about 25 µs in all, and the
hypervisor took 2 to 45% of their processor time, differently in every run. Each figure is from one run in key scope.
Excess latency is for office and LTE links.

## Why the storm did not drain
`storm.json` at scale 0.125 (6,250 returning devices), cut to 110 s with the storm at 15 s, on four four-core nodes.
I had blamed the lane's congestion signal. A log of each lane, every 2 s, showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| Steering put all devices of a store on one replica | 2,380 readers waited on one node and 785 on another, which was then idle for a minute | Spread devices over the replicas, and move readers from a long lane to a shorter one |
| The rate changed with every 4 ms tick | It wandered between 17 and 336 MB/s while a quarter of the processors was idle. After one network delay, the slow growth could not outweigh 1% of late ticks, and the lane stayed at its floor for 12 s | One change every 100 ms, from the mean delay |
| Caught-up devices cost more than catching up | 60,000 devices at a 20 ms flush are 94,000 socket writes a second for each node. This was the "later 3,000 ms" of the faster variants in [catch-up.md](catch-up.md) | The flush budget |
| The start of the storm stalled the node's loop | 2.1 s in 8 s in the sequencer's search for blocking chains, and 86,000 uploaded events for each node at once | A linear search; uploads take turns in the lane |

| Variant | 99% caught up, s | Depot excess p99 in the storm's windows, ms | In its first window |
|---|---|---|---|
| Before | Over 115 | 86 to 740 | 1,032 |
| Before, with flushes fixed at 32 events | Over 115 | 92 to 282 | 330 |
| Spreading, moves, the new controller, the flush budget | 79 to 91 by generator | 118 to 748 | 716 |
| That, with a 1.0 ms target and a fifth of the connection rate | 94 to 103 | 171 to 820 | 426 |
| 1.0 ms, 8 ms of network delay, half the flush budget | Over 115 | 110 to 239 | 1,012 |
| The same with `GOMAXPROCS=3`, to leave a core to the tunnel | Over 115 | 116 to 221 | 1,816 |
| Uploads in the lane (two clusters with heavy steal) | Over 110 | 187 to 406, and 209 to 2,064 | 253, 652 |

The depot alone, spread over four such nodes, had 37 to 46 ms. During the storm, an ICMP ping from the depot's generator
to the nodes had a p99 of 19 to 93 ms, and the tunnels dropped up to 66,000 packets for each node. A push crosses such a
link four times. So a slower lane buys little here: half the rate still left the depot above 100 ms.

Only 100 ms of a flush's wait is allowed, and only for a feed whose flush takes 1 ms. Waiting for a number of events
gives every delivery the same share of a socket write. The interval that minimizes the mean delay is proportional to
1/sqrt(rate) instead; I chose the simpler rule because it protects the busiest stores more.

## A collapse that metering uploads caused
`fleet.json` at scale 0.125 on eight four-core machines ran at 80 to 85% of their processors, plus steal. Every lane sat
at its floor of 12 MB/s, and three of six depots did not drain: median excess over 200 s.

- An upload waited in the lane on the connection's reader. That also held back `Progress`, so the device's download
  stopped. After 15 s the push timed out, and was sent and charged again. An upload now waits at most 1 s, and only a
  returning device's does.
- The floor assumed that live work has a fixed cost and leaves the rest. It does not: its batches shrink until the
  processors are full. Steal raises the scheduling delay too, and one node of an earlier run served 12 MB/s for the
  whole storm with a quarter of its time idle. The scheduling delay now cannot push the lane below 32 MiB/s for each
  core, about a tenth of the processors. The network's signal still can.
- A move turns the events since the device connected from live traffic into backlog. A device now moves only while those
  are fewer than the rest of its backlog.

## Sizing the fleet
`fleet.json` at scale 0.125, with shortened preloads and times in the last two rows.

| Servers | Busy cores, tunnels included | Depot excess p50, p99 | Result |
|---|---|---|---|
| 8 machines of 4 cores, 16 nodes | 25 | 374 ms, 3.6 s for the two depots of the best generator | The collapse above |
| 8 of 6 cores, 16 nodes, after its fix | 32 | 330 ms, 7.3 s | Passed, with a kill |
| 16 of 3 cores, 16 nodes | 35 | 85 ms, 0.64 s | One of 6,250 returning devices was still reading after 135 s |

More cores for the same machines did not help, and more machines did. So the limit is each machine's tunnel, not the
node, which used 1.2 to 1.4 cores. I first took the late device for a deadlock, because its recorded position and its
status differed by one block. The block had arrived between the two readings.

## Full size
**`storm.json`**, 32 four-core nodes, commit 77314b4. Both scopes passed the checker.

| Scope | Caught up: p50, p99, last, in s | Depot before the storm | During it | After it | Nodes' cores |
|---|---|---|---|---|---|
| Keys | 53, 109, 182 | Excess p99 66 to 94 ms | 354 to 2,608 ms | 104 to 908 ms | 39.5 |
| Store | 49, 103, 145 | Excess p99 1.4 to 4.4 s | Up to 171 s | | 41.4 |

In the storm, a node used 1.5 of its 4 cores (28% in system calls, 13% reading blocks), the tunnel 0.7, the kernel most
of another, and the hypervisor took 0.2 to 0.4. An ICMP ping between two nodes had a median of 12 to 23 ms and a p99 of
43 to 98 ms. A commit and its delivery cross four to six links, so 100 ms is out of reach at this rate, and the rate is
already too low for 90 s. The roofline of 25 s assumes links that carry 3.5 Gbit/s without a queue and nothing else.
In store scope, nine of the ten depots' generators were short of processors (lag p99 0.16 to 1.1 s), which causes
evictions, so that row says little about the nodes.

**`fleet.json`**, key scope, 128 three-core nodes and 123 four-core generators, commit e349e57: 200,000 stores, 1.5 million
connections, 200,000 events/s for 600 s, a kill at 100 s and a power loss at 221 s (planned for 210). **It failed the checker.**

- The crews, branches and regional stores drained and passed, and so did 41 of the 50 depots.
- Seven depots did not drain in 120 s. All 34 violations are of that kind; nothing was lost, repeated or out of order.
  The four writers with pending events (377 to 8,349) were each among their depot's seven busiest, and on poor links.
  Six of the seven generators had a lag p99 of 0.14 to 1 s. I have not separated the two causes.
- Two more depots did not drain either, and their generators ended without a report, so those stores are unchecked. They
  were the machines with the most memory in use; I assume that it ran out.

The nodes used 120 cores, about the estimate in the target, but their machines were busy for 280, and the median machine
was 97% busy as the host measures it. Excess latency had a median of 165 to 211 ms, and a p99 of 1.6 s for crews and 30 s
for depots (0.6 to 342 s by depot, median 3 s). 99% of the storm was caught up in 171 s. The longest acknowledgement gaps
at the faults were 734 and 720 ms. One node's profile at 500 s: flushes 24%, storage maintenance 18%, the loop 14%,
readers 8%, peers 8%, disk writes 6%, garbage collection 6%.

A node's cost at equal load was 0.98 cores with 16 nodes and 0.94 with 128, at different commits and for runs of different length.

So 32 four-core machines are too few here, and 128 three-core ones carry the load only with poor latency. On links
without a tunnel the nodes' 120 cores would be the measure, but I could not test that. The fleet in store scope was not run.

## Why seven depots did not drain
I had suspected the saturated generators or the poor links. The reports of the seven had one more thing in common: a stream
reader on a device with a poor link. Such a reader fell out of the 1 MiB that the device retained, and then downloaded
each event a second time. Twice 1.8 Mbit/s exceeds the link's 3, so it never recovered. [Streams](streams.md#where-confirmed-events-come-from) has the fix.

On one machine, with single depots of `fleet.json` (`--groups depot --generator-count 50 --generator-index N`):

| Run | Before (942918a) | After (51d17b7) |
|---|---|---|
| Depot 41 for 100 s, with the reader on device 6 starting 10,000 events behind | **Failed**: 17,237 events behind after 60 s | Drained in 7.6 s |
| Depot 41 unchanged, 600 s | Passed | Passed; drained in 32.6 s |
| Depots 1 and 15 unchanged, 600 s | Not run | Passed; drained in 6.9 and 17.9 s |

The old build fails only after something has delayed the reader. On the separate machines that was presumably the
generators' lag. The full fleet was not run again, so the fix is confirmed only by this reproduction. At scale 0.02 on one machine,
the whole workload then passed in both scopes, and store scope took 4.6 cores against 4.0.

## A slice at the density of 192 cores
A process may hold 20,000 descriptors there, so the slice was four two-core machines with `fleet.json` at scale 0.04: 14,500
connections each. Commit 4a471a4, key scope, steering on, 44 partitions, shortened preloads, 170 s with the storm at 50 s, one run.

| For each machine, before the storm | |
|---|---|
| Socket writes to devices | 12,000 to 13,000 a second |
| The node | 0.66 to 0.69 cores |
| The tunnel and the kernel | about 0.78 |
| Taken by the host | 0.35 to 0.38 |
| Depots' excess p99 by window | 0.9 to 1.1 s |

The machines were saturated at a third of the 35,000 writes a second that a four-core machine had sustained with a bare
writer. The flush budget had already cut the writes to 60% of what a 50 ms interval would send, and about half of them are
the crews' events, which no interval merges. So a node-wide interval cannot by itself bring two-core machines to this
density. In the storm the lanes served 3 to 12 MB/s, and the returning devices did not drain. The nodes' profile: flushes 28%
(sends 18%), the loop 15%, readers 10%, maintenance 10% (7% merges the tails of idle stores), disk lanes 9%, compactions 5%.
The next slice should use larger machines with two nodes each, and measure the bare writer on them first.
