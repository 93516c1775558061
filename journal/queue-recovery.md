# The queue after a degraded node

## Problem

In store scope, `degraded_node.json` had a p99 of 3.1 s between fast links, against a target of 1.5 s, and worst windows of 4.2 and 8.6 s against 3 s. The node was [evicted](degraded-nodes.md) within 2 s, and most of the time was in the rebase queue.

The 8.6 s was largely the host: the generator lagged by 300 to 600 ms from 20 s before that fault, and the p50 had already tripled. But a shortened run showed a real defect. For 10 s after the eviction, 5,000 to 9,000 events were waiting, with a third of the usual offers.

## Method

`bench/contention` now delays one node's devices or all, moves them, and changes the leader. Figures are the fast links' p99 in ms and their samples above 1.5 s per 1,000, for 56 s of `depot.json`.

| Case | Flags |
|---|---|
| Node 300 | `--fault-interval 10s --node-delay 300ms --fault-duration 4s --event-cost 5us` |
| Node 800 | `--fault-interval 10s --node-delay 800ms --event-cost 5us` |
| Majority | `--fault-interval 15s --node-delay 1200ms --node-share 0.6 --fault-duration 3s --event-cost 20us` |
| Majority, leader | That, with `--leader-delay 500ms --election-time 300ms` |
| Slow leader | `--fault-interval 10s --leader-delay 300ms --election-time 200ms --event-cost 5us` |
| Silent leader | `--fault-interval 10s --fault-duration 0s --election-time 1100ms --event-cost 5us` |
| Pause | `--pause 1500ms --event-cost 20us` |

## Two causes

1. **A node's delay stayed in its devices' measurements after they had moved.** They waited as slow links, and as a majority they raised the threshold. A link is now measured again on another node.
2. **A backlog drained at the slow links' pace.** The window holds about 2,000 events, so at a round of 0.7 s it commits little more than arrives. Slow links now stay out during a backlog, for at most 4 s.

Medians of seeds 31 to 35, which were not used for the traces:

| Case | Before | First change | Both |
|---|---|---|---|
| Node 300 | 5,920, 271 | 4,768, 187 | |
| Node 800 | 3,824, 121 | 2,832, 85 | |
| Majority | 5,024, 328 | 4,512, 189 | 4,448, 168 |
| Majority, leader | | 8,160, 411 | 6,240, 295 |
| Slow leader | | 2,864, 139 | 2,832, 139 |
| Pause, which has no node fault | | 3,408, 231 | 2,608, 133 |

A new leader has no measurements, so the first change does not apply to it. With the second, the worst seed of Pause went from 235 to 308 late samples, and its poor writers' p99 from 9.8 to 12.9 s. A healthy depot (seeds 11 to 13, 120 s) had an all-device p99, fast p50 and fast p99 of 2,672, 446 and 1,384 without it, and 2,672, 442 and 1,320 with it. `hot_keys.json` was identical. `bad_links.json` had 5,984, 310 and 3,472 without it, and 6,432, 310 and 3,408 with it.

On real processes, with 62 s of load and two faults, before → after the first change. Each cell is the excess p99 of the worst window / of the worst from 5 s after the start. The machine was shared, with a load average of 50 to 80, and the generator lagged more in two of the three runs before, so only the direction is evidence.

| Seed | Processors | Bandwidth | Generator's p99 lag |
|---|---|---|---|
| 24 | 3,856 / 1,496 → 3,280 / 2,040 | 12,096 / 9,664 → 3,472 / 1,736 | 179 → 86 |
| 25 | 2,704 / 1,256 → 3,632 / 1,288 | 5,152 / 1,960 → 5,408 / 1,336 | 52 → 45 |
| 26 | 4,080 / 3,184 → 2,512 / 1,256 | 5,792 / 3,728 → 4,960 / 1,432 | 167 → 42 |

## What failed

Medians of seeds 11 to 13, unless noted. Each was a few lines, and is not in the history.

| Idea | Case | Without | With |
|---|---|---|---|
| A new leader's threshold is 100 to 125 ms instead of 155 for seconds, so weight its first samples more | Silent leader | 2,416, 71 | 2,448, 84 |
| Add a common delay to the threshold once, not twice | Slow leader | 3,056, 133 | 3,248, 116 |
| Add it to the timeouts instead of scaling them | Slow leader | the same | 2,832, 133 |
| The threshold covers three quarters of the links, and so a whole node | Node 800 | 2,576, 57 | 3,056, 142 |
| | Node 300 | 3,824, 109 | 2,960, 134 |
| `SlowWait` of 1.4 s; of 30 s | Silent leader | 2,416, 71 | 2,384, 66; 3,824, 65 |
| | Slow leader | 3,056, 133 | 2,960, 133; 3,760, 141 |
| Any full window is a backlog (seeds 21 to 23) | Slow leader | 2,928, 126 | 3,088, 146 |
| Twice the window, instead of the backlog rule | Majority, leader | 7,776, 389 | 6,688, 345 |

## What remains

A p99 of 1.5 s over 325 s allows 3.25 s of late events. In the model, healthy load uses about 1.6 s, a silent leader 0.7 s, a slow one 1.3 s and a slow node 0.6 s. The workload has seven faults. Favoring fast links further only reduces the first term. The rest arises before the eviction, and was not traced on real processes.

The one full run with both changes is no measure of the target: the load average passed 110, and the generator lagged by up to 2.5 s, starting between two faults. It had no violation, but a p99 of 37 s, and about 20,000 events waited for 80 s. The model collapses alike if the devices need 120 µs per event: Node 800 with a fault every 15 s has a fast p99 of 41.7 s without the backlog rule and 42.2 s with it (seeds 41 to 47, 40 s). At 200 µs, a median of 14 and 10 writers had no outcome in that time. Neither change helps when all devices are short of CPU.

[The next entry](queue-tail.md) traces these cases on real processes, and replaces both the backlog rule and the averages.
