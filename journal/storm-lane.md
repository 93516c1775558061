# What a storm's budget is spent on

## Problem
99% of a storm's devices should have caught up in 40 s, and took 74 to 109. Nodes [encoded four times the needed events](storm-tail.md#what-stands-in-the-way) in the fleet, which I expected to be the cause. It was a tenth of the cost.

Unless stated, figures are single runs on a busy 32-core EPYC guest, whose speed changed by a quarter between runs. They use `fleet_slice.json` in key scope with TLS, shorter preloads and no kill. Counts of events and bytes are reliable, and times are not. Every such run passed the checker.

## The devices' own topics
A returning device [asks for the topics](own-topics.md) of its own events in the backlog, which is new since 0.4.0. The node read each block for that through the lane, and charged it as if it were sent: 109 B for each event, beside the 53 of the stream. By those rates it was two thirds of the charge for reads, and almost no work at all, since the blocks were cached and had no topics. A block with topics was decoded for each device, for 0.5 ms, and that was not charged.

Now a cached block without topics needs no admission. The authors of one with topics are decoded once, kept in its cache entry, and charged. No workload of a storm has topics, so only a test covers that half.

## Encodings by cause
`lineal_gateway_catch_up_encoded_events_total` has the label `cause`. Thousands of events, for backlogs of up to 100,000:

| Cause | Four stores, three nodes, before | Five stores, six nodes, with a kill, after (three runs) |
|---|---|---|
| Needed: each backlog once | 417 | 520 |
| `aligned` | 417 | 587, 655, 723 |
| `cursor`: from the cursor of a long backlog | 161 | 25, 59, 79 |
| `recent`: the devices' uploads at the head, and a depot's lagging readers | 267 | 271, 365; the third run ended early |

- **`cursor`.** The first readers on a node look like lone ones, and so do those on a node that only relays the store. Their streams came first, in the seconds with the least spare time, and took 300,000 events in one run with six nodes. A busy node now gives a long backlog aligned streams only. I first cancelled such a stream once 16 readers had arrived. That left 50,000 events and did nothing for relaying nodes, so I removed it.
- **`recent`.** Each node encodes the head for itself, as it does the live frames. Below 16 readers, each also continued with a stream of its own, so the cost grew with the lagging readers. That fits the fleet's 4 times a depot's rate on each node, but I did not run the fleet. Now a node that is busy, or has over four readers, starts no stream at an event that another holds. A busy node also waits for a lone device's first `Progress`, so a backlog of two blocks is not encoded.
- **`aligned`.** The excess is the started part of encodings that an idle node has [taken over](storm-tail.md#delegating-an-encoding): 23 of 35 streams in one overloaded run. I left that.

| Option | Verdict |
|---|---|
| Never encode an event twice | An idle node would send a poor link up to 450 KB more, to save 0.004 cores. Not built |
| Share the head's streams between nodes | For 83 readers, a short stream costs about what stored blocks do. It would save 0.4 of a storm's 14 s. Not built |

## Slow links first
All readers of a store waited in one queue. A turn gave a fast link 256 KiB and a poor one 36 KB, so poor links, which need 15 s at their full rate, mostly began when the others had finished.

| Queue | From the end of the lane's queue to the p99 |
|---|---|
| One for all readers | 16 s |
| An equal share of bytes for each | 13 s, and 12 s with six nodes |
| **One share for each link below 512 KiB/s, and one for all others** | 9 s; in another run, the p99 was 4 s after a queue that outlasted the load |

The rate is that of one envelope, round trip included. So on a saturated node, fast links with a long round trip probably count as slow too, which tends towards equal shares: one such run had its p99 25 s after the load. Subtracting the round trip would instead starve a poor link whose first ping was late. Larger envelopes might separate them, and were not tried.

## Result
Scale 0.025, three nodes on three cores, and the generator on five, where it was a bottleneck in every run:

| Version | Catch-up p50, s | p99, s | Events encoded |
|---|---|---|---|
| 0.4.0 | 38 | 57 | 1,084,000 |
| Before, at 44b0d711 | 44 | 61 | 985,000 |
| Topics | 31 | 46 | 1,056,000 |
| And equal shares | 35 | 52 | 998,000 |
| And the first rules for encodings (two runs) | 26, 28 | 41, 49 | 911,000, 852,000 |

Only the gain of the topics is beyond the noise. [The budget](storm-budget.md) has six nodes, and what still stands in the way.

Other workloads, with and without these changes and the [reverted budget](storm-budget.md), on two cores:

| Workload | Without | With |
|---|---|---|
| `catch_up.json` with TLS: catch-up p99, s (two runs) | 6.6, 5.7 | 5.7, 5.3 |
| `depot.json` in key scope: p99, ms; on poor links; bytes per delivery | 884; 3,344; 61 | 892; 3,472; 61 |
| `overload_wide_reconnect.json`: catch-up p99, s; the bystanders' worst window, s | 14.2; 3.6 | 11.9; 1.5 |
