# The load generator

Figures are from a shared 32-vCPU AMD EPYC virtual machine with other work running (load average 20 to 50), and from single runs unless stated. They rank the options; they are not benchmarks.

## The problem

A depot is 600,000 deliveries a second to 300 copies of the real SDK. In store scope each device also replays the rebase queue. If the generator is short of CPU it answers offers late, the server evicts its devices, the evictions cause more replays, and the run measures the generator.

## A process owns whole stores

| Option | Verdict |
|---|---|
| Split a store's devices over processes and compare wall clocks | Rejected. An excess of 30 ms cannot be measured across unsynchronised clocks, and estimating offsets would add an error and a protocol. |
| Keep each store in one process (chosen) | Every latency is a difference on one monotonic clock, and each process can check its own stores. The cost: one store cannot use more than one machine's cores. |

Every process computes the same greedy assignment, by estimated CPU time, with a cap on devices. Without the cap, the processes that have no depot would get the crews of those that have one, and exceed their descriptor limit.

Each process checks its own stores, so only reports need to be collected. A fleet's histories would be gigabytes; a report is about 4 KB for each window of each group.

## Statistics

- Only the first device that receives an event identifies it, by the `id` in its payload. The others index a slice by sequence number. `time_ms` in the payload would have needed no table, but it is rounded down to 1 ms, and the LAN target is 10 ms.
- The writer's half of the network floor is computed once per event. The receiver's half is one addition, from a cache of four seconds of its link.
- Histograms are sharded and locked once per batch. Recording a delivery, with the history's digest, takes about 0.4 µs of the 7 µs that a delivery costs in key scope. Most of the rest is the SDK; its zstd stream alone is a quarter, because 300 windows of 1 MiB do not fit into the cache.
- The acknowledgement gap is taken from the first device that sees each event. Gaps between the writers' own outcomes would be too short, because slow links keep delivering old acknowledgements for a second after the leader has died. A first version also counted the drain, where only poor links have events left, and reported their round trips (3.9 s) as a gap of the cluster.

## The app's view

A device does not copy the jobs' revisions at its start. The store has one index of the preloaded conditional events (4 bytes each), and a revision is regenerated from its event's random stream.

That was not enough. In the first depot run (key scope, 60 s) the generator used 5.7 cores with a p99 lag of 354 ms. The profile showed 17% in the collector's mark phase and about as much in map access: during the run each device's view grew by two keys per job. Now the devices of a store share one multi-version copy of the confirmed view, and their own views hold only unconfirmed effects. The checker still compares each device's deliveries with the log, and the reducer refuses an event out of sequence. The simulator keeps the plain form, so the SDK's own confirmed view stays under test there.

| Change (key scope, 10 cores shared with the nodes) | Generator cores | p99 lag |
|---|---|---|
| First version, 60 s | 5.7 | 354 ms |
| Shared view, xxh3, GOGC=300; 20 s | 4.4 | 5.2 ms |
| The same with huge pages, in the same minute | 4.1 | 3.9 ms |

The first row is a longer run, so it overstates the gain. xxh3 in place of xxhash made no difference that could be told from the noise.

## A wrong guess: more heap

GOGC=300 made collections rare, but store scope still collapsed: p50 was 15 to 17 s in 20 s runs that used only 5 of 10 cores. `growslice` of small slices had 20% of the profile. The cause was the first access to new pages: `MADV_POPULATE_WRITE` of 1 GiB took 2.6 s on this machine. A heap that grows during the run stalls every device at once. The generator now touches a heap in proportion to its delivery rate before time 0, and keeps half that size as ballast instead of raising GOGC. The next run had a p50 of 0.96 s and a p99 of 2.2 s, and `growslice` fell from 30 to 7 CPU seconds. The sequencer's overload rules changed between the two runs, so the latency gain is not this change's alone.

A generator can be the bottleneck far below its core count, because all devices of a store get the same frame at the same moment. So the report judges by scheduling lag as well as by CPU.

## Links

The model is pure and draws each link's timeline in advance, so the floor, the simulator and the sockets share one definition. The socket wrapper runs inside the generator: a proxy process would double the system calls and the descriptors. The socket is read eagerly and the bytes are stamped with their arrival time. Stamping them when the SDK reads would add the SDK's processing time to the link's delay. Links without delay skip all this.

The first version had a goroutine and two runtime timers for each connection. A frame cost two reads (one that found nothing), two goroutine wake-ups and often a thread wake-up; the runtime's timer heap alone was 7% of the profile. Bulk data arrived in segments of 2 ms, each with a wake-up. Now one poller for three cores serves all sockets and a timing wheel once per millisecond, segments take up to 20 ms, and buffers are pooled. The kernel's receive timestamp starts a segment's delay, so the poller's own lateness does not add to it. The socket is a duplicate that the runtime does not poll, or every packet would still wake a thread.

The floor is that of an empty message on an idle link. It leaves out reconnecting, and the wait behind earlier bytes when the round trip falls, so the excess errs on the high side.

## Preload

Payloads are a pure function of the event's index, so chunks are formatted in parallel. Two passes are sequential: indexing revisions and numbering each writer's events. A binary search in the weighted choices was 43% of the payload benchmark's profile, most of it in those passes; a table of start indexes replaced it.

Five million events still took 31 to 48 s here. No stage dominates. For two million events, the generator used 20 CPU seconds (half for compression) and the three nodes 63: one validates every payload, the leader decompresses each block on its node loop to look up duplicates, and every replica decompresses it again for its index.

## Sharing decoded messages

On `lan.json` a delivery cost about 2 µs, so 30,000 events/s to 300 devices needed about 20 cores. In the storm, the generator saturated and its lag was 60 ms to 1.5 s. The profile of a storm run had 32% in zstd, 10% in allocation and 3% in the prefix hash, all on bytes that hundreds of devices receive alike.

| Option | Verdict |
|---|---|
| Lighter devices that only count bytes | Rejected: nothing would be checked. |
| Split a store over machines | Rejected, as above. |
| Memoize decoding by the received bytes (chosen) | Every device still runs the SDK on its own connection. Decoding is a pure function, so a device that receives other bytes gets its own result, and its own error. |

Package `decoding` keys an envelope or a block by a 128-bit hash of its bytes, and a frame of a zstd stream by that hash chained over the stream. Two nodes' streams often begin with the same frames and then differ; the second device to continue from one position decodes the stream again from its start. A first design with child pointers would have kept every stream's decoded frames alive from its first frame. The effect of an update on the rebase queue is shared only if the device's queue equals the first device's. A property test compares shared and private decoding under forks, evictions and lost frames. The history hashes a shared batch once, by its address.

The runs below use `storm.json --scale 0.005` (one depot, one regional store and 25 crews in one process), cut to 25 s with the return at 5 s and preloads of 50,000 and 100,000 events, on 3 server cores and 5 generator cores. They are single runs with the same server binary.

| Change | Generator cores | Lag p99 | Depot excess p99 |
|---|---|---|---|
| Before | 4.6 (saturated) | 104 ms | 430 ms |
| Shared blocks and frames, statistics sharded by core | 3.4 | 14 ms | 74 ms |
| Pollers (see Links), shared envelopes and digests, interned client IDs | 2.3 | 1.5 ms | 62 ms |

I expected the first step to give most of the gain. It left a profile of cache misses: comparing a record's client ID with the device's own cost 138 ns per event, because it was the first access to the record's bytes. What remains is flat: system calls 17%, the scheduler 10%, the stream readers 7%, and the first access to each device's structures after a frame.

Old against new on an idle 32-vCPU machine, alternately, three runs each, with one server binary on 6 cores. All runs passed.

| Load | Generator cores, old | New | p99 excess of the depot in ms, old | New |
|---|---|---|---|---|
| The storm above for 20 s, 8 cores; worst window | 4.9, 4.9, 5.1 | 1.7, 1.7, 2.0 | 540, 119, 205 | 38, 36, 38 |
| `lan.json` at 30,000 events/s, 18 cores | 15.3, 15.5, 15.8 | 4.5, 4.7, 4.7 | 71, 98, 106 | 27, 26, 25 |
| `catch_up.json` for 10 s, 18 cores | 8.6, 8.6, 8.6 | 3.4, 3.5, 3.5 | 94, 61, 57 | 45, 47, 58 |

A first comparison of the storm showed the old generator with a p99 of 3 to 5 s. It was invalid: the server had gained a kind of queue change that the old client did not know.

Crews share nothing, so they show the pollers alone: 17,500 devices took 0.69 cores instead of 1.41, and the highest lag fell from 327 to 21 ms (single runs).

An idle device holds about 30 KiB: a stack of 8, the WebSocket library's two buffers of 4 each, and the SDK's state. That was not worth reducing at 4 GiB per core. The history holds about 0.5 KB for each live event, after a fix for replays that kept their payloads alive. Reading three replicas and checking 600,000 events took 8 s.

The runtime's timers are up to 1 ms late when the process is idle. I tried waiting for arrivals on a timerfd. On `lan.json` the lag's p99 fell from 1.2 ms to 0.6 to 0.8 ms in three runs each, but its median was 0.1 ms either way and the latency's median (5.9 to 6.4 ms against 5.7 to 6.5) did not change, so I removed it.

One overload feeds itself. With the depot's conflicts at 16,000 events/s on 60 devices, and 4 generator cores, devices gathered tens of thousands of pending events and the run did not drain. After each frame, a conditional commit and each reader of pending events replay all pending events of their device. With ten times the jobs and no readers, 10,000 events/s on 100 devices took 1.8 cores.

## Many stores

`small_stores.json --scale 200 --preload-events 20 --preload-only` created and wrote 200,000 stores on three nodes in 324 s, on cores that were shared with other work. Each node then had 213 MiB resident (44 MiB when empty), and all three were ready 4.0 s after SIGKILL. They used 190 to 240 B of disk per event and replica, which includes 71 MiB per node that an empty cluster has. Twenty events are too few to compress well.

The node's profile showed every read of a store's head loading its index and filter blocks from the file. Pebble deducts memtables from the block cache, and two memtables of 32 MiB left nothing of 64 MiB. With the cache enlarged by two memtables, 40,000 stores took 64 instead of 75 CPU seconds per node, in two runs side by side, for 67 MiB more resident memory.

## Key scope with a saturated generator

With the first generator, `storm.json --scale 0.01` in key scope passed the checker twice, but it saturated the generator (p99 lag 0.5 s) from the start of the storm. The depot's throughput then fell from 2,000 to between 350 and 1,000 events/s until the load ended, and its p99 reached 46 to 64 s. Devices that answer offers seconds late would explain that. At half that scale, with a generator that keeps up and the same server, the depot's worst window has an excess p99 of 38 ms.

## Running out of memory

`small_stores.json --rate 8000` is 8 million events/s. The generator grew to 118 GiB and never ended. Two generators of the fleet run died without a report after their devices had stopped.

Refusing a run in advance would need the cluster's capacity, since the memory goes to the events that it has not confirmed. So a guard polls the machine's and the cgroups' free memory, sets the collector's soft limit from it, and ends the run at a reserve. The nodes have no such code to share: they know only `--memory-budget`.

| Version, with `--max-memory-mib 6000`; the guard fires at 5,812 | Peak in MiB |
|---|---|
| Cancel the run and return without waiting for the devices | 8,099 (one run) |
| The devices also stop committing their due events | 5,872 and 5,914, ended 2 s later |

The final read was the peak of a long run. Each replica's log had its own list of entries until it was finished, the stopped devices and their decode cache stayed reachable, and the read's garbage then doubled that heap. Now the replicas share the entries on which they agree, and the devices are released first. The two were not measured apart. One store with 5 million preloaded and 1.2 million live events, 20 devices, one run each:

| | Resident when the devices stop | Peak | Final read and check |
|---|---|---|---|
| Before | 3,026 MiB | 5,655 MiB | 22 s |
| After | 2,935 MiB | 3,918 MiB | 20 s |

That run drained. The fleet's two did not, so their devices held more, and I have not reproduced their deaths.

## Degraded nodes, the links' limit and stages

The gap in acknowledgements said 0.1 to 1.1 s for faults in which devices waited for seconds, and nothing said why the slowest 1% were slow.

**A slow disk without privileges.** The options were a delay hook in the server, FUSE, a cgroup's I/O limit and a seccomp listener. A hook ships test code and cannot slow a released binary for comparison; FUSE and cgroups need rights that CI may lack. Only the listener was built. It sees `pread64`, `fsync` and `fdatasync`, but not `read`, which sockets share.

Commit 4a471a4 under each new fault on the leader (a depot in key scope, fast links, 10 s each, one run on a busy machine):

| Fault | Acknowledgement gap, ms | Excess p99 of the worst window, ms |
|---|---|---|
| `isolate` | 1,074 | 2,800 |
| `delay` of 150 ms | 308 | 572 |
| `limit_bandwidth` to 100 Mbit/s | 466 | 9,792 |
| `limit_cpu` to 0.1 | 111 | 1,020 |
| `slow_disk` by 100 ms | 120 | 398 |

**Stages.** Timestamps in the protocol would be exact, but would cost bytes on every delivery and need synchronized clocks. The link emulation already knows when a device dials and when each byte enters and leaves, so the stages come from there and hold for any client. The price is that queue, replication and flush are estimates. The first result, for a depot in key scope (90 s, one run): the slowest 1% took 8.5 s on average, of which the writer spent 5.4 s downloading its backlog and the receiver 1.3 s. Detection and connecting together were 0.4 s.
