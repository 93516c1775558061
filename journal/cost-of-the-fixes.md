# What the fixes of 0.3.0 cost together

Each bug's file has its own cost. This compares 0.2.0 with commit 9f56c1c, alternately, on a quiet machine of 32 cores (AMD EPYC), with seeds 8001 to 8003 and each version's own harness. The two depots ran side by side with the other loads, on separate cores. Every run passed the checker.

```sh
bin/lineal-harness run workloads/depot.json --duration 75s --preload-events 100000 --seed SEED [--conflict-scope keys]
bin/lineal-harness run workloads/lan.json [--rate 50000] --conflict-scope keys --seed SEED
bin/lineal-harness run workloads/small_stores.json --rate 30 --conflict-scope keys --seed SEED
```

| Load; cores of the nodes | p99 in ms, 0.2.0 | 9f56c1c | Nodes' cores, 0.2.0 | 9f56c1c |
|---|---|---|---|---|
| Depot, store scope; 3 | 2,672, 2,320, 2,288 | 3,088, 2,256, 2,544 | 1.18 to 1.28 | 1.21 to 1.27 |
| Depot, keys; 2 | 628, 510, 644 | 620, 510, 636 | 0.84 to 0.92 | 0.90 to 0.95 |
| One store, 2,000 events/s; 6 | 9.1, 8.4, 8.0 | 8.7, 8.6, 8.3 | 1.64 to 1.78 | 1.70 to 1.73 |
| One store, 50,000 events/s; 6 | 48, 36, 42 | 47, 42, 46 | 4.53 to 4.66 | 4.59 to 4.61 |
| 1,000 stores, 30,000 events/s; 6 | 113, 65, 78 | 88, 99, 82 | 5.16 to 5.28 | 5.22 to 5.30 |

The whole runs, with their devices, took 5.6% more CPU time. In store scope, the p99 rose with two seeds of three, by 11 and 16%.

The later fixes left the store scope's latency unchanged. In three alternating runs of 45 s with seed 8002, the p99 from commit to outcome was 2.16 to 2.26 s at commit 5cb4fc9, and 2.19 to 2.26 s at a94e5d5. The devices used 2.3 to 2.5 cores instead of 2.2 to 2.3.

The fixes from K281 to K348 cost nothing measurable under the two heaviest loads, with seeds 8001 to 8003:

| Load; six cores | p99 in ms, 38a9365 | 5cb4282 | Nodes' cores, 38a9365 | 5cb4282 |
|---|---|---|---|---|
| One store, 50,000 events/s | 42, 50, 39 | 40, 41, 39 | 4.52 to 4.62 | 4.48 to 4.68 |
| 1,000 stores, 30,000 events/s | 110, 91, 74 | 99, 77, 75 | 5.01 to 5.16 | 5.09 to 5.19 |
