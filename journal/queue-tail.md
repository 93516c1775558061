# The tail of the rebase queue

## Problem

In store scope, `degraded_node.json` should have a p99 of 1.5 s between fast links, and worst windows of 3 s. After the [first repairs](queue-recovery.md) it had 1.7 to 2.7 s and up to 6.4 s. A healthy depot already had 1.4 s, and `hot_keys.json` took up to 3.2 s to an outcome.

## Method

A temporary build of the leader logged the queue every 200 ms, each eviction and replacement, and each device that held the front for over 100 ms. It ran on virtual machines of 8 cores, with the nodes and the generator together, and in `bench/contention`. **Late** counts the fast links' samples above 1.5 s, per 1,000; the target allows 10. It is a steadier figure than the p99.

`bench/contention` got `--server-delay` and `--move-interval`. It also had an error: a new leader's jump in revisions cost each device 0.3 s of CPU time. The earlier entry's cases with an election include that.

## Causes

| The trace showed | Change |
|---|---|
| Each moved device's events left the queue, which invalidated all behind them. While 140 devices moved, the store committed 190 events in 1.4 s. | The next chain **adopts** unchanged events at their positions. |
| Stalls inflated a poor link's average to 650 ms, so it entered with a round trip of 1.1 s. One held the store for 2.4 s. | A geometric mean, and a longer wait for outliers. |
| An LTE link at 250 ms waited for 1.7 s, or until a better second. That was a fifth of a healthy depot's late samples. | The unit of the limit is at least 1.5 thresholds. |
| In `hot_keys.json`, constant changes demoted a distant link again and again. | Only an eviction demotes. |
| In a long backlog, every slow link's event was older than 4 s, so the backlog rule did nothing. The store drained at 3,000 events/s. | The 4 s grow by 1.5 times the others' wait, and the rule starts earlier. |
| A steady delay between servers counted as a common delay for ever, so averages could only fall: to 7 ms for a link of 100 ms. | That exception is gone. The geometric mean needs none. |
| That delay also multiplied the threshold and the timeouts, although it shifts all round trips equally. | Both have an additive part, and the wait grows with the threshold. |

## Each change by itself

In virtual time, mostly with eight seeds of 120 s of `depot.json`. The references differ, as the changes were made in this order. "Delay" is `--server-delay 30ms --flush-interval 50ms`, and "moves" are three to five per second. Differences under about 1 in late samples, or 5% in a p99, are noise.

| Change | Figure | Without | With |
|---|---|---|---|
| Geometric mean | Late | 5.4 | 4.1 |
| Outliers above 1.6 averages | Late | 4.1 | 3.4 |
| Above 1.3 instead, with moves | Late | 3.3 | 2.6 |
| A unit of at least 1.5 thresholds | Late | 3.4 | 2.0 |
| Adoption, with moves (four seeds) | Late; offers per event | 5.3; 1.42 | 4.3; 1.23 |
| Additive threshold, with delay | Late | 71 | 20 |
| Additive timeout, with delay | Late | 58 | 20 |
| A wait of 4.5 thresholds, with delay | Late | 45 | 20 |
| Demotion only after an eviction | Late | 2.1 | 2.2 |
| The same in `hot_keys.json`, with the additive rules | Outcome p99 | 3,136 | 2,192 |
| 10 ms of credit for each waiting event (two sets of six seeds) | Poor writers' mean p99 | 7,717; 8,133 | 7,216; 7,611 |
| Old events wait for a backlog too, after 6 s without a leader (four seeds) | Late, mostly at the leader | 40 | 33 |
| A backlog from one window instead of 1.5, with delay | Late; all p99 | 33; 3,440 | 27; 3,584 |

The model understates adoption, because it moves a faulty node's devices all at once. On real processes, the slow disk's worst window went from 3.5 and 3.9 s to 1.4 and 1.3 s with the first prototype, which also had the first three changes.

## All changes together

Medians of seeds 21 to 27, before → after. The cases without flags are those of the earlier entry.

| Case | All p99 | Fast p50 | Fast p99 | Late |
|---|---|---|---|---|
| Depot | 2,576 → 2,416 | 442 → 390 | 1,480 → 1,160 | 9.4 → 1.6 |
| Three moves per second | 3,568 → 2,704 | 516 → 406 | 1,736 → 1,160 | 17 → 1.8 |
| Delay | 3,376 → 3,728 | 724 → 684 | 1,880 → 1,848 | 40 → 29 |
| 60 µs per event | 4,960 → 5,344 | 876 → 732 | 2,608 → 2,128 | 154 → 111 |
| Pause | 5,024 → 4,080 | 732 → 532 | 3,536 → 2,576 | 205 → 113 |
| Node 300 | 5,920 → 5,280 | 620 → 572 | 4,768 → 3,568 | 173 → 137 |
| Node 800 | 4,704 → 4,576 | 482 → 454 | 2,832 → 2,800 | 85 → 77 |
| Majority | 7,136 → 6,240 | 580 → 498 | 4,448 → 3,792 | 175 → 135 |
| Slow leader | 4,448 → 4,320 | 474 → 462 | 2,384 → 2,384 | 87 → 88 |
| Silent leader | 3,856 → 3,760 | 442 → 418 | 1,992 → 1,880 | 39 → 32 |
| `hot_keys.json` | 2,352 → 1,880 | 668 → 724 | 1,400 → 1,288 | 6.8 → 2.7 |
| The same in key scope | 1,608 → 1,560 | 207 → 207 | 756 → 764 | 0.4 → 0.1 |
| Regional store of `storm.json` | 2,064 → 2,096 | 274 → 258 | 884 → 764 | 0.8 → 0.3 |
| `bad_links.json` | **6,048 → 10,176** | 298 → 298 | 3,184 → 1,304 | 102 → 2.3 |
| The same in key scope | 1,816 → 1,816 | 79 → 79 | 181 → 181 | 0 → 0 |

`bad_links.json` in store scope is the price: its slow writers' p99 rises from 8.9 to 12.6 s. It came with the stricter outlier rule and the longer average, so its narrow links probably now wait until they have received a burst, where the whole store used to wait with them.

## What failed

Each was a few lines in a prototype, and is not in the history.

| Idea | Result |
|---|---|
| Demote a whole node's devices by their median excess delay | Node 800: 78 → 75 late. Majority: 136 → 152. |
| Probe all queued devices shortly before a timeout, to demote the stalled ones at once | 3.2 → 2.5, 2.8 → 2.8 and 3.8 → 3.2 late on three sets of seeds, for 7% more offers. Nothing with delay or in Node 800. |
| Probe a link without a recent answer before it enters a long queue | Silent leader: 38 → 35. Node 800: 78 → 88. For unknown links only: 19 → 16 after a shorter election, and nothing after a handover. |
| Keep a moved link's average | Node 800: 78 → 84. |
| Weight a link's first samples more | No gain. After a backlog, it set the poor links' averages to 1.2 s. |
| An average over 2.5 s instead of 5 | Node 300 gains, but poor links count as fast after one good second: 3.3 → 3.8 late. |
| A backlog from 0.8 windows (`597256c`) | 2.8 → 2.1 late, but with delay the p99 of all devices went from 3,440 to 4,192. |
| Slow links enter in one of every 5 s of a backlog (`85fd415`) | In a storm at full size, overloaded depots had a p99 of 100 s beside a p50 of 15 to 20 s. In the model, with 80 ms on each hop and a tenth of the devices 300 ms later, slow writers had 56 s, against 38 s with the relative bound and 55 s before all changes. The storm was not traced. |
| Twice the window | Silent leader: 41 → 41. In that overloaded model, the p99 of all devices went from 34 to 17 s. But with 100 µs per event, the fast p99 went from 17 to 34 s. A window that follows the servers' delay was not tried. |
| Offers 40 µs apart for each queued event, to save replays | Real processes: 11 → 20 and 10 → 8 late, following the generator's lag. |
| Leaderships leave after 1 s of processor or disk outliers | The CPU limit's worst window rose from about 2.4 s to 3.3 and 5.0 s. |

## Safety

An adopted event keeps its position, version and proof, as if its old chain had committed it and the new one had continued past the duplicate. It takes the base of the new push. A closed chain accepts no message, so the grace period equals a late disconnect.

`spec/queue.pml` has the reconnect in a search of its own, and fails without the comparison of versions. Together with a leader change and two changes it also passed, but needed 7 GB. The simulator catches the planted bug `adopt_changed_version`; about one seed in twenty has an adoption.

## Results on real processes

One machine of 8 cores for each run. All passed the checker. The later versions also detect faults sooner, so only the second row shows the queue's gain alone.

| `degraded_node.json` | Seeds | Whole run, p99 in s | Worst window, latency |
|---|---|---|---|
| Before | 108, 109 | 3.38, 1.86 | 8.6, 3.9 |
| The first prototype | 108, 109 | 1.85, 1.48 | 4.3, 3.4 |
| `597256c`, two runs each | 108, 109 | 1.59, 1.48; 1.42, 1.46 | 3.3, 3.2; 2.7, 2.4 |
| `6db2ce4` | 701 to 703 | 1.45, 1.34, 1.32 | 2.7, 3.0, 3.0 |
| `8883756`, which adds the relative bound | 701 to 703 | 1.43, 1.45, 1.37 | 3.5, 2.6, 3.2 |

The margin is about as large as the difference between two runs of one seed. Runs whose generator lagged by over 12 ms at p99 had 1.6 to 2.2 s.

For 300 s of `depot.json` with seeds 121 and 122, `597256c` took the p99 between LTE links from 1.37 and 1.50 s to 1.11 and 1.26 s. That of all devices went from 2.48 and 3.57 s to 2.61 and 3.63 s, and the poor writers' from 8.8 and 8.6 s to 8.1 and 8.6 s. So only the fast links gain in a healthy depot; the lower figures of the other seeds are mostly due to those seeds. With the generator on two cores for 60 s, the LTE p99 went from 1.34 to 1.11 s, and that of all devices from 2.19 to 2.32 s.

## What remains

The bandwidth cap has the worst window of every run in that table but one, and about a third of the late samples. It hits the node with 55 to 60% of the devices. These cannot answer an offer in time until they have moved, which starts after 1.6 s; a quarter are still there after 2.3 s, because the request to move waits in the full link. An event from 0.3 s before the fault therefore needs 0.3 + 2.3 s, and then 0.4 to 0.9 s in a queue that receives 2,500 such events at once. Only the last term is the queue's.

The window holds one second of a depot. Where delay between servers or slow devices keep events queued for longer, the backlog grows without bound, as before.
