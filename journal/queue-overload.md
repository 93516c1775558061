# The rebase queue under overload

## Problem
At four times its rate, a depot in store scope should keep its throughput, and every connected device should get an outcome in each 15 s.
Poor links had none for 40 s, and a constant delay between the nodes capped the throughput ([K18](k018-store-scope-livelock.md)).

Unless noted, figures are from `bench/contention workloads/depot.json --duration 40s --event-cost 5us --burst-factor 4`, as medians of three to five seeds.
The **gap** is the longest time in which a device had a working link, pending events and no outcome, among devices without a recent outage.
It is a maximum, and moves by 4 s between variants that differ in nothing that matters.

## Cause
A trace of one poor link showed its delay rising from 0.2 to 5 s and staying there. With only fast links admitted, the store commits 5,000 to 8,000 events/s.
At 77 bytes each, a 3 Mbit/s link carries 4,870. The second in five that was open to slow links did not help, since they were seconds behind and the log
kept growing. No admission rule can serve them unless the store slows down.

## Options
| Each on top of the previous | Events/s | Gap, s | Slow writers' p50, s |
|---|---|---|---|
| Before | 3,670 | 39 | 32 |
| 4 s for fast links, then 2 s for slow ones alone | 4,570 | 54 | 37 |
| Waiting chains share eight windows equally | 4,290 | 53 | 32 |
| The slow phase lasts until its chains have committed, at most 5 s after 3 s | 3,710 | 18 | 3.7 |
| The fast phase ends after seven windows or 5 s, and the slow one after 4 s | 3,810 | 16 | 4.4 |
| It serves only the events that waited at its start | 3,700 | 14 | 4.4 |
| One entry for each slow chain instead (not kept) | 3,510 | 18 | 6.7 |
| After 1.5 s it waits only for chains that were deferred for 7 s (not kept) | 3,650 | 16 | 5.2 |

Wrong guess: that a fixed pause of 2 s would do. It ended while the slow links' window was in its second round, the next fast window
filled their links, and they were evicted. The store was faster than before and the slow links worse off.

Equal shares cost 6% of the throughput, because a window then has more devices that can stall. They shorten a live event's wait behind 300 backlogs
from 50 windows to 7. Keeping a link out of the slow phase until it has caught up gave 3,640 events/s against 3,430.

## What the pause cost elsewhere
The first version paused the fast links in every slow phase. Where delay causes the backlog, the links have room, and the pause only wastes rounds.
It now needs 40% of the deferred chains to be late, and a backlog of three windows: a test of the recovery showed a pause of 2.7 s for the last 2,200 events.

The window also grows with a constant delay of commits. Twice the window had [gained little before](k018-store-scope-livelock.md), and harms slow devices,
so the signal is the fastest commit of 5 to 10 s, which neither slow devices nor a queue on the network raise.

Events/s, and the p99 of all devices in seconds, on seeds 21 to 23. The rate is the normal one except in the first two rows.

| Case | Before | Always pausing | Pausing for late links | With the larger window |
|---|---|---|---|---|
| Four times the rate | 3,680, 46 | 3,530, 40 | 3,530, 42 | |
| Twice the rate | 3,390, 15 | 3,180, 18 | 3,420, 13 | |
| 80 ms on each hop, flushes every 50 ms | 1,940, 11 | 1,870, 19 | 1,920, 9.0 | 1,970, 4.6 |
| 150 ms on each hop | 1,810, 18 | 1,580, 34 | 1,700, 26 | 2,040, 7.7 |
| That, and 40 µs for each event | 1,630, 29 | | | 1,950, 11 |
| 100 µs for each event | 1,740, 30 | 1,620, 33 | | 1,740, 29 |

A silent leader, a delayed majority and `bad_links.json` kept their p99. At four times the rate the fast links pay: their p50 rises from 11 to 17 s,
and the worst 5 s have 2,000 to 2,900 outcomes a second instead of 2,700 to 3,100.

## What the model missed
The first run on real processes, with 300 devices and a burst of 20 s, still had a gap of 26 s, against 22 s before. A trace with 60 devices showed a poor link's entry
of 350 events demoted four times in a row, each time behind other slow entries. Real connections also fall back to blocks, and then answer no offer. So a slow phase
now demotes only stalled chains, waits for those that read blocks, and pauses for one late chain that has been deferred for 5 s.
In the model, at 67 bytes for each event, the first change alone took the gap from 14.2 to 11.8 s and the rate from 3,760 to 3,860. Smaller entries in the slow phase gave 13.2 s and 3,500, and were not kept.

## On real processes
One run each on a shared machine, with lean devices. All passed the checker.

| `depot.json` with TLS, four times the rate for 20 s, seed 31 | Outcomes a second in each 5 s of the backlog | Gap without an outage, s | With, s | p50, s |
|---|---|---|---|---|
| Before | 1,820 to 5,220 | 21.8 | 43 | 6.8 |
| The first version | 3,750 to 5,490 | 26.1 | 35 | 6.2 |
| With the corrections | 3,120 to 4,920 | 17.5 | 28 | 8.5 |

So the throughput holds, and the 15 s are missed by the worst device. The last run's generator lagged by 217 ms at p99, and the others by about 50.

| Delay on every node, for 40 s | Before: events/s, p50 in s | After | The generator's lag p99 after, ms |
|---|---|---|---|
| 100 ms, 300 devices | About 730, 18.8 | About 1,430, 7.3 | 684 |
| 100 ms, 60 devices | About 1,750, 3.5 | About 1,500, 5.0 | 173 |
| 200 ms, 60 devices, without the limit on pushes in flight, two runs | About 1,800, 2.7 | About 1,350, 7.0; 1,900, 1.8 | 604; 48 |

The larger window triples each replay, and the generator's devices share few cores. Where that made them lag, it lost part or all of its gain.
In the second row the queue stayed below its window while pushes waited for admission; I did not separate the two.

## What remains
A poor link after an outage still waits up to 40 s. It needs the whole log, and gains only 1,300 events/s on a store that commits 3,550. So an outage
of 5 s takes 14 s to make up, and one of 25 s could not be made up in 15 s even if the store stopped. The leader does not hear from such a device.

## Second attempt at the 15 s
Traces of the model and of real processes showed four causes of a long gap.

| Cause | Change |
|---|---|
| A chain entered at the end of its slow phase, was demoted in the next fast one, and began its wait again | The wait counts from the first deferral since the chain's last proposal. After 4 s, a backlog no longer demotes it |
| Forty entries of up to 128 KiB are six windows, so the last chains entered only then | The chains of a slow phase enter with equal shares of two windows |
| A slow phase committed 3,000 events/s of the other slow chains, so a link that had stalled needed 6 to 10 s to read its blocks | With a straggler, each chain gets one entry |
| The download of a full window made an answer later than the last one, which counted as a stall and allowed a demotion | That no longer applies after the 4 s |

In the model, as means of seeds 21 to 26, with the maximum in parentheses:

| Each on top of the previous | Gap, s | Gaps over 10 s | Events/s |
|---|---|---|---|
| Before | 16.2 (20.3) | 4.7 (17) | 3,530 |
| The first two changes | 14.2 (18.5) | 5.0 (12) | 3,550 |
| One entry beside a straggler | 13.4 (17.6) | 2.0 (3) | 3,460 |
| No demotion for a stall | 13.1 (17.6) | 2.2 (4) | 3,450 |

Not kept: making a shared slow phase exclusive once it has a straggler (15.6 s by itself; 14.8 s with the first change, and 13.8 s with the first two), and admitting the slow chains by age with a limit of 8 s instead of 12 (14.5 s against that 14.8 s, at 3,440 events/s). The first two changes alone gained nothing on real processes: 14.9, 15.9 and 12.4 s became 15.4, 10.2 and 16.8 s. Only the real trace showed the third and fourth causes.

All four on a quiet machine, alternately, with TLS, four times the rate for 20 of 40 s, and nine new seeds (9610 to 9612, 9620 to 9622, 9630 to 9632). All passed the checker, and the generator lagged by 33 to 94 ms at p99.

| | Gap without an outage, s | Median | With an outage, s | Median p50, s | Median drain, s |
|---|---|---|---|---|---|
| Before | 13.4, 14.4, 24.3, 10.2, 11.3, 12.2, 14.1, 17.1, 11.2 | 13.4 | 16 to 35 | 7.5 | 16.3 |
| After | 11.1, 9.5, 11.2, 9.7, 10.8, 10.7, **16.3**, 12.2, 12.5 | 11.1 | 17 to 35 | 8.8 | 18.3 |

Eight runs of nine meet the 15 s, at about 3% of the throughput. The miss was not traced. In the model, the remaining long gaps follow stalls of 6 to 9 s, which are outages in all but name: a poor link gains about 2,200 events/s on a store that commits 3,500, so each second of a stall takes 1.6 s to make up.
