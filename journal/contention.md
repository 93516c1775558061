# Contention: the rebase queue

## Problem

P6 lets an event commit only if its author replayed it on everything before it in its scope. With plain rejection that is one push per round trip. The starting point was a simulation without CPU or bandwidth costs (2,000 events/s offered by 300 writers, commit to acknowledgement, office and LTE links):

| Protocol | Steady 60 ms: events/s, p99 | Depot links: events/s, p50, p99 | Starved of 300 |
|---|---|---|---|
| Reject and retry | 1,223, unbounded | 481, unbounded | 227 |
| Retry with backoff | 996, unbounded | 536, unbounded | 205 |
| Exclusive turns, FIFO | 1,980, 18.7 s | 1,999, 12.3 s, 23.8 s | 1 |
| Rebase queue, store scope | 1,996, 298 ms | 1,991, 556 ms, 2.4 s | 0 |
| Rebase queue, key scope | 1,995, 73 ms | 1,995, 52 ms, 215 ms | 0 |
| Network floor | 1,995, 73 ms | 1,995, 52 ms, 208 ms | 0 |

The target for store scope is p50 0.5 s and p99 2 s from commit to visible, so the queue had to beat its own model, and without knowing each link's class.

## Structure

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a device learn what is ahead? | The queue is published in the store's shared frames. An offer only names a revision. | Events in each offer: 300 different encodings of nearly the same bytes, and no shared compression. |
| How does the leader know what a replay saw? | Each queued event records the revision of the last change that affects it. | A hash of the expected prefix is neat for the whole store, but keys would need a second mechanism. |
| How does a push name its predecessors? | By position in a chain on one connection. Only the author changes versions, and it sends the changes in order. | An ID and version in every push: more bytes for the same guarantee. |
| What does a duplicate do to the rest of a chain? | Ends it. The device pulls and starts again. | Keeping it as a barrier inside the chain: more states for a rare case. |
| Exclusive turns over WebSocket? | No, HTTP only. | A held HTTP request costs the same round trips, and the device protocol stays smaller. |

Two rules are not in the original design. A replacement or drop keeps the **original's scope** for ordering, because the decision depended on it. And an event that **passes** another invalidates the whole-store and multi-key events behind both, since they saw the other order. `spec/queue.pml` fails without either the widening rule or the passing rule. Its first counterexample was an error in the model: it required the latest replay to match, although an earlier replay with the same result is proof enough.

The client also replays on the queue before its **first** push, so that its version rarely changes later.

## Tuning

`go run ./bench/contention workloads/depot.json` runs the production sequencer in virtual time with the workload's links, including bandwidth. Figures are commit to visible in ms, store scope, one run each. Runs are deterministic, but any change reshuffles them: differences under about 20% in p99 are noise.

The first version ran 300 real client state machines and took 7 CPU seconds per virtual second, which cost one 8-minute sweep. Modelled devices on shared snapshots take 0.3, with similar results (p50 564 and 588, p99 3,024 and 3,120 for the same settings).

### First policy: the design's rules as written (35 s, seed 2)

Timeout 1.5 round trips plus 40 ms, slow links by their average round trip, a group every 3 s, window of 300 entries.

| Change, by itself | p50 | p99 | Evictions per 1,000 events |
|---|---|---|---|
| None | 932 | 5,536 | 31 |
| Up to 16 offers outstanding | 588 | 3,120 | 23 |
| That, and a 150 ms margin | 788 | 3,792 | 7 |

Wrong guess: that tight timeouts keep rounds short. About 4% of LTE links exceed such a timeout in any second. Each eviction restarted the round for everyone behind, and the device came straight back to be evicted again.

### Second policy: admission by the current round trip (35 s, seed 2)

A link's latest round trip predicts the next one better than its average. A device that is slow now, or has an overdue offer, stays outside the queue and gets probes: offers that hold no position. Timeouts can then be generous, since they only have to catch new stalls. The interval between groups counts from the end of a group.

| Change, by itself | p50 | p99 | Poor writers p50, p99 | Evictions per 1,000 |
|---|---|---|---|---|
| None (16 offers, window 300, timeout 1.75, group limit 2.5, interval 2 s) | 556 | 2,384 | 5,088, 19,328 | 3.5 |
| One offer outstanding | 788 | 2,896 | 5,408, 21,376 | 2.8 |
| Timeout factor 1.3 | 506 | 2,096 | 6,304, 24,704 | 6.1 |
| Timeout factor 2.5 | 502 | 2,320 | 4,128, 17,792 | 1.8 |
| Group limit 1.8 | 462 | 1,720 | 5,472, 22,400 | 3.4 |
| Group limit 3.5 | 524 | 2,320 | 5,024, 19,584 | 3.6 |
| Interval 4 s | 402 | 2,928 | 11,840, 35,584 | 3.2 |
| Window 2,000 entries | 366 | 2,416 | 5,792, 24,960 | 3.7 |

**One offer outstanding**, rule 6 of the design, costs 230 ms at the median: an event that is invalidated while an offer is in flight waits two round trips. The default is now 16, at least 25 ms apart; the device answers only the latest. `MaxOfferCount: 1` restores the rule. The price is a rare race, in which a replay changes an event that was just proposed; that ends the chain.

### Overload

On real processes with too few cores for the 300 devices, the store collapsed: 94 acknowledgements in one 5 s window. Late devices were evicted, their events were published again, and that made everyone later still. The benchmark got `--event-cost` and `--pause`, but it never reproduced the collapse, because its devices do not share a CPU. Three changes followed (35 s):

| Case | Before | Threshold follows the delay common to all | And a window of 700 KB instead of 2 MiB |
|---|---|---|---|
| No cost | 458, 1,800 | 398, 1,832 | |
| 20 µs per event | 708, 3,184 | 628, 2,192 | 540, 2,192 |
| 60 µs per event | 1,448, 3,920 | 3,472, 8,640 | 1,004, 2,896 |
| All pause for 0.7 s | 470, 2,008 | 414, 2,864 | |

The common threshold alone is worse for very slow devices, since it lets rounds grow; the smaller window bounds them. The third change is the client's incremental replay, which starts at the first event that differs from its previous replay. Before it, a device made about 4,000 reducer calls per event of the store.

### Starvation

- The simulator found a writer with a 1.2 s round trip that committed one event per aging period, because each commit reset its wait. The limit now follows the age of its oldest event. With exponential growth that raised p99 from 1,560 to 2,384; growth with the square of the age brought it back to 1,688.
- A full window went to the same long backlogs every time, and never to a slow group. Admitted chains now move to the back, and a group has room of its own.
- In `depot.json`, device 38 has a 3 Mbit/s link and outages from 0 to 10 s and 31 to 40 s. The log alone takes 1.8 Mbit/s, so it is at the head for only about 15 s of the run, and it had no outcome in that time. Its reconnect delay had grown to seconds, a silent outage took 17 s to notice, and its first push of 256 KiB blocked its answers for 4 s. All three are now smaller. Larger blocks would not help much: 1 MiB instead of 256 KiB saves 7 of 105 bytes per event.

### Many conflicts (35 s, before the last aging change)

| Load | p50 | p99 | Poor writers p99 |
|---|---|---|---|
| Store scope, 1,000 jobs | 516 | 1,912 | 21,120 |
| Store scope, 50 jobs | 450 | 1,608 | 17,792 |
| Key scope, 20,000 jobs | 66 | 181 | 13,504 |
| Key scope, 50 jobs | 80 | 852 | 9,664 |

More conflicts cost little in store scope, because one round absorbs any number of changes.

### Cascades

The workload's conflicts never chain, so the first queue missed a case: events that each depend on the one before, such as "number = last + 1". With 8 devices and about 800 queued events, 15 events/s were confirmed, one entry per round of replays. The window now shrinks to an eighth when events keep being replaced more than twice, and grows by one for each entry that commits without that. In `TestCascadeKeepsUpWithLoad`, 1,600 of 1,600 events commit instead of 259. The depot does not trigger it, even with 3 jobs (382, 1,720).

A device without a recent commit also starts with one aging interval of credit, which gives a device like number 38 its first outcome sooner. With both changes, seeds 2, 11 and 12 give p50 314, 258 and 270, and p99 1,304, 972 and 1,176.

## Not tried

Keeping an evicted event's payload at the devices. It is sent again on readmission, which is part of the 110 bytes per event.

## The four policies in the benchmark

35 s of `depot.json`, store scope, with up to 45 s to drain 70,000 events; `--settings '{"Policy":"retry"}'` selects one. Latencies cover only the confirmed events. The same comparison on real processes (`lineal serve --contention-policy`) has not been run.

| Policy | p50 | p99 | Unresolved |
|---|---|---|---|
| Retry | 33,536 | 69,120 | 11,408 |
| Backoff | 1,448 | 17,792 | 61,632 |
| Turns | 17,536 | 46,336 | 0 |
| Queue | 314 | 1,304 | 0 |
