# The burst and the queue's window

## Problem

In `burst.json`, 25 devices commit 40,000 events/s for 5 s. In key scope its p99 was 2.9 to 4.1 s against a target of 2 s. The result was bimodal: on six machines of 8 cores, each with the nodes and the generator, three had 0.13 to 0.19 s and three had 4.1 to 4.6 s.

## Roofline

An event has about 385 bytes, and the busiest device commits about 3,800 per second.

| Limit | What the burst needs |
|---|---|
| Download, 100 Mbit/s | 20 Mbit/s, at 61 B per delivery |
| Upload, 40 Mbit/s | 12 Mbit/s before compression |
| A device's 256 KiB in flight | 180 ms from push to outcome |
| A chain's 1,024 events | 270 ms |
| `ChainWindowSize`, 340 events | 90 ms in the queue |
| **`WindowSize`, 2,000 events** | **50 ms in the queue**, if every event passes through it |
| **One machine's 8 cores** | **About 42 CPU s in the 5 s** on the slower machines, even in a run without a backlog |

## Causes

Temporary builds logged each flush of the sequencer, and each offer at both ends. A late store made itself later in five ways.

| Cause | Evidence in the slow mode |
|---|---|
| One conflict published the rest of its chain, including the 85% of events with an empty scope. The store then committed one window per answer. | The queue held 768 KiB throughout, at 15,000 to 25,000 events/s. An offer changed 1.1% of the events. |
| Each queued event scanned the queue for conflicts. | The sequencer's flushes took 21 to 31% of the leader's loop. |
| An offer waited for the commit of every event that had passed any other. Commits slowed with their size, and the next offer often replaced it first. | 18 to 21 ms of an answer's 78 to 92 ms, and 41 to 48 ms once the window was no limit |
| Each push applied the device's chain and the queue again, about every 10 ms. | Replays took a third of the generator's CPU time, and growing their view 38% of its allocations. |
| The busiest device had its 256 KiB in flight and waited. | With the first four removed, it had up to 6,000 pending events while the leader held none of its events for a third of the time. |

Wrong guesses: that dependents wait for each other's changes; that a device's replay makes up its answer time (it was 9 to 11 ms); and that the window was the only cause. Removing that one alone gained almost nothing on real machines, which were 80 to 95% busy.

## What was built

Unless a row says otherwise, figures are the p99 on two such machines. Their speed drifted by a third within minutes, and other parts of the server changed between rows, so compare only within a row.

| Change | Before, s | After, s | Runs |
|---|---|---|---|
| 1. [Lazy publication](../internal/core/sequencer/doc.go) and an index of the queue by key. Beyond 2 MiB, events were published as before. | 5.0, 5.9 | 4.0 to 5.3 | 2; 4 |
| 2. Beyond 3 MiB, admission stops instead; `is_independent`; the replay view keeps its memory | 4.0 to 5.3 | 3.0 to 4.0 | 4 each |
| 3. An offer's `min_seq` covers only what the queue cannot show for its keys. The generator also stopped rescanning its backlog. | 3.0 to 4.0 | 1.9 to 3.4 | 4 each |
| 4. A push delays the next by 1 ms for every 8 own events that it applied again | Median 2.35; 9 over 2 s | 0.65; 3 over 2 s | 12 each, alternating, with 5 |
| 5. A link that resolves more than 256 KiB in 500 ms may have that much in flight | Median 1.1; 5 over 2 s | 0.65; 3 over 2 s | The same, with 4 |

Change 2 cut the published queue from 768 to about 100 KiB, and a replay from 14 to 3 ms; its parts were not measured apart. Change 3 cut the wait for `min_seq` from 44 to 3 ms. An earlier series of six runs showed less for change 4, from 2.4 to 2.1 s.

In the same series, `GOGC=150` on the nodes gave a median of 0.27 s. Their heaps had grown by 2 GB within the burst, and touching those pages was a quarter of their CPU time. The room for garbage now grows slowly.

`bench/contention` has no noise, and shows the leader's part of changes 1 to 3 alone:

| Option | Before, s | After, s |
|---|---|---|
| `--event-cost 15us` | 5.9 | 1.4 |
| `--flush-interval 100ms` | 6.0 | 1.3 |
| `hot_keys.json`, key scope, three seeds | 1.66 | 1.66 |
| The same in store scope | 2.93 | 2.93 |

## Result

The p99 in seconds. The first two rows ran one after the other on each of five machines. "After" includes other changes to the nodes and the generator.

| Seed | 5001 | 5002 | 5003 | 5004 | 5005 |
|---|---|---|---|---|---|
| Before | 1.56 | 1.18 | 4.45 | 3.95 | 3.89 |
| After | 1.48 | 0.35 | 0.25 | 0.24 | 0.17 |
| With the fix under [Checks](#checks), all on one of those machines | 0.44 | 0.47 | 0.44 | 0.40 | 0.62 |
| The same, with one cluster on a second machine | 1.29 | 0.20 | 0.21 | 0.26 | 0.22 |

Results now spread over the whole range instead of two modes. Some feedback remains: a run with a backlog costs the generator about a third more cores, as each answer replays a whole chain.

A variant makes every event conditional, on a million jobs. Its p99 from commit to outcome fell from 18 and 22 s to 5.8 and 8.9 s on one machine, and was 3.1 to 3.9 s with the nodes on a second. The generator is saturated there, and answers take a quarter of its time. A device could skip the lazy events of its own chain, which was not tried.

`depot.json` in key scope, for 300 s with the same seeds and machines, had a p99 of 0.71, 0.64, 0.68, 0.56 and 0.56 s before, and 0.71, 0.62, 0.68, 0.55 and 0.55 s after. Its poor-link writers had a median p99 of 2.7 and 2.8 s.

## Costs

- On hot keys, a push no longer sees the lazy events, so replacements rose from 88 to 116 for 1,000 events. Latency did not change.
- A whole-store event that arrives behind lazy ones needs one more round trip.
- A replay may see an event without its author's earlier events of other scopes. P6 never covered those. If the reducer fails without them, the answer waits for their commit, or the device is evicted and enters again behind them. No workload or simulated app has such a reducer.
- An event whose replacement widens its scope now loses its position. That keeps scopes constant in the queue, which the index and the order of publication need.

## Checks

With `ALL_SCOPES`, `spec/lazy.pml` holds for three shapes of chains (4 to 14 million states), and each of eight rules is needed. It showed that `queue.pml` had checked the rule for passing only through a widened scope, since at most two of its three events can be queued. The simulator catches four new planted bugs within 220 seeds. In 40,000 seeds, 11,195 had a lazy event and 2,838 a late publication, and every promise held. The released Go SDK passes `burst.json` and `hot_keys.json` against the new nodes, but its burst stays slow (11 s, one run on a busy machine).

**All of these missed a violation of P6**, which an independent review found (commit `ef510ee`). A chain has a conflict, a lazy event and a whole-store event, and another device's event has the lazy one's key. The leader proposed the lazy and the whole-store event in one pass, and no longer counted the latter when it reached the dependent. The model proposes one event at a time, so the rule held there and the code differed from it. `testdata/lazy_order` has the case.

## What did not work

The p99 in seconds on the six machines, one run each, before any of the above:

| Version | a | b | c | d | e | f |
|---|---|---|---|---|---|---|
| Unchanged | 4.1 | 0.13 | 4.6 | 0.19 | 4.4 | 0.13 |
| Three times both windows for events with keys (commit `110d27f`) | 4.0 | 0.25 | 3.9 | 0.26 | 5.0 | 0.12 |
| One log offer before a keyed conflict enters the queue | 4.3 | 2.7 | 4.4 | 5.2 | 4.9 | 1.9 |

A larger window lengthens every replay and every scan. With log offers, a chain passes only one conflict per round trip. Single runs on a busy machine had suggested a gain for both, but one run cannot be told from a change of mode.

After change 3:

| Attempt | Result |
|---|---|
| A device answers the latest offer that it can, and not only the last | 1.9 to 3.2 s against 1.9 to 3.4 (4 runs each) |
| No link counts as slow below 500 ms | 1.8 to 3.0 s against 0.3 to 3.1 (6 each) |
| 1 MiB and 4,096 events in flight | 0.3 to 7.1 s, four of six over 4 s: each answer replays the whole chain |

Not built:

- **Only events with an empty scope are lazy.** That is simpler, but does nothing for an app whose events all have keys.
- **A dependent waits until the lazy event is proposed.** Its chain would again pass one conflict per round.
- **Events that need no replay hold no position.** Others would overtake those with a busy key, and each would then cost a round.

## On the final code
At d3f3efb, five other machines of 8 cores had a p99 of 0.52 to 3.7 s with seeds 7001 to 7005. Alternating on them, the median of 15 runs was 2.2 s,
against 1.5 s in 10 runs of ef510ee, and the generator lagged by 50 to 520 ms in both. Leaving reads out of the scheduler's packet count changed nothing (1.7 s against 1.9).
An interval of at most 10 ms gave 1.4 s. With 6 cores for the nodes and 10 for the generator, the same seeds had 0.16 to 0.23 s, so neither change was kept.
