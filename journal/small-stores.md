# Many small stores

## Problem
`small_stores.json` has 1,000 stores of 5 devices in 1,024 partitions. The target is 40,000 events/s with a p99 under 100 ms on six server cores; 8,000 passed and 12,000 failed. Nearly every event was its own Raft entry on three nodes and its own frame on five sockets.

The figures are single runs of 7 to 14 s on a 32-vCPU machine that others used. Its host took away up to 3.5 cores during a run, and the same build needed 4.3 cores in one run and saturated six in another. They show directions only.

## Roofline
The target leaves 150 µs for an event, and about 115 µs at a utilization that keeps the p99. `perf` on all three nodes at 10,000 events/s, before any change, found 512 µs:

| Part | µs | Paid for each |
|---|---|---|
| Five socket writes, with the receivers' TCP on loopback | 85 | entry |
| Raft on the loop: Ready, Step, completions | 70 | entry |
| Pebble, its log and the syncs | 80 | entry, and byte |
| Encoding, decoding and writing peer messages | 40 | entry, and turn |
| The feed's own work | 30 | entry |
| Sequencer and relay | 55 | event |
| Reading and validating the push | 35 | event |
| Applying on three replicas | 23 | event |
| Garbage collection, scheduler | 94 | all of these |

The profile is flat below that level, and most samples are first touches of a store's, a group's or a socket's memory. So only batching can give a factor. A store gets 40 events/s at the target, and a wait of 40 ms makes entries of 2.6 events. The socket writes then still take 33 µs, and a node that was so overloaded that an entry held about ten events needed 145 µs for each. 40,000 events/s is therefore about the throughput limit of these six cores, not a rate with a p99 of 100 ms.

## Changes
| Change | Its gain |
|---|---|
| Raft's keys stay out of Pebble ([storage](storage.md)) | Pebble fell from 12.6% of the CPU time to 4.0%, and the log and the table in memory take 2.5% more. |
| Rarer collections: garbage may grow for 2 s, up to an eighth of the budget | Marking and assists fell from 10% to 2.6%. Three nodes use 1,450 MiB instead of 680 at this load, and no more when they are idle. |
| A congested leader holds commits for up to 40 ms ([fan-out](fan-out.md)) | Two to three events in an entry. |
| The hold moves before the sequencer's flush, for each partition | One commit for each store and batch. At 25,000 events/s, p50 53 to 40 ms and 5.5 to 5.4 cores, together with the next row. |
| Buffered commits are joined at the checkpoint | `append` on a growing tail was 18% of the allocated bytes and 1.2% of the CPU time. |
| A congested node leaves a twelfth of the hold between its turns | 5,300 turns/s became 230, and 5.4 cores 4.3, for 20 ms more at p50. A twenty-fifth gave 5.1 cores. |
| Log records are compressed from 16 KiB on; large ones are not preceded by zeros | It costs 2.4 to 3.5% of the CPU time. At 28,000 events/s the three nodes would write about 170 MB/s to a disk that takes 200. Not measured by itself. |
| Checkpoints have 20 phases | Groups that became busy together wrote 20 MB into one sync every 2 s. Not measured by itself. |
| A frame is compressed by itself from 16 KiB over all its devices, instead of 4 KiB | Batching had pushed most frames over the old limit, where zstd took 2 to 10% of the CPU time. |

The spacing of turns lengthens a round of Raft, which is the signal of congestion. With the signal's gain of 8 the node would never leave that state, so the meter subtracts three intervals.

## First result
`lineal-harness run workloads/small_stores.json --conflict-scope keys --rate R --server-cores` on six cores, for 14 s. Every run passed the checker. "Stolen" is the time that the host took from the whole machine, in cores.

| Build | Events/s | p50 ms | p99 ms | Server cores | Stolen |
|---|---|---|---|---|---|
| Before | 6,000 | 11 | 67 | 4.8 | 0.9 |
| | 8,000 | 20, 36 | 123, 239 | 5.3, 4.9 | 0.1, 3.3 |
| | 10,000 | 27, 33 | 175, 213 | 5.2, 5.3 | 0.2 in the second |
| After | 12,000 | 83, 70 | 201, 788 | 5.2, 4.8 | 0.4, 0.3 |
| | 15,000 | 175 | 458 | 5.0 | 3.5 |
| | 16,000 | 110 | 326 | 5.3 | 0.1 |
| | 18,000 | 141 | 318 | 5.5 | 0.2 |
| | 20,000 | 94 to 159 (four runs) | 233 to 434 | 5.4 to 5.5 | up to 0.3 |
| | 24,000 | 76, 370 | 187, 964 | 5.0, 4.8 | 0.3 in the first |
| | 30,000 | 149 | 470 | 5.3 | 0.9 |

The CPU time for an event fell from 520 µs at 10,000 events/s to 270 at 20,000 and 180 at 30,000. **No run of the final build had a p99 under 100 ms, so the target is missed and the highest passing rate is not known.** The only such run above 8,000 was with the new log and no batching: 79 ms at 12,000. The best with batching were 119 to 143 ms at 25,000, with huge pages. The search needs an idle machine. It should also compare batching on and off near 12,000 events/s, where a store rarely gets a second push within the hold, so that the hold and the spacing may cost latency and save little.

## Lowering the p99
On a quieter machine, commit 942918a carried 40,000 events/s on 5.6 to 5.8 cores, but with a p99 of 250 to 750 ms. I began with the CPU time of an event, as the roofline suggested. Each row is the commit with all those above it: 30,000 events/s for 25 s on 6 cores, three alternating rounds, while fault tests used other cores and the same disk.

| Commit | Change | p50 ms | p99 ms | Server cores |
|---|---|---|---|---|
| 942918a | The changes above | 80, 67, 63 | 466, 354, 462 | 5.2, 5.2, 5.3 |
| 521c466 | Generated codecs between nodes | 72, 57, 75 | 410, 209, 418 | 5.1, 5.2, 5.3 |
| f816ec1 | The push limiter is keyed by hashes | 75, 74, 72 | 580, 450, 516 | 5.1, 5.3, 5.2 |
| adc7922 | Flushes share a few goroutines | 65, 76, 66 | 426, 478, 410 | 5.1, 5.3, 5.2 |
| d68c299 | A commit's records are copied once | 65, 72, 75 | 382, 668, 394 | 5.2, 5.3, 5.2 |
| 4cb834c | Pushes are held before the sequencer | 66, 71, 71 | 354, 410, 1,192 | 5.2, 5.3, 5.2 |
| 71fc15e | Faster compressors | 67, 78, 73 | 251, 326, 470 | 5.2, 5.2, 5.3 |
| 112c0c8 | **Maintenance pauses between steps** | 50, 70, 70 | 120, 237, 199 | 5.1, 5.1, 5.2 |
| e199274 | **Compactions are paced** | 62, 69, 72 | 127, 157, 161 | 5.0, 5.1, 5.1 |
| 1939261 | Generated codecs for devices; fewer flush workers; overdue stores are sealed first | 58, 56, 62 | 124, 110, 131 | 5.0, 5.1, 5.0 |
| 7297a8f | A hold of 30 ms instead of 40 | 50, 54, 57 | 251, 135, 185 | 5.1, 5.2, 5.2 |

That start was the wrong guess. None of the first six changes shows in these figures, although each removed work from the profile. The hold adapts, so I assume that saved time becomes smaller batches and not idle cores. The tail came from two bursts of background work. Stores that started together filled their first block together, and sealing then took a processor on each node for seconds. A compaction took more than one for 1.5 s in every 7.

The last row trades the tail for the median at this rate. It was chosen at 25,000 events/s, where holds of 28 ms had a p99 of 74 to 76 ms against 92 in the runs that the host did not disturb. What remains of the tail follows the garbage collector: at 35,000 events/s, 1.0 to 1.7% of the commits took over 45 ms while it ran, and mostly under 0.5% just after.

### Result
A machine that ran nothing else, `scripts/compare-nats.sh small-stores 0-5 8-31` with each rate by itself, three alternating rounds. The p99 in ms:

| Events/s | Before (942918a) | After (e34085c) | NATS |
|---|---|---|---|
| 12,000 | | | 72, 63, 73 |
| 16,000 | | | 105, 60, 84 |
| 20,000 | 161, 79, 89 | 51, 44, 52 | |
| 25,000 | | 64, 93, 53 | |
| 30,000 | 121, 137, 143 | 57, 55, 58 | |
| 40,000 | | 109, 87, 88 | |

40,000 events/s took 5.3 to 5.4 cores, or 134 µs for each event, and passed twice in three runs. NATS was not run above 16,000, where it also passed twice.

## Tried and not kept
- **More room for garbage, or `GOGC=400`,** left the p99 at 141 to 187 ms at 35,000 events/s, against 116 to 147, for 800 to 1,500 MiB more.
- **Profile-guided optimization** gave 4.8 and 5.1 cores against 5.0 and 4.9.
- **Huge pages for the heap** (`madvise` on 1 GiB) lowered the p50 in five of six pairs, such as 70 to 53 ms at 25,000 events/s. It relies on the allocator reusing that range, and a fault may then wait for the kernel to compact memory. Setting transparent huge pages to `always` should give the same. The second round built it (dcaf204) and removed it again: on a machine that ran nothing else, it changed neither the CPU time nor the p99.
- **`GOMAXPROCS=2` for each of three nodes on six cores** saved 6 to 10% of the CPU time in spinning and wake-ups. It belongs to this set-up and not to the product.
- **Checkpoints that bypass the log** would halve its bytes, but a restart would apply up to 15 s of entries again, and every truncation would have to wait for a flush.
- **Compressing tails at the checkpoint** would spend 5 µs of zstd on each replica to save about 3.
