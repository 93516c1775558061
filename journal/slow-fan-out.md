# Choosing what to batch

## Problem
The [epoch](epochs.md) controller had one lever, and three loads showed it in the wrong position. Figures are from a 32-core EPYC guest that ran only these clusters, side by side, in single runs unless they are separated by semicolons. That guest was about 8% slower than the one of [the release's benchmark](release-0.4.0-benchmark.md).

## The fleet on two cores
Socket writes and their encryption are 42% of the profile, and three quarters of them go to five large stores. At 32 ms the nodes were 87 to 95% busy, so any further work left a queue for a second.

| Option | µs for each event | Excess p50: crews; large stores | p99, worst group |
|---|---|---|---|
| Before | 475; 436 | 67; 82 to 91. 39; 41 to 42 | 620; 243 |
| With [the monitor's](runtime-monitor.md) and the other small savings | 467 | 55; 63 to 68 | 318 |
| The same, never above 32 ms | 473; 453 | 73; 86 to 92. 45; 49 to 52 | 370; 205 |
| Epochs of 16 ms; large feeds wait two more | 446; 447 | 27; 55 to 58. 23; 50 to 53 | 175; 203 |
| **Epochs of 32 ms; large feeds wait one more** | 385; 391 | 34; 57 to 58. 35; 58 to 59 | 197; 203 |

**Wrong guesses.** I expected that the doubling to 64 ms during a collection made the p99. It happened in 18 of 766 periods, and forbidding it changed nothing. I also expected short commits with a slow fan-out to win, because they halve the burst. Their rounds cost what the fan-out saved: 58 µs for each event, or 0.08 cores on each node.

The prototype held the first commit after any pause, which made the p50 of branches, with 10 events/s, 66 ms for a fifth of their writes. The product skips only the epoch that follows a flush.

| Signal | Without; with the slow fan-out | Verdict |
|---|---|---|
| Live share of the cores | 0.46 to 0.53; 0.28 | A node with idle cores has 0.5 too |
| Wait for a processor | 5 to 11 ms; 2.2 to 2.6 | It has one sample in each period, and a node's own burst causes it |
| **Mean wait of flushes, the loop and pings** | 4 to 10 ms; 2 | Chosen. A node with half of its cores idle had 2.3 to 2.7 |

**Cost.** On a saturated node, an event of a large store waits 16 ms longer on average, and up to 64 ms. A p99 of 60 ms is then impossible for those stores, and it was not near without this either.

## Small stores on one large node
A busy loop doubled the epoch to 32 ms, although writes to small stores do not merge and the rounds were large already. One node on eight cores, at 36,000 events/s:

| Epoch | p50 | p99 | µs for each event |
|---|---|---|---|
| 32 ms | 70 | 137 | 110 |
| 8 ms | 27 | 71 | 121 |
| 32 ms, with [shards](leader-shards.md) | 45 | 81 | 117 |
| 16 ms, with shards | 29 | 60 | 124 |

Three nodes on six cores, at 32,000 events/s, had a p50 of 47 and a p99 of 139 to 151 at 32 ms, and 34 and 137 at 16 ms, for 7% more CPU time. So the controller now estimates what the step to 32 ms saves, and takes it for less than a tenth only near saturation.

## A depot
0.4.0 needed 13% more CPU time for a depot in key scope than 0.3.0. Counters and profiles on a busy machine, with two cores for the nodes:

| | 0.3.0 | 0.4.0 before this change |
|---|---|---|
| Interval or epoch, ms | 8 to 12, mean 10 | 8 |
| Flushes/s on each node; writes/s in all | 97; 28,800 | 110; 32,600 |
| Flushes, µs for each event | 185 | 225 |
| All the rest | 403 | 415 |

So the regression was the rounding of the interval down to a power of two. The limit for doubling had grown to 0.51 cores at 8 ms; it is now 0.24 from 2 ms on. Nearby devices still cap the epoch at 4 ms. The depot's leader then has 16 ms, and one run on that machine took 466 µs against 547 to 629, for a p50 of 83.5 ms against 76.5 to 77.5, and the same p99.
