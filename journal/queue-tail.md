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
| In a long backlog, every slow link's event was older than 4 s, so the backlog rule did nothing. The store drained at 3,000 events/s. | The rule counts from the start of the backlog, and starts earlier. |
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
| The backlog's own age, after 6 s without a leader (four seeds) | Late, mostly at the leader | 40 | 33 |
| A backlog from one window instead of 1.5, with delay | Late; all p99 | 33; 3,440 | 27; 3,584 |

The model understates adoption, because it moves a faulty node's devices all at once. On real processes, the slow disk's worst window went from 3.5 and 3.9 s to 1.4 and 1.3 s with the first prototype, which also had the first three changes.

## All changes together

Medians of seeds 21 to 27, before → after. The cases without flags are those of the earlier entry.

| Case | All p99 | Fast p50 | Fast p99 | Late |
|---|---|---|---|---|
| Depot | 2,576 → 2,576 | 442 → 398 | 1,480 → 1,192 | 9.4 → 1.6 |
| Three moves per second | 3,568 → 2,896 | 516 → 406 | 1,736 → 1,160 | 17 → 1.9 |
| Delay | 3,376 → 3,504 | 724 → 692 | 1,880 → 1,688 | 40 → 24 |
| 60 µs per event | 4,960 → 5,152 | 876 → 788 | 2,608 → 1,944 | 154 → 64 |
| Pause | 5,024 → 4,384 | 732 → 516 | 3,536 → 2,704 | 205 → 133 |
| Node 300 | 5,920 → 5,024 | 620 → 564 | 4,768 → 3,280 | 173 → 128 |
| Node 800 | 4,704 → 4,640 | 482 → 454 | 2,832 → 2,800 | 85 → 79 |
| Majority | 7,136 → 6,368 | 580 → 498 | 4,448 → 3,824 | 175 → 135 |
| Slow leader | 4,448 → 4,384 | 474 → 462 | 2,384 → 2,320 | 87 → 86 |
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
| Twice the window | Silent leader: 41 → 41. |
| Offers 40 µs apart for each queued event, to save replays | Real processes: 11 → 20 and 10 → 8 late, following the generator's lag. |
| Leaderships leave after 1 s of processor or disk outliers | The CPU limit's worst window rose from about 2.4 s to 3.3 and 5.0 s. |

## Safety

An adopted event keeps its position, version and proof, as if its old chain had committed it and the new one had continued past the duplicate. It takes the base of the new push. A closed chain accepts no message, so the grace period equals a late disconnect.

`spec/queue.pml` has the reconnect in a search of its own, and fails without the comparison of versions. Together with a leader change and two changes it also passed, but needed 7 GB. The simulator catches the planted bug `adopt_changed_version`; about one seed in twenty has an adoption.

