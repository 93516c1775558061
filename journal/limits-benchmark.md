# The limits, against 0.4.0

Each benchmark alternates 0.4.0 (2bc2600b) and a later commit three times on a quiet AMD EPYC guest with 32 cores, each with its own harness. Two loads ran side by side on disjoint cores, by `scripts/bench-limits.sh`. Every run passed the checker. The entries on [admission](wide-overload.md), [the queue's window](queue-window.md), [handshakes](failover-handshakes.md) and [the storm](storm-budget.md) have each change's own gain, and what stands in the way.

## The fixes before this work (44b0d711)

One load at a time, for 15 s, on six server cores in key scope. The fixes of losses cost no throughput beyond the noise. The host took the most time from each commit's first run.

| p99, ms; cores | 0.4.0 | 44b0d711 |
|---|---|---|
| One store, 2,000 events/s | 9.2, 8.4, 8.6; 1.53 to 1.71 | 9.1, 8.9, 8.6; 1.60 to 1.69 |
| One store, 50,000 events/s | 59, 28, 28; 3.95 to 4.20 | 33, 28, 27; 4.30 to 4.34 |
| 2,000 stores, 32,000 events/s | 165, 99, 115; 5.36 to 5.58 | 135, 98, 71; 5.14 to 5.49 |

## An intermediate commit (1390e476)

It still had the hints for handshakes, and the budget that follows idle time. Both were reverted. The host took the most time from 0.4.0's first run.

| | 0.4.0 | 1390e476 | Target |
|---|---|---|---|
| Narrow overload: the bystanders' worst window, ms | 223, 262, 205 | 189, 163, 175 | No worse |
| Wide: the same | 8,096, 1,112, 1,768 | 181, 191, 149 | 250 |
| Its events/s in the burst | 21,200, 25,800, 25,400 | 24,300, 24,600, 24,400 | 19,800 |
| Wide with reconnects: the same | 13,760, 8,384, 9,536 | 382, 474, 270 | 500 |
| Its lowest events/s in a window | 12,200, 17,500, 10,800 | **7,600, 9,800, 10,300** | 90% of the wide rate |
| The slice in store scope: the depots' p99, ms | 7,840, 7,520, 7,520 | **3,824**, 2,064, 2,640 | 3,000 |
| Their worst window of the kill | 10,560, 10,816, 11,200 | 6,688, 2,704, 3,728 | |
| The crews' worst window of the kill | 6,944, 5,344, 5,664 | 3,504, 2,160, 2,256 | |
| The storm's catch-up: p50; p99, s | 46, 34, 31; 87, 77, 75 | **54, 54, 70**; 81, 76, 81 | |

The reconnects' throughput dips lower than before, and the storm's median was worse.

## After the reverts (d674ab15)

The fixes of K682, K684 and K687 came later, and are not measured. The host took 3 to 11 s from each run of 430 s, against about 1 s above.

| | 0.4.0 | d674ab15 | Target |
|---|---|---|---|
| Wide overload: the bystanders' worst window, ms | 3,248, 3,088, 2,992 | 203, 221, 185 | 250 |
| Its events/s in the burst | 23,300, 24,100, 23,900 | 23,600, 23,900, 24,300 | 19,800 |
| A tenth of a node's CPU: worst window, ms | 1,032, 1,352, 1,368 | 282, 262, 266 | 500 |
| A slow disk | 1,816, 1,400, 1,208 | 294, 390, 225 | 500 |
| The slice in store scope: the depots' p99, ms | 7,584, 8,256, 9,280 | **3,408, 4,128, 5,920** | 3,000 |
| The crews' excess p99 in the storm | 732, 612, 724 | **660, 2,960, 2,640** | |
| The storm's catch-up p99, s | 85, 80, 87 | 53, 71, 58 | |
| In key scope: the crews' excess p99 in the storm, ms | 1,144, 398, 516 | **1,608, 9,536, 3,664** | 250 |
| The depots' | 2,512, 564, 804 | **4,640, 2,864, 3,280** | 500 |
| The storm's catch-up p99, s | 99, 74, 79 | **70, 75, 72** | 40 |
| The kill's worst window: crews, ms | 6,496, 7,840, 5,472 | **4,256, 5,088, 5,408** | 3,000 |
| Depots | 6,432, 8,160, 5,984 | **4,576, 5,216, 5,984** | 3,000 |
| Crews on other nodes | | **3,184, 4,192, 5,024** | 1,000 |
| Excess p99 without a fault or storm: crews; depots | 72, 81, 73; 115, 96, 89 | 115, 91, 86; 159, 124, 124 | |

The storm is a regression, [K688](k688-storm-delays-live-events-longer.md). The kill was also better at 1390e476, so reverting the hints or the budget may have been a mistake. I had asked for the first, because its gain was within the noise of smaller runs.
