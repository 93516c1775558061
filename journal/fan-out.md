# Fan-out

All figures are from one 32-vCPU AMD EPYC guest that ran other work at the same time (load average 20 to 60).
Equal runs differ by 30% in CPU and by a factor of 2 in p99. Trust the comparisons more than the values.

## Problem and roofline
A depot makes 600,000 deliveries a second. A socket write costs the same for 300 B and for 6 KB, about 17 µs
here, most of it the kernel's loopback path and waking the receiver. So fan-out costs
`connections × flushes per second × 17 µs`, whatever the event rate:

| Flush interval | Cores for 300 connections | Added delay, at most |
|---|---|---|
| Each event (0.5 ms) | 10.2 | 0 |
| 4 ms | 1.3 | 4 ms |
| 8 ms | 0.64 | 8 ms |
| 20 ms | 0.26 | 20 ms |

One flush of a node's 100 connections takes 1.7 ms or more, which the last connection also waits.
A record is 384 B, and zstd on sealed blocks brings it to 107 B.

## The write
CPU for one 3 KB write to each of 100 loopback sockets, every 8 ms, three alternating runs. The figures include
3.4 to 4.2 µs for the empty loop.

| Method | µs per write |
|---|---|
| A writer goroutine for each connection, with a deadline | 32.0 to 34.7 |
| A new goroutine for each write | 30.8 to 33.2 |
| Non-blocking `writev` from the flushing goroutine | 27.2 to 28.7 |
| `write` as a raw system call | 21.7 to 22.5 |
| **A raw `send` call** | 20.3 to 21.5 |

I expected the goroutines to be the cost. Telling the scheduler about each system call costs more: its monitor
thread wakes up and hands the processor to another thread in the middle of the fan-out. The socket is
non-blocking, so the raw call is safe. The gateway uses a raw `sendmsg`, which sends the shared frame and a
connection's own messages without a copy. What the kernel does not accept goes to a goroutine that exists only
until the queue is empty.

## Compression
30,000 depot events, in frames of 6 events (a LAN's flush) or 30. The stream restarts every 2,000 events, as if a
device joined each second; never restarting saves 2 B more.

| Method | B per event, 6 / 30 per frame | Encoding, µs per event, 6 / 30 |
|---|---|---|
| None | 384 | 0 |
| Each frame by itself | 180 / 141 | 5.2 / 3.8 |
| Stream, fastest level, 64 KiB window | 117 / 112 | 5.6 / 3.3 |
| **Stream, fastest level, 256 KiB** | 109 / 103 | 4.7 / 3.1 |
| Stream, fastest level, 1 MiB | 108 / 101 | 4.6 / 3.3 |
| Stream, default level, 256 KiB | 113 / 106 | 13.6 / 5.0 |
| Stream, better level, 256 KiB | 106 / 101 | 19.5 / 16.7 |

I started with the default level, because one encoding serves 100 connections. It was both slower and larger.
On real sockets, `lan.json` takes 114 B per delivery with streams and 167 B with `--gateway-disable-streams`;
`depot.json` takes 108 to 111 B. A stream costs memory on both sides, so only a feed that sends more than
256 KiB/s gets one. Compressing single events for one or two receivers was 8.5% of a node's CPU on
`small_stores.json`, so those frames are now plain.

## When to flush
A fixed interval is wrong for either a crew or a depot. The interval is 3 to 24 times the measured duration of a
flush, at most 20 ms, and within that range a quarter of the devices' round trip. A crew's flush takes
microseconds, so it is sent at once. On an overloaded node flushes take longer, so they become rarer.

`lan.json`, nodes on four cores. The machine was too busy for a clean sweep; these are the runs in which the
generator's p99 lag stayed under 25 ms, and they do not separate the adaptive policy from a fixed 4 or 15 ms.

| Interval | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Adaptive | 2.98, 3.21, 2.54 | 9.8, 13.6, 19.1 | 62, 33, 86 |
| None (a flush starts when the last one ends) | 2.55 | 23.1 | 157 |
| 4 ms | 2.78 | 15.1 | 46 |
| 15 ms | 2.63 | 17.9 | 55 |

The target (10 ms on 2.4 cores) is missed. With two disk syncs in parallel (1 to 4 ms) and a 1.7 ms fan-out, it leaves about
4 ms for coalescing, which costs 1.3 cores in writes alone. Splitting a flush over several goroutines is untried.
The highest rates of one store and of small stores have no valid figure: every attempt ran at a load average of about 100. Those runs passed the checker and
drained at 20,000 events/s in one store with 60 devices, and at 40,000 events/s in `small_stores.json`, seconds late.

## Commits cost more than the fan-out
The first profile of `depot.json` had the flush at 21% of the nodes' CPU. Most of the rest was one Raft round, with
three disk syncs, for nearly every push. The leader now proposes a busy store's commits at most once in a quarter
of its writers' round trip, up to a cap. Key scope, nodes on three cores, office and LTE links, two runs each:

| Cap | Pushes held at the gateway | Cores | Excess p50, ms | Excess p99, ms |
|---|---|---|---|---|
| None | no | 2.38, 2.33 | 23.1, 19.1 | 62, 56 |
| **6 ms** | no | 1.99, 2.21 | 35.2, 22.6 | 217 (generator stalled), 54 |
| 12 ms | no | 2.00, 2.05 | 28.1, 26.1 | 93, 61 |
| 6 ms | 4 ms | 2.12, 2.03 | 23.9, 26.4 | 59, 90 |
| 12 ms | 4 ms | 1.96 (one run) | 29.1 | 77 |
| None | 8 ms | 2.35 (one run) | 21.4 | 70 |

I expected pacing to halve the CPU. It saves 6 to 15%, for about 3 ms at the median. Holding pushes at the gateway,
to wake the node's loop less often, gained nothing that the noise did not hide, and is not in the code.

## The first profile of the depot in key scope
`perf` on `depot.json`, 2.3 cores in all: the flush is 17% (the sends 12%), reading and validating pushes 11%, the
node loop 14%, Go's scheduler 19% and its monitor thread 12%. Across these, context switches are 19% and wake-up
interrupts 9%. Each of the 2,000 pushes a second woke a sleeping thread three or four times, at a virtual machine's prices.

The sections from here to "Idle connections" used exclusive cores, but a disk and a host that others used too. Unless
they say otherwise, a figure is one run of 10 to 25 s, so differences under 0.1 core or 3 ms mean little.

## What the links allow
I suspected that the link model alone exceeds the target of 30 ms. A throw-away program ran the depot's events through
`link.Queue` in virtual time, with an ideal server that collects events for a tick and then takes a fixed time.
It has no conflicts and no reconnects.

| Tick, fixed time in ms | Excess p50 | p99 | Samples over 30 ms |
|---|---|---|---|
| 0, 0 | 0.7 | 5.0 | 0.22% |
| 4, 4 | 7.0 | 11.8 | 0.33% |
| 8, 4 | 9.3 | 14.3 | 0.36% |
| 12, 4 | 11.6 | 18.6 | 0.44% |
| 20, 4 | 16.1 | 26.9 | 0.70% |
| 20, 8 | 20.1 | 30.9 | 2.86% |

So the links leave room, but an event waited twice: up to 6 ms for its proposal and up to 20 ms for its flush.

## One cadence
The gateways now send their flush interval with each push, and the leader spaces the store's commits by it. A gateway
flushes a commit when it arrives, from 3/4 of the interval on. Other input waits for 5/4 of it, so that a conflict's offer
does not shift the phase. Data in memory, so without the disk's noise:

| `depot.json` | Excess p50, ms | p99 | Cores |
|---|---|---|---|
| Commits every 6 ms, flushes every 18 | 18.4 | 38.2 | 1.55 |
| Commits every 12 ms | 15.6 | 38.2 | 1.47 |
| The flush interval capped at 12 ms too | 12.8 | 25.1 | 1.24 |

I first assumed that the flush interval was about 12 ms. A trace with a timestamp at each stage showed events waiting
3 ms at the median and 11 at p99 for their flush: a quarter of the measured round trip was 17 ms. The last row also has a
cheaper generator, whose sockets cost the servers fewer wake-ups.

On `lan.json` the same rule replaces about 1,500 Raft rounds a second with 250.

## Wake-ups
Measured in the running nodes, from `schedstat` and `perf`: a socket write of 3 KB costs 16 µs, and one sleep and wake-up
of a thread 23 µs. A node switched threads 7,400 to 10,100 times a second. The runtime's monitor thread made 40% of these switches and took
0.27 of 1.68 cores: every ordinary system call wakes it, and it then polls every 20 µs until the process is idle again.

| Change, each against the run beside it | Cores | Kept |
|---|---|---|
| The goroutine with the input runs the loop's turn, and the turn writes to the peers | 1.24 → 1.17 | Yes |
| Socket reads as raw system calls | The monitor: 0.20 → 0.13 | Yes |
| Both, with the disk | 1.30 → 1.06 | |
| `GOMAXPROCS=1`, as a bound for removing all hand-offs | 1.68 → 1.47, p99 50 → 61 ms | No |
| Timer slack of 2 ms for the monitor thread | 1.68 → 1.38 | No: it needs `CAP_SYS_NICE` |
| Timer slack of 0.5 ms for all threads | 1.64 → 1.51, p99 39 → 49 ms | No |
| The same with 0.2 ms, after the raw reads | The monitor: 0.13 → 0.09 | No |
| Gateways hold pushes until 1.5 ms before the leader's tick | 1.64 → 1.53, p99 39 → 54 ms | No: a late batch waits a whole tick |

A turn on a connection's goroutine would grow that stack for good, so the loop is an `iter.Pull` coroutine, which
switches without the scheduler. Above 40% load, turns stay on the loop's own goroutine, where batches grow.

## The length of the cadence
A machine that ran nothing else, two clusters side by side, 60 s with 300,000 preloaded events, three alternating runs.
All used the same generator and passed the checker. The first row is commit `e10f3b3`.

| `depot.json`, key scope | Excess p50, ms | p99 | p99, office to office | Cores | B per delivery |
|---|---|---|---|---|---|
| Before | 16.9 to 17.4 | 36.2, 40.8, 37.2 | 27.9 to 28.6 | 1.41, 1.37, 1.34 | 112 to 113 |
| 12 ms | 13.2 to 13.3 | 29.4, 30.9, 29.9 | 20.6 to 21.4 | 0.98, 0.96, 0.95 | 113 |
| **10 ms** | 11.9 to 12.2 | 28.4, 27.1, 29.1 | 18.9 to 19.6 | 1.09, 1.07, 1.02 | 114 |
| 8 ms | 10.7 to 10.9 | 26.4, 28.4, 27.6 | 17.4 to 17.9 | 1.16, 1.16, 1.12 | 115 |

In the same runs `lan.json` went from 3.11 to 3.19 cores to 1.85 to 1.91, and its p99 rose from 8.1 to 8.4 ms to 8.6 to 9.4.
A least interval of 2.5 instead of 3 times a flush's duration gave 8.8 ms on 2.42 cores against 8.9 ms on 2.20, one run each on
the busy host, so it stays 3. While the host was saturated, the same load had a p99 of 23 ms on 2.7 cores.

The old commit had measured 50 ms on 1.9 cores, and `1a4ff66` 42 ms on 1.23. Most of that difference was the machine: the
old commit took 1.34 to 1.82 cores on this day, with no relation to the size of the log. Alternating on a busy host,
`1a4ff66` took 1.61 and 1.63 cores against 1.82 and 1.78, for a median that was 3 to 4 ms higher. I did not look for that change.

A trace of 400,000 deliveries at 12 ms, with a disk that others used, divides the excess like this:

| Stage | p50, ms | p99 | Samples over 30 ms that it explains |
|---|---|---|---|
| The device's commit, the uplink's serialization and order, the emulator's 1 ms tick | 2.0 | 4.9 | 0.25% |
| Gateway to leader | 0.1 | 2.0 | 0 |
| Waiting for the proposal, or for a conflict's second round trip | 6.2 | 12.3 | 0.23% |
| Raft and the disk | 1.7 | 5.8 | 0.28% |
| Leader to gateway | 0.2 | 1.5 | 0 |
| Waiting for the flush | 0.1 | 4.1 | 0.01% |
| Position in the flush (1.5 ms in all), downlink, reconnects, the device's apply | 2.6 | 11.6 | 0.67% |

Links and conflicts put about 1% of the samples near or above 30 ms whatever the server does, so p99 falls only
as fast as the median. That run's p99 was 37 ms: a disk that stalls for 0.3% of the time is enough to miss the target.

The roofline at 10 ms is 30,000 writes a second at 16 µs, or 0.48 cores, plus 2,000 wake-ups and reads at about 35 µs, or 0.07,
plus 300 syncs at about 0.35 ms of processor time, or 0.1. That is 0.65 cores at the busy host's prices.

## The scrubber
The table above used a short log, and I had blamed the machine for the 1.9 cores of the whole workload. That was wrong.
With all 5 million events, the load again took 1.9 to 2.2 cores, and its windows got worse after 30 s. A profile had 59% of the
samples in the scrubber, which starts a minute after a node does, so only a long preload reached it. It paused between
partitions, and a depot is one partition. It now pauses after each block.

That held its snapshot 50 times as long, which I had noticed and underrated: a snapshot keeps the deleted data of the whole node,
and an audit saw 567 MiB stay for over 13 minutes. The scrubber now takes a new snapshot every 5 s and resumes at its cursor. It
stops at the head that it first read, or a busy store would outgrow it. A store may be deleted or replaced between two snapshots, so
a mismatch counts as damage only if a second pass in one snapshot repeats it.

| `depot.json`, key scope, a shared machine, not alternating | Excess p99, ms | Cores |
|---|---|---|
| Pauses between partitions | 57, 47, 45, 48 | 2.17, 2.03, 2.03, 1.88 |
| The same with 300,000 preloaded events | 30 | 1.41 |
| **Pauses between blocks** | 38, 35, 32 | 1.46, 1.55, 1.52 |

Alternating on a machine that ran nothing else, the excess p99 fell from 38, 49 and 37 ms to 29, 27 and 27, and the cores from
1.51, 1.72 and 1.50 to 1.04, 1.07 and 1.07.

## TLS
A `tls.Conn` cannot write a part of a record, so each frame used a goroutine for each connection. Worse, the flush then
seemed free to the policy and the budget, which measure its duration. Now the flush encrypts into a buffer below the TLS
layer and sends that like a plain frame. `--secure`, nodes on four cores:

| | Goroutines | Direct |
|---|---|---|
| `lan.json`, cores | 3.52, 3.49, 2.00 | 2.03, 2.03, 1.54 |
| p99, ms | 15.6, 16.6, 79 | 16.6, 17.4, 251 |
| `depot.json`, cores | 1.28 | 1.25 |

The host was taking the processors away in the third pair. Most of the gain is that the policy sees the cost: the depot's
interval follows from its round trip, and gains almost nothing.

## Higher rates and larger stores
`lan.json` with nodes on six cores, 10 s each, with that factor at 2.5:

| Events/s | p50, ms | p99, ms | Cores |
|---|---|---|---|
| 30,000 | 11.3 | 34 | 4.4 |
| 45,000 | 15.1 | 40 | 4.8 |
| 60,000, while profiled | 35 | 133 | 5.3 |
| 80,000 | 2,320 | 4,080 | 5.7 |

At 60,000, reading and validating pushes is 20% of the CPU, the loop 19%, socket writes to devices 12%, compressing frames 9%,
sealing blocks 10% and the disk lanes 10%.

With ten times the devices (3,000, at 500 events/s), a flush takes 11 ms and p99 is 37 ms, on 2.1 cores. Splitting a flush
over goroutines could save a part of those 11 ms. It is not built: the budget gives flushes more than one core only from six cores on.

## Small stores
At 8,000 events/s, `small_stores.json` cost 470 µs for each event, of which the five socket writes were 88. The target of 40,000 events/s on six cores allows 150.
Nothing is shared while each event is its own entry and its own flush.

- **Congestion.** The leader measures by how much its entries take longer than the fastest. While that exceeds 2 ms, a store
  that is likely to get another push holds its commit, for up to 40 ms. At 20,000 events/s on six cores, entries fell from
  18,700 to 9,800 a second, socket writes from 92,000 to 67,000, and p99 from 133 to 82 ms, while p50 rose from 24 to 38 ms.
  That run used 5 times the whole delay. The 2 ms were added so that jitter alone holds nothing. The flush budget was no use
  as the signal, because it reacts only once the processors are saturated.
- **Shared proposal times.** A fleet's crews are too quiet for that, but their devices are distant. On a busy node they now
  propose on a grid of the cadence (then 12 ms), or of a half or a quarter of it. With 2,500 crews of `fleet.json` on three nodes, the servers went from 1.93 to 1.33 cores,
  syncs from 2,620 to 1,530 a second and peer writes from 6,400 to 3,800. Excess p50 rose from 5.2 to 9.9 ms, and p99 from 22.6 to 24.1.

At 28,000 events/s the profile is flat: socket writes 17%, the rest of the flush 10%, reading pushes 12%, the loop 28%,
the disk lanes 14%. Stack growth of the flush's new goroutine is 2%, which did not justify a pool of workers.

## Lagging devices
In a fleet run at 1/8 scale, 10% of a node's CPU compressed a depot's unsealed events once for each lagging device. They now share
those blocks. The gain was not measured by itself. A cache of the queue's snapshot was not built: a store's devices
resume about once a second, and the snapshot changes with every flush.

## Idle connections
15,000 connections, each to its own store, on one node. A connection is one goroutine with a 4 KiB stack, because
the HTTP handler returns and the handshake runs on a goroutine of its own.

| | RSS per connection | CPU |
|---|---|---|
| A timer and a ping for each feed, every 20 s | 13.2 KiB | 28% of a core (5% without connections) |
| Deadlines on a 100 ms grid, a ping in every third heartbeat, no TCP keep-alive | 13.0 KiB | 6% (1%) |

The three changes were measured together. RSS was read about a minute after connecting. The live data is 9.4 KiB
(5.3 heap, 4.1 stack), so just before a collection the process can hold up to about 18 KiB for each.

The price of a 20 s heartbeat is that a device on a quiet store notices a silent outage late: in `storm.json`, a
few crew events arrive 14 s late. A busy store announces a 1 s interval, which rides on its frames for free.

Heartbeats that share no frame are about a fifth of a crew's writes (1,700 of 8,700 a second for 17,500 devices). A node
whose flushes exceed their budget therefore announces 15 s instead of 5, and its devices notice a silent outage after up
to 36 s instead of 16. Pings in quiet stores went from every 20 s to every 40. Neither change was measured by itself.
The longer interval now also needs 2,000 connections for each core, since it [cost much and saved nothing](storm-garbage.md#the-crews-late-window) with fewer.

With 14,700 connections to 2,100 stores that had no events yet, in the first minute, a node took 0.087 cores against 0.020 when empty,
and 14.6 KiB for each connection. `e10f3b3`, beside it, took 0.095 cores and 13.1 KiB. I did not find which change added the 1.5 KiB.

`scripts/bench-footprint.sh idle` repeats that measurement for five minutes, which showed that the first minute is too early.
KiB for each connection after one and five minutes, on a saturated machine unless stated, one pair for each run:

| Build | Resident memory |
|---|---|
| `4a471a4` | 15.0, 16.2 |
| Before the second release; the live heap has 0.4 KiB more | 15.9, 17.6 |
| A quiet node collects at 50% instead of 100%; huge pages arrived at the same time | 15.0, 21.3; 15.5, 24.5; 16.5, 23.5; 18.0, 23.0 |
| No huge pages while the node is quiet; a larger allowance of garbage for busy nodes arrived at the same time | 18.8, 18.8; 16.1, 16.9; 17.1, 18.3 |
| The same on a machine of its own | 15.5, 16.0; 15.6, 14.4 |

I took the growth in the third row for larger stacks. The runtime's own total was constant, though: the kernel collapsed the ranges
that the runtime had partly returned into huge pages again. The lower percentage was not measured by itself; it takes the heap's goal
from 161 MB to about 125. What remains is fragmentation. With fewer collections during the handshakes, 66 MB of live objects occupy
150 MB of spans instead of about 110. A read buffer of 512 B would save about 1 KiB, at a second system call for most pushes, and was not tried.
