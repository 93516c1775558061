# A window that follows the rate of commits

## Problem
A store commits one window of the rebase queue in each round. The window held one second of a depot, and [extended](queue-long-backlogs.md) only while the slow threshold was below 300 ms and the store committed under 2,900 events/s. So it stopped extending just when rounds got long. In 0.4.0 the depots' p99 on fast links was 14 s in the fleet, and 6.8 to 27 s in the slice.

## Method
A temporary build logged each store's queue twice a second, on real processes and in `bench/contention`. That model got `--generator-cores`, which runs all devices on shared cores at the costs of the harness's profile, because a larger window had once halved the rate of such devices. Unless noted, figures are the fast links' p99 in seconds for 50 s of `depot.json` in virtual time. Means of two to four seeds differ by about 20% between variants that are alike.

| Case | Flags besides `--flush-interval 32ms` |
|---|---|
| Slow commits | `--event-cost 5us --server-delay 80ms --stall-share 0.4 --min-stall 40ms --max-stall 60ms` |
| Some stalls | `--event-cost 5us --server-delay 40ms --stall-share 0.1,0.1,0.1`, and flushes every 64 ms |
| Stalls | `--event-cost 20us --server-delay 30ms --stall-share 0.2,0.2,0.2` |
| Long stalls | `--event-cost 10us --server-delay 30ms --stall-share 0,0.3,0.3 --max-stall 1500ms` |
| Slow devices | `--event-cost 60us --server-delay 30ms` |
| Generator | `--generator-cores 0.9 --server-delay 10ms` |
| Burst | `--event-cost 5us --server-delay 40ms --burst-factor 6 --burst-duration 3s`, and flushes every 64 ms |
| Generator and burst | `--generator-cores 1 --server-delay 10ms` with that burst |
| Overload | `--event-cost 5us --burst-factor 4` for 30 s, and flushes every 20 ms |

## Causes and changes
Each was measured beside the changes that existed at the time, so the references differ.

| The trace showed | Change | Its own gain |
|---|---|---|
| The window fell to 768 KiB whenever the threshold passed 300 ms | **It extends by two seconds of commits,** up to three times its size. It grows in each round that it limits, and a device that keeps up with the log replays it in about two seconds | Stalls 13.9 → 4.7. Some stalls 9.7 → 3.0. Slow devices 17.0 → 8.0. **Generator 16.8 → 25.3** |
| A larger window raised the size from which a store has a backlog, so it throttled late, and its poor links waited 10 s for their first phase | Backlogs and deferrals count from the window without that extension | Generator 20.5 → 10.5. Overload's longest wait 19.2 → 14.0 |
| A device had one push of 16 KiB in each turn, and all had equal shares. The busiest fell further behind until the others had caught up: a p99 of 47 s beside a p50 of 11 | **`Deferral.push_size`** allows 128 KiB, and **entries are proportional** to the chains' sizes | Generator and burst 38.9 → 29.8. Burst 17.9 → 13.8. Stalls unchanged. The size alone: 39.4 and 14.8 |
| A long replay made all queued devices late, but the links outside the window kept the threshold low. Up to 106 were evicted in 0.5 s, and 150 counted as slow | The threshold also follows **the median of the latest 16 answers** of fast links | Generator 10.5 → 7.7. With all later changes: 10.2 → 8.4, and 12% more commits with the burst |
| With a starved generator, 10 to 45 evictions a second each began a round that the next stall interrupted. Nothing committed for 4 s | **Six late fast links get 1.7 s** | Long stalls 6.4 → 5.3. Generator 10.1 → 5.7. Stalls 5.1 → 6.6, and a silent node 2.1 → 2.2 |
| Phases that waited for poor links published 2,304 KiB, which takes such a link 1.2 s | Those phases extend only up to 4,000 events/s | Overload's worst seed 20.4 → 14.8 s of waiting |
| By reading: a busy host makes the links between nodes count as slow, so a new leader assumes a congestion, and then halves its window for each commit of over 200 ms. A quarter of the slice's samples had one | An excess below 1 s counts only if **every commit of 0.5 s** has had it | Only a test shows it; no traced run had that flag at its election |

The rate counts an event at the middle of its time in the queue. Counted at its commit, a window looked like a high rate just when the next one entered, and rounds of 5 s kept it at 2.6 times its size instead of 1.7.

**A wrong guess: that the rate could replace the growth with a constant delay.** On real processes with commits of 80 ms, the p99 rose from 2.8 to 4.0 s to 3.7 to 5.0 s. The usual queue of such a store counted as a backlog, so it was throttled. That growth is back: Slow commits went from 4.3 to 3.6, and 150 ms on each hop from 7.6 to 5.3.

## What failed
| Idea | Result |
|---|---|
| Six times the size | Stalls 5.7 against 4.4 with three times. Overload's longest wait 19.9 s against 15.1 |
| Two seconds of commits as the whole window | Generator 6.3 against 7.7, but Stalls 6.3 against 4.7 and Slow devices 8.4 against 4.4. Real devices have their own processors |
| Three seconds | Within the noise |
| The latest answers raise the threshold even below its usual value, or threefold | A healthy depot 1.28 and 1.64 against 1.17, because more slow links enter |
| They raise only the timeouts | Generator 13.6: fast links still count as slow |
| Offers 50 µs apart for each queued event | Half the offers, but Stalls 7.5 against 5.2 |
| Fast phases of 20 windows | Burst 6.7 against 9.7, but Overload's longest wait 18 to 23 s |
| No exclusive phases | Generator and burst 61 against 41 |
| Holding a common delay's timeouts three times as long | Long stalls 6.9 against 6.4 |
| An average of at most two or three times the latest sample, as a real backlog had left the threshold at 460 ms for 30 s | No gain in the model; not tried on real processes |

Probing for the best size by the measured rate, as BBR does, was not built. The rate of half a second varies between 0 and 15,000 events/s at one size.

## Result
Means of six new seeds, before → after:

| Case | Fast p99 | All p99 | Events/s |
|---|---|---|---|
| A healthy depot | 1.3 → 1.3 | 2.9 → 2.9 | 1,990 → 2,010 |
| Slow commits | 3.4 → 3.6 | 6.0 → 5.5 | 2,020 → 2,020 |
| 150 ms on each hop | 6.8 → 5.3 | 9.1 → 6.7 | 2,050 → 2,060 |
| Some stalls | 8.7 → 3.7 | 10.7 → 6.1 | 1,950 → 2,000 |
| Stalls | 19.3 → 4.7 | 20.4 → 7.3 | 1,680 → 1,960 |
| Long stalls | 18.1 → 7.4 | 19.1 → 11.7 | 1,620 → 1,960 |
| Slow devices | 19.6 → 5.6 | 20.1 → 7.8 | 1,780 → 1,960 |
| Devices with 150 µs | 53.6 → 38.8 | 54.8 → 41.5 | 1,160 → 1,280 |
| Generator | 20.5 → 6.7 | 24.8 → 8.6 | 1,730 → 1,930 |
| Burst | 26.2 → 13.2 | 27.5 → 18.4 | 2,580 → 2,760 |
| Generator and burst | 45.9 → 30.3 | 47.3 → 35.5 | 1,860 → 2,140 |
| Overload | 30.5 → 28.9 | 30.5 → 29.1 | 3,520 → 3,610 |
| 8 s without a leader | 11.3 → 10.7 | 14.0 → 15.1 | 1,970 → 1,990 |
| `hot_keys.json` | 1.3 → 1.3 | 2.0 → 2.0 | 1,300 → 1,300 |
| `bad_links.json` | 3.0 → 3.8 | 8.5 → 7.8 | 750 → 750 |

On real processes, three alternating runs of 70 s on an otherwise idle machine, with all loads side by side. "After" lacks the return of the growth with a constant delay. Its virtual processors waited 30, 62 and 44 s for their host, against 37, 2 and 11 s before. All passed the checker.

| Fast links' p99, s | Before | After |
|---|---|---|
| A depot | 1.5, 1.4, 1.6 | 1.5, 1.6, 1.4 |
| A kill, and followers with syncs of 40 ms | 1.6, 1.5, 1.7 | 1.8, 1.8, 1.5 |
| The same, all devices | 3.9, 3.4, 4.2 | 5.0, 5.0, 4.3 |
| 40 ms of delay on each node, and half a processor for the leader | 4.0, 2.8, 3.4 | 3.7, 5.0, 4.8 |
| Six times the rate for 3 s, with 30 ms of delay | 23.2, 16.8, 15.8 | 11.1, 17.8, 10.6 |
| Four times the rate for 3 s, with the generator on one core | 50.9, 45.8, 26.8 | 12.0, 17.8, 16.8 |
| A shortened slice: one depot, four nodes on three cores, a kill and the storm | 13.9, 2.2, 11.1 | 7.8, 8.1, 4.7 |

With 20 Mbit/s on each node for 20 s, one pair on a busy machine had 43 → 35 s. One slice on a busy machine, whose generator lagged by 1 s, had 42 s with the first changes. Its trace led to the longer timeout.

## Cost
- At four times a depot's rate, the longest wait of a connected device rose from 10.4 to 12.0 s in the mean of 24 seeds. Two exceed 15 s, against none ([K18](k018-store-scope-livelock.md)). Replacements rise from 9 to 16 for 1,000 events, because larger pushes wait longer.
- `bad_links.json` has a higher p99 on fast links, and a lower one over all.
- Devices of 0.4.0 ignore `push_size`, and keep their pushes of 16 KiB.

## What stands in the way
- **The slice's 3 s.** Its nodes used 2.7 to 2.9 of their three cores. In the model, a depot without any backlog has 3.6 s with Slow commits or Some stalls. A round takes as long as the slowest of 280 answers, and each change ahead needs another.
- **A healthy depot stays at about 2.4 times its limit.** This table has the time for which each kind of answer held the queue's first event, in 100 s. A slow link's first answer makes the median, and the round after an eviction makes the tail. [Earlier attempts](queue-near-the-limit.md) bound what any scheduler can gain there, so none was repeated.

  | Waiting for | Healthy: all; beyond an age of 0.7 s | Some stalls: all; beyond 1.2 s |
  |---|---|---|
  | A fast link's first answer | 14; 0 | 3; 0 |
  | A slow link's first answer | 54; 2 | 20; 2 |
  | A slow link, after a replacement | 13; 1 | 34; 8 |
  | A fast link, after a replacement | 6; 0 | 17; 3 |
  | Any link, after a removal | 17; 5 | 32; 17 |

- **A backlog of over about 25,000 events outlasts 15 s.** A poor link carries 4,900 events/s, and the store pauses for those links, so it gains about 1,500 events/s on a depot's load. On the real burst above, 18,000 to 35,000 pending events took 20 to 40 s.
- **Saturated devices.** With the generator on one core, a backlog only levels off. Replays take 39% of that core.
- **Returning writers of the regional stores.** In the shortened slice, the slowest 1% of their events spent 1.4 to 1.8 s in the queue, and 1.8 to 2.0 s before. Their p99 is 17 to 32 s, and in a traced run 92% of that 1%'s time was the download. The fleet's 7 s came with generators that lagged by 0.5 s, and were not reproduced.
