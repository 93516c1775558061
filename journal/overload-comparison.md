# A higher p99 under overload than commit 4a471a4

On a machine too slow for `lan.json` at 50,000 events/s, p99 was 13 to 17 s against 8 to 9.5 s. The guesses were refusals with retry delays, and second connections.

All runs below are in key scope, with both versions at the same time, on a 32-core machine with a load average of 60 to 150. Only their CPU times are comparable with those of a quiet machine.

## The nodes

| One run each | 4a471a4 | Now |
|---|---|---|
| `lan.json`: CPU s | 13.3 | 13.5 |
| At 15,000 events/s | 15.7 | 16.0 |
| `small_stores.json` | 22.2 | 24.0 |
| `catch_up.json` | 20.0 | 19.8 |
| Heap and stacks of an idle connection, KiB | 8.4 | 9.0 |
| `BenchmarkFootprint`, B per event | 115.2 | 115.3 |

The structured encoding is the only large new item in the profiles, with a tenth of the time at 15,000 events/s. At 50,000 events/s, the nodes' metrics showed no refusals, and at most 346 connections for 300 devices.

## The generator

| p50 and p99 at 35,000 events/s, in s, one run | Old nodes | New nodes |
|---|---|---|
| Old generator | 4.4, 8.3 | 4.4, 12.6 |
| New generator | 6.4, 10.9 | 6.9, 11.3 |

The generator was the bottleneck in all four, and p50 follows it. The 12.6 s are not explained.

Recovery and atomic commits had each added a comparison of client IDs for every delivery, and the attribution of stages repeated one computation within a frame. With those removed, at 25,000 events/s:

| CPU s, two runs | 4a471a4 | Before | After |
|---|---|---|---|
| `applyConfirmed` | 2.0, 2.1 | 4.2, 4.9 | 3.2, 3.5 |
| `addLatencies` | 2.0, 2.2 | 3.1, 4.2 | 2.7, 3.4 |
| All receiving | 10.1, 10.5 | 14.9, 16.3 | 12.5, 15.5 |

The latencies of those runs showed no gain beyond the noise. The generator still needs more cores than the old one for the same rate.
