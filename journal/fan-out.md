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
until the queue is empty. TLS always takes that path.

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

`lan.json` (T3), nodes on four cores. The machine was too busy for a clean sweep; these are the runs in which the
generator's p99 lag stayed under 25 ms, and they do not separate the adaptive policy from a fixed 4 or 15 ms.

| Interval | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Adaptive | 2.98, 3.21, 2.54 | 9.8, 13.6, 19.1 | 62, 33, 86 |
| None (a flush starts when the last one ends) | 2.55 | 23.1 | 157 |
| 4 ms | 2.78 | 15.1 | 46 |
| 15 ms | 2.63 | 17.9 | 55 |

T3 (10 ms on 2.4 cores) is missed. With two disk syncs in parallel (1 to 4 ms) and a 1.7 ms fan-out, it leaves about
4 ms for coalescing, which costs 1.3 cores in writes alone. Splitting a flush over several goroutines is untried.
T4 and T5 have no valid figure: every attempt ran at a load average of about 100. Those runs passed the checker and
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

## Where T2 stands
`perf` on `depot.json`, 2.3 cores in all: the flush is 17% (the sends 12%), reading and validating pushes 11%, the
node loop 14%, Go's scheduler 19% and its monitor thread 12%. Across these, context switches are 19% and wake-up
interrupts 9%. So the fan-out is at its roofline (0.4 core), and the miss is the 2,000 pushes a second, each of which
wakes a sleeping thread three or four times, at a virtual machine's prices. The next step would be to take the
sockets of a busy store out of Go's poller and read them in one batch on each tick. That is not built.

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
