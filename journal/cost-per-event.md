# The cost of an event

## Problem
The fleet fits 192 cores only if a node's own work for each event halves, and `small_stores.json` had no slack at 40,000 events/s. [The scheduler](scheduler.md) reduces the number of packets, syncs and wake-ups. This entry is about what each event, store and connection costs besides.

One node's profile at bd5892c, in percent, with the fleet at scale 0.02 before its storm:

| Part | Fleet, 0.78 cores | Small stores, 1.73 cores |
|---|---|---|
| Flushes; of that, socket writes | 28; 19 | 24; 17 |
| The loop; of that, Raft's timers | 26; 3.5 | 26; under 1 |
| Raft log and applying | 11 | 14 |
| Maintenance, Pebble's flushes and compactions | 6 | 15 |
| Readers of devices and peers | 8 | 12 |
| Go's scheduler; marking | 10; 4 | 5; 1 |

Below that, no function of ours has 2%, and most samples are cache misses on a store's or a group's state. The structured encoding, which I suspected, costs crews nothing: only busy feeds use it.

## Method
Batching adapts to the load, so a saving becomes smaller batches and hardly shows in a run's CPU time. The machine was also shared. So most comparisons ran **one build on each node of the same cluster**, where all three get the same traffic and the same noise. Those are single runs, and equal builds differed by up to 5%. Latencies are from a 32-core machine that ran nothing else.

## Changes
| Change | Its gain by itself |
|---|---|
| Huge pages for the heap | Side by side, 1.64 against 1.84 cores; 1 to 3% on a saturated virtual machine. At a fixed interval of 30 ms, 5.27 against 5.51 cores and a p99 of 123 against 197 ms. [An earlier trial](small-stores.md#tried-and-not-kept) missed this, because batching absorbed it. |
| Heartbeat timers in slots, instead of a scan of all replicas every 10 ms | The scan was 3.5% of the fleet's profile and 11.5% with crews alone. Its comment claimed 10 ns for a replica; a cold one took 1 µs. |
| Checkpoints every 8 s, which seal and compress from memory | Storage alone, 4,000 crews in 20 groups for 800 simulated seconds: 36 to 23 µs for an event on a replica. |
| Conflict searches share their blocks | They were 3% of the storm's 80 s, or 6 ms for each returning device, all on the leader. |
| Rare and early collections | With 9,500 connections on a node, one in 18 s instead of 6, and under 5 ms of assists instead of 9 to 63. 0.60 against 0.64 cores, for 1,275 against 755 MiB. |
| One flush of an uncontended sequencer for each proposal | A prototype that held the pushes: 5.05 against 5.27 cores at 30 ms. |
| The loop's delay raises the interval | Small stores: the interval rose from 5 to 24 ms, and the p99 fell from 334 and 422 ms to 149. |
| A store with a compressed tail seals at its own point of the next block | Small stores filled their blocks together, and sealing took up to 2.8 cores for 3 s although it drew on the budget. In the same seconds it now takes under 0.8. |
| Connections share their read buffers | An idle one takes 13.5 to 14.2 KB instead of 15.7 to 16.8, together with the sweep in the next row. |
| Two timers for a feed, a sweep instead of read deadlines, a cached descriptor, aligned commit heartbeats, fewer allocations for each Raft entry | Each concerns at most 4% of a profile. Not measured by themselves. |

### Checkpoints
An event's plain form went through the log twice, the memtable, a flush and compactions, and was then read again and deleted. A crew's event was also a segment and a head of its own, and all crews were compacted together every two minutes. Now maintenance compresses before it takes a checkpoint, without a lock, and discards the result if another checkpoint came first. A store in constant use is compacted by size. That leaves up to 64 KiB of its tail uncompressed: in the benchmark above, the segments of stores with 320 events had 211 B for each before Pebble's own compression, against 124, while the directory had 287 against 327. An idle store is compacted as before.

Two mistakes:
- At the buffer's limit, `Apply` wrote every group of its batch. A saturated node wrote 64 MiB at once and stalled. It now writes only the excess.
- Stores stay in memory for longer, so the index entries of their imported events did too: 42 MB of a live heap of 390.

A store of 40 events/s does not fill a block before the buffer is full, so its events are compressed twice: in parts, and as a block. That is about as costly as the plain tail was, with fewer bytes on disk. Keeping the parts as blocks would save an estimated 10% there, but replicas would no longer have the same blocks, which caches and HTTP responses rely on. Splicing their zstd blocks into one frame would save 4%, for 5% more disk. I built neither.

### Garbage collection
At the fleet's density a cycle marked for 500 to 700 ms in every 7 s, and set the p99. Garbage may now grow for 200 times the cost of a cycle, up to half of the budget. The node starts the cycle itself at three quarters of the runtime's goal, because the runtime starts so late that allocating goroutines must assist.

On one virtual machine, the first touch of a huge page took 8.3 ms, which is 4 s for a GiB. So the pacer touches pages ahead of the heap. A burst of 5 s then spent a quarter of its CPU time on new pages, so the room for garbage grows over a minute.

## Result
Both targets are missed. Three seeds, commit e1c436c against the first release, on a machine that ran nothing else; its host was busy in the first round.

| | First release | e1c436c |
|---|---|---|
| Fleet at scale 0.02 for 330 s, cores | 3.25, 3.07, 3.17 | 2.56, 2.42, 2.47 |
| Small stores for 20 s, p99 in ms | 310, 101, 96 | 129, 101, 97 |
| For 60 s | 183, 99, 97 | 139, 157, 101 |
| Their cores for 60 s | 5.63, 5.48, 5.48 | 5.41, 5.44, 5.46 |

The fleet's profile after the faults: socket writes to devices 27%, the loop 16%, Go's scheduler 12%, the Raft log and applying 8%, readers 9%, maintenance, scrubbing and compactions 9%, marking 2%. A node with idle cores runs 2,000 iterations and 330 syncs a second and batches for 20 ms, since it spends CPU time on latency. A fixed interval of 45 ms gave 70% of the first release's time instead of 78%, in one run on a busy host. So halving would need both much longer batches and a cheaper round of Raft.

Small stores gained nothing: the first release already held their pushes for 30 ms, and the six cores stay 90% busy. At 35 ms, socket calls for devices are 21% of the profile, the loop 28%, the Raft log and applying 12%, and compression of tails 7%. Allocation, within those, is 10%: an event's bytes are still copied about ten times on their way, for 5.5 KB of garbage on each node.

## Tried and not kept
| Option | Result |
|---|---|
| No goroutine for a quiet connection, with an epoll set of our own (fb5ff2a) | Stacks were 40% of the marking in one profile, and an idle connection took 13 KB. But each message needs two more system calls: 0.645 against 0.603 cores, with no shorter cycle. |
| Joining a store's commits within an entry, after the sequencer | 5.27 against 5.24 cores. The gain is in the sequencer's flushes, not on the followers. |
| Profile-guided optimization | 1.67 against 1.64 cores, and 1.27 against 1.27. |
| Telling followers of a commit after 1 s instead of 0.3, to save heartbeats in quiet groups | Recovery then takes longer than the fault tests allow. The fleet's partitions are not quiet anyway. |
| Spacing all iterations of the loop by a twelfth or a fifth of the interval | Switched every 3 s within one run of the fleet: 1.95 and 1.84 cores against 2.07, with 40% and 64% fewer writes to peers. But a commit took 10 and 18 ms instead of 3. |
| `GOMAXPROCS=2` in the same run | 1.90 cores. It belongs to three nodes that share six cores. |
