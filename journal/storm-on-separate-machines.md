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
