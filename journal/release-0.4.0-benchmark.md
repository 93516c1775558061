# 0.4.0 beside 0.3.0

Three alternating runs of 02d9d12f (0.3.0) and 3afd0b60, each with its own harness, on a quiet EPYC guest of 32 cores. Cells have seeds 9401, 9402 and 9403. [The manual](../docs/performance.md#steady-load) has the commands and cores. The two depots ran beside the fleet loads, the small stores after them, and the two `lan.json` loads alone. Every run in the table passed the checker.

| Load | Version | p50, ms | p99, ms | Nodes' cores | Generator's cores |
|---|---|---|---|---|---|
| Depot, key scope | 0.3.0 | 74, 74, 73 | 490, 548, 510 | 0.93, 0.96, 1.04 | 1.0 to 1.2 |
| | 0.4.0 | 72, 72, 70 | 498, 556, 516 | 1.08, 1.08, 1.11 | 1.7 |
| Depot, store scope | 0.3.0 | 402, 430, 426 | 2,160, 2,352, 2,288 | 1.24, 1.29, 1.38 | 1.9 to 2.3 |
| | 0.4.0 | 382, 430, 402 | 2,160, 2,544, 2,224 | 1.58, 1.56, 1.55 | 2.5 |
| `lan.json`, 2,000 events/s | 0.3.0 | 4.6, 5.1, 5.2 | 7.8, 8.8, 8.9 | 1.68, 1.79, 1.79 | 3.2 to 3.3 |
| | 0.4.0 | 5.2, 5.2, 5.1 | 8.4, 8.3, 8.2 | 1.60, 1.61, 1.58 | 2.9 to 3.1 |
| `lan.json`, 50,000 events/s | 0.3.0 | 19, 21, 28 | 44, 46, 54 | 4.59, 4.57, 4.69 | 8.6 to 9.0 |
| | 0.4.0 | 11, 12, 11 | 25, 30, 27 | 4.11, 4.26, 4.19 | 10.9 to 11.3 |
| Small stores, 32,000 events/s | 0.3.0 | 72, 97, 83 | 175, 229, 203 | 5.49, 5.53, 5.47 | 7.5 to 7.9 |
| | 0.4.0 | 43, 38, 30 | 129, 114, 98 | 4.63, 4.74, 4.79 | 7.3 to 7.6 |
| Fleet on six cores, the worst group's excess | 0.3.0 | 27, 26, 28 | 42, 43, 46 | 2.56, 2.68, 2.82 | 3.3 to 3.7 |
| | 0.4.0 | 18, 18, 18 | 35, 36, 34 | 2.40, 2.42, 2.44 | 6.6 |

**Costs.** A depot takes 13% more of the nodes' CPU time in key scope and 21% more in store scope, at the same latency. A delivery grew from 63 to 64 bytes, and from 71 to 74. The generator needs 55% more for the depot in key scope, and 83% more for the fleet. The guess is that short [epochs](epochs.md) send more frames; no trace separates that from the changes of the SDK and the harness.

**The fleet on two cores has no comparison.** A timeout of 80 s around each run was too short, and ended five of the six. Only 0.3.0 with seed 9401 finished: 464 µs for each event, at an excess p99 of 133 to 155 ms. Its other two runs and all three of 0.4.0 have no verdict. [The cost of an epoch](cost-of-an-epoch.md) has earlier runs.

The host delayed the first round of 0.4.0 by 76 CPU seconds, and the others by at most 24. The generator's lag was at most 13 ms at p99, and the harness called it a bottleneck once: for 0.3.0 at 50,000 events/s, with seed 9402.
