# What the fixes after 0.4.0 cost in speed

The fixes added work on the path of a commit: a copy of the log's last sector, a store's generation in each read, the archive's budget, and the rebase queue's new rules. This compares 2bc2600b with deca57be, alternately, on an AMD EPYC guest with 32 cores that ran nothing else. Every run passed the checker.

```sh
bin/lineal-harness run workloads/lan.json --conflict-scope keys
bin/lineal-harness run workloads/depot.json --conflict-scope SCOPE --duration 45s --preload-events 50000
```

| Load | Figure | 2bc2600b, runs 1 to 3 | deca57be, runs 1 to 3 |
|---|---|---|---|
| No link delay | p50, ms | 5.5, 5.3, 6.6 | 6.1, 8.1, 6.3 |
| | p99, ms | 12.3, 8.9, 13.6 | 11.3, 21.1, 10.8 |
| | Server cores | 1.68, 1.54, 2.08 | 1.84, 2.23, 2.04 |
| Depot, key scope | p99, ms | 788, 876, 812 | 820, 812, 820 |
| | Server cores | 1.07, 1.16, 1.08 | 0.98, 1.10, 1.07 |
| | Bytes per delivery | 61, 61, 61 | 61, 61, 61 |
| Depot, store scope | p99, s | 3.41, 6.37, 3.02 | 3.31, 2.90, 3.18 |
| | Server cores | 1.71, 2.05, 1.91 | 1.79, 1.90, 1.81 |

The host withheld CPU time from both second runs: 862 s from the old commit and 51 s from the new one, against 2 to 12 s in the others. So the depot shows neither a gain nor a cost. Without link delay, the median p50 is 14% higher and the CPU time 21%, both within the old commit's range, so a cost there is neither shown nor excluded. Five of those six runs miss the p99 of 10 ms.

The highest rates, overload, faults and uploads beside live load were not measured.
