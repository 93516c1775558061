# Catch-up and admission

Unless a section says otherwise, figures are from one 32-vCPU AMD EPYC guest that ran other work at the same time (load average 20 to 60, at
times over 200). Trust the comparisons more than the values.

## Problem and roofline
A storm asks for about 340 GB. A sealed block is already what the device needs, so serving it costs one lookup and
one socket write for about 670 events. That is 107 MB for a million events, and the network is the limit. Left
alone, catch-up therefore fills whichever of the link and the processors is smaller, and live traffic queues behind it.

## Measuring it
Simulated devices were no use at first. With `catch_up.json`, the generator decoded 40 million deliveries on the
cores that the nodes had too, and live p99 was 580 ms. That run did give the cost: 97 MB and 0.16 CPU s in the
catch-up goroutines for a million events. So `lineal-harness download` reads blocks without applying them. Its first
version decoded a block once for each reader that moved in step, which made runs without the lane look four times
slower than they are.

The set-up below: three nodes share three cores, of which a live store (`lan.json` with 60 devices and 1,000
events/s) takes 2.3. Alone, its p99 is 10 ms. Then 500 connections read 100,000 events each, from four stores.

| Variant | Live p99, ms | Last reader done, s |
|---|---|---|
| Everything on (five runs) | 23 to 31 | 8.6 to 13.6 |
| No lane | 358, 394, 540, 892 | 3.3, 4.5, and about 16 twice with the slow first reader |
| No block cache | 35 | 18.9 |
| No window | 45, 60 | 9.8, 10.5 |
| No lane, cache, window or shedding (slow first reader, before the read-ahead fix) | 972, 1,624 | 20, 22 |

So the lane makes catch-up about three times longer on a node with 0.7 spare cores, and keeps live p99 at least ten
times lower. Without the lane, the nodes used 9.6 CPU s for 50 million events, live load included: at most 0.19 s for a million.

The window gains little on loopback. It is for slow links: in `TestWindowFillsLinkWithShortQueue`, it
keeps links from 3 to 500 Mbit/s over 85% full with at most one round trip and one block of queueing. Without it,
an offer waits behind every buffer on the way; the link model's 256 KiB alone are 0.7 s at 3 Mbit/s.
Shedding does not start at 500 connections, and I did not isolate its gain.

## The lane's rate
| Option | Verdict |
|---|---|
| A configured rate | Needs tuning for each machine, and wastes an idle node |
| A limit on concurrent reads | A cached read takes microseconds, so the limit never binds |
| Queueing delay on the devices' sockets | Cannot tell the node's link from a phone's |
| **Lateness of a 4 ms timer, and the round trip to peers** | Measures what live work suffers. Chosen |

The floor of 4 MiB/s for each core is a trade: when something else saturates the processors, a storm runs at the floor.

The network signal took three attempts. One node behind a 400 Mbit/s token bucket with a 300 ms queue, in a
network namespace, serves 50 or 60 readers beside 200 live events/s:

| Controller | Live p99, ms | Share of the link |
|---|---|---|
| No lane | 556 | 94% |
| Minimum of 4 samples; slow growth from half to three times the congested rate | 78 | 42% |
| The same, with fast growth up to 80% of that rate | 700, 434 | 53%, 33% |
| **Minimum of 2 samples; no reduction while the queue drains; slow growth for 10 s** | 129, 44 | 85%, 91% |

A model with realistic feedback showed why. A long queue also delays the samples, so stale ones drove the rate to
the floor, from where it grew fast and overshot again. One overshoot remains when a storm starts, because the
capacity is not known yet: the worst event waited 180 to 300 ms.

## Two mistakes that only load showed
**Read-ahead.** Each miss fetched 512 KiB. With the cache off, 50 million events took 50 to 58 s instead of 9 to 10,
because six of seven blocks were read for nothing. A real storm overflows the cache in the same way. Read-ahead now
pauses when an unused block is evicted.

**Lagging devices in the lane.** In a storm on a starved machine, a depot's devices fell far behind. The
depot produces 20 MB/s for each node's connections, its share of the lane's floor was 6 MB/s, and it stayed a minute
behind until the load ended. (The generator was starved too, which by itself gives such a delay, so the evidence is
the arithmetic more than the run.) Events that are confirmed while a device is connected now bypass the lane, up to
1 MiB/s for each connection. They cost less as blocks than they would have as frames.

## Memory as the storm grows
One node with the default budget of 2 GiB, 20 stores, readers limited to 20 Mbit/s. The two larger runs were stopped
after 30 s.

| Connections | Peak RSS | Shed attempts |
|---|---|---|
| 500 | 428 MiB | 0 |
| 5,000 | 543 MiB | 2,732 |
| 15,000 | 660 MiB | 8,875 |

## storm.json
At scale 0.005: one depot, one regional store with 250 returning devices, 25 crews; preloads cut to 110,000 events.
Nodes on three cores, the generator on seven. Excess latency is for office and LTE links, in 5 s windows.

| Run | 99% caught up, s | Depot excess p99 before the storm, ms | During it, ms | Generator lag p99, ms |
|---|---|---|---|---|
| Key scope | 65.5 | 68 to 88, once 964 | 126 to 540 | 59 |
| The same, with a leader killed 5 s into the storm | 52.8 | 70 to 78, once 286 | 151 to 660 | 64 |
| The kill, before recent events bypassed the lane | 86.5 | 66 to 524 | 199 to 11,328 | 516 |
| Store scope, before that change | 46.2 | 756 to 3,504 | 4,448 to 8,512 | 430 |
| Key scope without lane, window and shedding, twice | 45.8, 43.2 | not valid | not valid | 1,464, 2,384 |

Every run passed the checker. The catch-up time meets its target of 90 s. The depot's latency does not, and these runs cannot say
how much of it is the server's: the generator's own lag is as large as the limit. In the two runs without admission,
the machine's load average was over 100 and the depot was seconds behind before the storm began, so the table
above, with `download`, is the only valid comparison of admission on and off. The returning devices' own new events
wait for their catch-up, so the checker's report counts 11 to 174 of them as starved. All of this needs repeating on separate machines.

## On separate machines
`storm.json` at scale 0.125 in key scope (6,250 returning devices, 14 GB for each node), cut to 140 s, on four
four-core machines with five eight-core generators. The machines' links are tunnels that use their own cores and carry
about 300 MB/s. The target of 90 s needs about 165 MB/s from each node. One run each:

| Lane | MB/s for each node | Catch-up p50, s | Depot excess p99 in most windows, ms |
|---|---|---|---|
| None | 300 | 40 to 55 | 3,000 to 17,000 |
| Peer delay over 8 ms, minimum of 2 samples | 20 to 35 | over 130 | 60 to 115 |
| 25 ms, 2 samples | 45 to 100 | about 120 | 75 to 160 |
| **20 ms, 5 samples** | 65 to 85 | about 120 | 110 to 190 |
| That, and 6 ms of scheduling delay | 85 to 110 | 85 to 90 | 130 to 360, later 3,000 |
| A floor of 176 MB/s | 180 | 70 to 73 | 400 to 1,000, later 20,000 |

The catch-up medians of the slower variants are understated, because many devices had not finished when the run ended.
The first controller took the tunnels' jitter for congestion and stayed at its floor: with 220 s of load and 120 s to
drain, the storm did not end in either scope. The chosen variant is about three times as fast for 60 ms more at the
depot. The run on the 400 Mbit/s token bucket above was not repeated with it.

No variant meets the storm's targets here, and each has a window of 0.6 s or more when the storm starts. In the faster ones the
generators lagged by 0.1 to 1.5 s, so their depot figures are upper bounds. Equal shares also make every long backlog
finish late; serving a limited number of devices at full speed would halve the mean. That is not built.

These runs also showed that a device on a quiet store stayed "live" for 40 s after a silent outage. A store with an
event in the last two minutes now has a heartbeat every 5 s instead of 20.

## The storm on one quiet machine
`scripts/bench-storm.sh` on a 32-vCPU guest with no other work: three nodes of 4 cores, 4 cores for the depot's
generator and 16 for the storm's. Scale 0.1 is 5,000 returning devices, with 7% more for each node than at full size.

With only the timer's lateness as its signal, the lane filled the processors, and the depot's worst window had an
excess p99 of 180 to 410 ms. Keeping half of the processors idle at high rates (2d5a3a4) made that 67 ms, and the
median catch-up 40 s instead of 12. The target allows 90 s, so the depot got the benefit.

### Each mechanism by itself
Commit 9508128, key scope, one run each, all through the checker:

```sh
SCALE=0.1 WORKLOAD_FILTER='.duration_s = 45 | .groups[1].offline[0].until_s.uniform = [10, 11] | .groups[1].preload_events = 110000' \
  scripts/bench-storm.sh short --gateway-disable-lane
```

| Variant | Depot's worst window: excess p99, ms | Catch-up p50, p99, s | Nodes' CPU s | Largest node, MiB |
|---|---|---|---|---|
| **Admission on** (two runs, the first on a noisy host) | 104, 75 | 34, 57 and 30, 52 | 230, 223 | 1,086, 992 |
| **Admission off** (all seven below) | 33,536 | 17, 48 | 368 | 1,344 |
| No lane (the generators were saturated too) | 13,760 | 10, 42 | 278 | 1,466 |
| Uploads outside the lane | 74 | 32, 54 | 229 | |
| No flush budget | 47 | 37, 59 | 228 | |
| No shedding | 58 | 31, 54 | 224 | |
| No window | 67 | 35, 53 | 227 | |
| No block cache | 47 | 42, 63 | 238 | 791 |
| No moves | 55 | 31, 52 | 225 | 1,143 |

The lane is the whole gain here, and the cache shortens the median catch-up by about a quarter. I had expected each of
the others to show, but their rows lie within the noise of the first. Each answers a limit that three equal nodes on
loopback do not have:

| Mechanism | Where it shows |
|---|---|
| Moves | Nodes of 1, 3 and 3 cores at scale 0.04: 99% caught up in 56 s instead of 79 |
| Window | Slow links, and the 500 readers above: live p99 23 to 31 ms instead of 45 to 60 |
| Flush budget, metered uploads | Costly socket writes: [separate machines](storm-on-separate-machines.md) |
| Shedding | No run shows a gain. It starts at 500 attempts per second and core, and 5,000 devices on 12 cores hardly reach that |

### The whole workload
`SCALE=0.1 scripts/bench-storm.sh storm` for its full 300 s at 2fa4399, the scopes alternating. All six runs passed the checker.

| | Key scope | Store scope |
|---|---|---|
| Catch-up p50, s | 41, 34, 38 | 35, 30, 31 |
| Catch-up p99, s | 69, 62, 66 | 65, 60, 61 |
| Depot p50, p99, ms | 68 to 70, 173 to 177 | 266 to 270, 1,224 to 1,384 |
| Depot's worst window, excess p99 in ms | 109, 76, 143 | 1,688, 1,608, 1,960 |
| Time that the vCPUs waited for their host, s | 23, 11, 270 | 113, 3, 4 |

In key scope, 178 of the 180 windows are within 100 ms. The other two lie at 70 to 80 s, when about half of the devices
have just caught up, and I did not find their cause. The depot without a storm has windows of up to 86 ms.

I suspected [the scrubber](fan-out.md#the-scrubber), wrongly. After its fix (7d27f0a), three runs of 115 s had worst windows of
173, 97 and 143 ms, each again at 70 to 80 s; the first also had 173 and 161 ms at the storm's start. The vCPUs waited 64, 7 and
65 s for their host, so its noise may add to it.

A seventh run, of 100 s, passed with 83 ms, and its metrics show what happens then. Equal shares end most catch-ups together,
about 200 a second. Envelopes rise from 85,000 to 190,000 a second, and the nodes from 6.0 to 8.2 of their 12 cores, while
the lane still serves 750 to 940 MB/s. It keeps half of the processors idle only above 64 MiB/s for each core, which is 805 MB/s
here. [Garbage collections in a storm](storm-garbage.md) has the cause and the fix.

### Late windows that were not the storm
Full-length runs had one or two bad windows near 220 s, long after the storm. The depot alone, with no storm, had them
too. Two of its LTE devices lose their link silently at 218.1 and 219.2 s, for under a second. They needed 4 to 6 s to
notice, and made up 1.66% of the samples meanwhile, which is enough for a p99.

| Option | Verdict |
|---|---|
| A second, standby connection | It doubles the connections, and is much code in two SDKs. Not built |
| A ping from the device | A new message, and a write for each device instead of one shared frame. Not built |
| A short timeout for a push's answer | It would fire on every election. Not built |
| **A heartbeat of 0.5 s in busy stores instead of 1 s, and a margin of 4 handshakes (at least 0.5 s) instead of 16 (at least 2 s)** | Chosen (c50c0e7). A busy store's frames already serve as heartbeats, so it costs nothing there |

| Key scope: the worst window's excess p99, ms | Before | After |
|---|---|---|
| The depot of `storm.json` alone, 300 s | 1,352 | 82, 86 |
| A depot whose leader is paused, with its devices on that node (alternating runs) | 7,328, 7,392, 8,512 | 2,512, 2,640, 2,416 |
| The storm at scale 0.1, cut to 130 s, which has no such outage (alternating runs) | 98, 69, 77 | 91, 81, 81 |
