# What separates a node from its roofline

## Result
Three seeds (9601 to 9603) of 9825da5c on a quiet EPYC guest, alternating with 0.3.0 where both have a figure. [The manual](../docs/performance.md#steady-load) has the commands. All runs passed the checker. The host delayed the second and third round of 0.4.0 by 19 and 32 CPU seconds. Its depots ran beside the fleet, which the harness of 0.3.0 lacks, so they had more neighbors than those of 0.3.0.

| Load | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| Fleet on two cores: µs for each event | **391, 397, 360** | | 302 |
| Its excess p99: crews; worst group | **96, 189, 103; 141, 414, 157** | | 60 |
| Its excess p50: crews; depot | 35, 36, 34; 68, 71, 67 | | |
| Small stores on three nodes, 32,000 events/s: p99; cores | 84, 89, 96; 4.94, 5.36, 5.25 | | 100 |
| One node on eight cores: p99 at 42,000; at 48,000 events/s | **106, 113, 112; 110, 128, 149** | | 100 at 100,000 |
| Depot in key scope, 60 s: cores; p50; p99 | 0.79, 0.81, 0.78; 76, 74, 72; 548, 716, 374 | 0.94, 0.91, 0.89; 74, 71, 70; 502, 644, 370 | p99 600 |
| In store scope | 1.31, 1.38, 1.29; 414, 410, 358; 2,288, 2,512, 1,704 | 1.30, 1.21, 1.15; 422, 450, 354; 2,224, 2,608, 1,672 | |
| `lan.json`: p99 | 8.3, 8.9, 8.8 | 9.4, 8.2, 8.3 | 10 |
| An HTTP push to an idle `lineal dev`, from Python, beside `lan.json`: p50 | 1.92, **2.57, 2.27** | 2.15, 2.34, 2.25 | 2 |

A depot in key scope now takes 13% less CPU time than with 0.3.0, and one in store scope 1 to 14% more. The rest there is probably the immediate offers and replays, which [cost 11 to 19%](epochs.md#offers-and-replays); I did not profile it.

## The fleet
µs for each event, from one `perf` profile on a busy machine before [the slow fan-out](slow-fan-out.md). A minimal node takes about 180 with TLS.

| Cause | µs | What became of it |
|---|---|---|
| `sendto`, 13.3 times for each event; half is the receiver's side of loopback | 143 | By calculation, the slow fan-out removes a third of the writes |
| Encryption, encoding and the rest of the flushes | 51 | It saves some of this too |
| The loop; about half is Raft, with one entry for 1.3 commits of small stores | 58 | Unchanged |
| The log, with 2.6 syncs in each epoch; applying | 26; 15 | Unchanged |
| Reading devices; reading peers | 25; 8 | One `recvfrom` instead of two |
| First touches of the growing heap; marking | 22; 11 | [Fewer allocations](allocations.md), without a visible gain |
| The runtime's monitor; its scheduler | 16; 11 | [The monitor](runtime-monitor.md) takes 6.5 to 13 |
| HTTP streams, handshakes and catch-up | 22 | Unchanged |
| Checkpoints, memtables and their flushes | 19 | Flushes are paced; not measured by itself |
| Reading the ID prefix of a device's first event, on three replicas | 11 | Unchanged |
| The rest | 20 | |

**The cost.** Without the slow fan-out, flushes alone are 194 of the target's 302, and only a longer wait merges them. With it, 302 would still need a third off everything else, which is dozens of functions that mostly wait for cold memory. The minimal node avoids them by having no Raft groups, conflicts, indexes or recovery.

**The p99.** The two targets oppose each other. Epochs of 32 ms and a burst of 22 leave 6 ms for everything else, at 70% utilization. After the warm-up, 12 of 15 windows of 5 s had a p99 of 57 to 80 ms for crews. A collection marks for 150 to 200 ms of CPU time, and the three nodes had seven in 28 s. With half a core to spare, I estimate that each delays 0.4 s of events, or a tenth of all. Getting under 1% would need a tenth of the allocations or of the 700,000 live objects.

| Not built | Reason |
|---|---|
| Loading all ID prefixes of a small store at once | It would save 11 µs in a short run, and nothing in a store that has seen many sessions |
| Pools for the log's entries, write items and Raft messages | About 10% of the allocated bytes, or 5 µs, for new lifetimes of buffers |
| Limiting the heap's growth by the cost of its pages | It trades that cost for more collections, and only in a node's first minute |

## One node on eight cores
The whole node takes 100 to 120 µs for each event of five devices, so eight cores end at 67,000 to 80,000 events/s. In a profile of 101 µs, socket calls take 42, the loop 22, decoding and admitting pushes 12, the rest of the flushes 9 and storage 9. A rate of 100,000 with a fifth of the cores idle allows 64 µs, of which the socket calls would still take about 28. With [shards](leader-shards.md), the loop is saturated at 54,000.

The runs above had epochs of 32 ms by mistake: the slow fan-out began during their cold start, although no feed was large, and then prevented a shorter epoch. That is fixed: [the final runs](#the-final-code) had a p99 of 79 to 90 ms at 42,000 events/s. At 36,000 events/s, fixed epochs of 32 and 16 ms had a p99 of 81 and 60 ms.

**Tried and not kept.** Four flush workers instead of eight leave processors for the shards: at 48,000 events/s, the p99 was 106, 109 and 115 ms against 110, 128 and 149. But stores of 20 to 40 devices could then use only half of the cores.

## The final code
8b9d4c36 on a quiet EPYC guest, with seeds 9901 to 9903. All runs passed the checker. The single node alternated with 0.3.0. The fleet did not, because I forgot that 0.3.0 lacks its workload file.

| Load | 0.4.0 | 0.3.0 |
|---|---|---|
| Fleet on two cores: µs for each event | 390, 386, 397 | |
| Its excess p99: crews; depot | 116, 96, 95; 173, 159, 151 | |
| Fleet on six cores: µs for each event; the depot's excess p99 | 671, 619, 635; 36, 31, 35 | |
| One node on eight cores at 42,000 events/s: p99; cores | 79, 90, 84; 5.1, 5.4, 5.4 | 9,792, 5,280, 5,344; 4.2, 3.6, 3.7 |
| At 51,000 events/s | 131, 128, 149; 5.9, 6.0, 6.1 | |
| An HTTP push to an idle cluster: p50 through the fastest node; the median one | 2.03, 2.03, 1.99; 2.10, 2.40, 2.39 | 2.05, 2.02, 2.25; 2.27, 2.97, 2.58 |

**Six nodes on five cores** ran `fleet_slice.json --scale 0.05` once, with 7 of the generator's 12 cores in use. Before the kill, crews had an excess p99 of 79 ms and depots of 135, which are served every 64 ms on saturated nodes. The kill's worst window had 7 s, the storm 1.4 and 2.7 s, and the catch-up's p99 was 85 s. [The profile of that load](storm-admission.md#trace) explains it: live work takes 3.7 cores, against a roofline of 1.8, so the kill's 14 s of handshakes and the storm's 50 s of work share 1.3. Store scope was not run.

The other misses have their profiles elsewhere: [twelve nodes](replica-sets.md#where-12-nodes-spend-more), [the generator](sdk-and-generator-cost.md#lean-devices) and [the full fleet's tail](fleet-tail.md).
