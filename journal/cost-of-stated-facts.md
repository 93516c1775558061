# What the redesigns of 0.4.0 cost the depot

The redesigns added work to the main path: signed heads in heartbeats, checks for full disks and quotas, watermarks for every partition, and a second `rebase` call at each confirmation. So 02d9d12f and 8464d6ab ran `depot.json` alternately, for 120 s with 300,000 preloaded events, on a quiet AMD EPYC machine with 32 cores. All twelve runs passed the checker.

| Scope | Version | p50 in ms, seeds 7101 to 7103 | p99 in ms | Node cores |
|---|---|---|---|---|
| Store | 0.3.0 | 494, 430, 410 | 2,704, 2,352, 2,128 | 1.31, 1.29, 1.33 |
| | 0.4.0 | 510, 426, 406 | 2,864, 2,320, 2,128 | 1.43, 1.46, 1.42 |
| Keys | 0.3.0 | 76, 74, 74 | 660, 548, 510 | 1.02, 1.00, 1.05 |
| | 0.4.0 | 76, 74, 72 | 652, 548, 510 | 1.08, 1.08, 1.07 |

Latency is unchanged, except for 6% at p99 on one seed in store scope.

**The CPU figures are not a fair comparison.** A fleet slice was meant to run on 16 other cores beside both versions, but its workload file is not in 02d9d12f, so it ran only beside 0.4.0. The 2 to 13% more CPU time is therefore either the redesigns or shared caches and hyperthreads. Measure it again with equal neighbors before attributing it.
