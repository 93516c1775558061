# A queue policy for all devices

## Problem

The queue's ten rules for slow links ([contention](contention.md)) were tuned on the latency between fast links. Over all devices, a depot's p99 was 9 s, and that of `hot_keys.json` 22 s, because a steady 550 ms link entered only after aging. With a tenth of the writers on poor links, a p99 of 3 s needs about 92% of their events within 3 s.

## Method

`bench/contention` now measures every receiver and the time to an outcome, at 77 bytes per event. Unless noted, figures are ms from commit to visible, for `depot.json` in store scope: the median of seeds 11 to 13, 120 s, 5 µs per event. Any change reshuffles a run, so differences under 10% are noise.

## Admission alone

| Policy | All p99 | Fast p50 | Fast p99 | Poor writers p99 |
|---|---|---|---|---|
| Groups, as released (`9324064`) | 8,640 | 262 | 1,144 | 17,536 |
| Groups, with the best compromise of four other settings | 4,128 | 370 | 1,448 | 10,688 |
| Everybody enters at once | 7,712 | 1,496 | 5,664 | 15,040 |
| A limit that grows with the square root of the wait | 3,856 | 700 | 2,128 | 11,328 |
| That, and faster links join whoever enters | 5,664 | 1,064 | 3,152 | 16,512 |
| That, at most once a second | 4,384 | 748 | 2,704 | 11,584 |
| Slow links never enter (the floor for fast links) | | 239 | 972 | |

Wrong guess: that links which enter together share one wait. A poor link's round trip is drawn anew each second, so some member of each group is evicted or changes an event, and each such failure costs the members behind it another slow round. The joining and periodic variants were a few lines each in a prototype, and are not in the history.

## Demotion

A trace of the wait limit showed a poor link's event in the queue for 700 ms, over two of its round trips, and a poor link at the front for two thirds of the time. Single long stops were rare. The cost was the repeated rounds.

After a change, everything behind it needs a new replay anyway, so reordering that part is free. Slow links now move behind the fast ones then, by the existing path of an eviction. Those that have stalled meanwhile fail their readmission, and never reach their timeout. The rows below have compressed uploads and a first push of 64 KiB.

| Each on top of the previous | All p99 | Fast p50 | Fast p99 | Poor writers p99 |
|---|---|---|---|---|
| Wait limit | 4,448 | 604 | 2,768 | 12,224 |
| Up to 3 demotions | 3,088 | 414 | 1,544 | 10,304 |
| Only after a threshold in the position | 2,928 | 454 | 1,224 | 7,584 |
| Up to 100 demotions | 2,736 | 426 | 1,032 | 7,904 |
| The limit's unit is the link's own average; two timeouts are tolerated | 2,864 | 446 | 1,368 | 7,904 |
| Several probes outstanding | 2,768 | 434 | 1,320 | 7,392 |
| No admission while an answer is 1.1 times as late as the last, instead of 1.5 | 2,640 | 430 | 1,320 | 7,520 |

The link's own average costs the depot's fast p99, but a steady link gains nothing by waiting for a better moment: `hot_keys.json` went from 4,704 to 2,128 in store scope, and from 4,512 to 1,720 in key scope (one seed, without demotion). The last two rows are each within the noise, and add no rule.

Without demotion, a `SlowWait` of 1.4 s comes close (3,088, 398, 1,848), but at 0.7 s, which distant links need, it has 3,984, 748 and 3,248. Demotion costs `hot_keys.json` in store scope, where changes never stop: 1,864 without, 2,384 with (three seeds).

| Tried with demotion, and not kept | All p99 | Fast p50 | Fast p99 | Its reference |
|---|---|---|---|---|
| Admission only in 0.3 s of every 0.93 s | 3,824 | 422 | 1,256 | 2,864, 446, 1,368 |
| Faster links join whoever enters | 3,280 | 548 | 1,272 | the same |
| A linear limit | 2,896 | 486 | 1,416 | the same |
| A threshold of 1.6; 2.5 medians | 2,800; 2,864 | 434; 466 | 1,496; 1,144 | the same |
| Not sorting the entrants by round trip (so the sort is gone) | 2,896 | 450 | 1,288 | 2,928, 454, 1,224 |
| No staging | 3,184 | 462 | 1,448 | the same |
| The time since the last commit counts as waiting | 3,568 | 540 | 2,224 | 3,088, 414, 1,544 |
| The link's minimum as the unit | 2,928 | 430 | 1,304 | 2,576, 422, 1,240 |

The minimum was better for `hot_keys.json` in key scope (1,288 against 1,704), but needs another estimator.

## Key scope

Keyed events of slow links used to enter at once, with a timeout shorter than their round trip. Under the common rules, `hot_keys.json` went from 4,048 to 1,704 and its fast p50 from 524 to 199. Two mistakes on the way:

- A chain that had once met a contended key stayed outside until its limit was reached. In `bad_links.json`, slow writers went from 3,056 to 7,776. The search is now repeated after each answer: 2,960.
- An empty queue admitted everybody. But an eviction empties the queue, so a device that answers only probes held the store for 93% of the time. `TestFaultyDeviceGetsBoundedShare` found that.

## Workloads that it was not tuned on

All p99, fast p50 and fast p99; one or two seeds.

| | Groups | Now |
|---|---|---|
| Regional store of `storm.json` | 6,272, 195, 808 | 2,132, 250, 958 |
| Depot, all devices pause for 0.7 s every 10 s | 8,080, 278, 1,320 | 2,944, 472, 1,568 |
| Depot, 40 µs per event | 6,432, 298, 1,112 | 3,056, 612, 1,336 |
| `bad_links.json`, store scope | 10,944, 274, 1,736 | 8,512, 294, 3,472 |
| Depot, key scope | 668, 70, 173 | 668, 70, 173 |

The fast p99 of `bad_links.json` doubles. Its narrow links probably enter while they are seconds behind; that was not traced.

## Safety

A demotion is an eviction without a timeout, which `spec/queue.pml` already allowed. The model now also has probes, and answers that arrive after their event has entered again, in a search without a leader change: both together passed 3 GB. The simulator catches the planted bugs `keep_replays_after_demotion` and `starve_slow_writer`.

## Results

In virtual time, five new seeds of 300 s give these medians, and maxima: all p99 2,544 (3,824), fast p50 442, fast p99 1,352 (1,592), poor writers p99 7,264 (8,160). Compressed uploads with a first push of 64 KiB are part of that: on seeds 11 to 13, they took the poor writers from 9,152 to 7,520. A head start for backlogs and a slower growth of the limit were within the noise.

On real processes, one run each, on a shared machine. All passed the checker.

| Run | Generator's lag p99 | All p99 | Outcome p99 | LTE p50, p99 | Slow writers p99 |
|---|---|---|---|---|---|
| `hot_keys.json`, key scope, `SlowWait` 0.8 s | 9 | 1,704 | 1,976 | 225, 932 | 2,008 |
| The same in store scope | 4 | 2,288 | 2,512 | 676, 1,608 | 3,824 |
| Depot, seed 11, 90 s, 121 bytes per delivery, `SlowWait` 0.8 s | 4 | 3,312 | 2,768 | 438, 1,368 | 15,552 |
| Seed 31, 300 s, 71 bytes, first push of 16 KiB | 32 | 3,664 | 3,184 | 474, 1,592 | 13,632 |
| Seed 32, 64 KiB | 129 | 3,600 | 3,536 | 532, 2,640 | 8,896 |
| Seed 31 | 173 | 4,896 | 4,640 | 564, 2,960 | 16,512 |
| Seed 33 | 358 | 7,072 | 7,072 | 628, 5,920 | 15,808 |
| Seed 34 | 362 | 10,560 | 10,560 | 924, 6,112 | 40,192 |

The machine was overloaded in the last four, and the latencies follow the generator's lag. Quiet runs of six new seeds at 1f7ed9a had a median p99 of 2,544 ms, and six more on separate machines at 99ba450 had 2,576. The policy may amplify such pauses: a common delay raises the threshold, which admits every poor link, and repeated timeouts lengthen the wait. The groups were not run under the same load.
