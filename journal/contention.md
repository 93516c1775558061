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

## Margin for the target

On real processes the depot had p50 474 to 636 and p99 1,832 to 2,224, and the baseline commit p50 378 to 446. No commit between the two touches the sequencer or the client's replay. The median is sensitive because it lies between two modes, events that meet a slow group and events that do not: the p50 of single 5 s windows ran from 278 to 972 within one run. In the benchmark, 10 µs of device CPU per event moved seed 2 from 306 and 1,336 to 438 and 2,320. The generator's lag was higher in the slower runs, so it is the likely cause; that was not isolated.

The benchmark now follows the client's limit on unresolved bytes, catch-up, offline rules and silent outages, and counts starved writers. Figures below are the mean of six seeds of 60 s and, after the slash, the worst, unless they say otherwise. Without any poor links it gives p50 255 and p99 1,074 (two seeds), which is the floor for anything that concerns slow groups. Every cause below was found in a trace of groups, evictions and the device at the head of the queue, not by a sweep.

| Change, each on top of the previous (5 µs per event) | p50 | p99 | Poor writers p50 | Evictions per 1,000 |
|---|---|---|---|---|
| Before | 307 / 342 | 1,475 / 1,816 | 3,741 | 0.57 |
| Staging | 276 / 290 | 1,344 / 1,640 | 3,232 | 0.33 |
| A deadline for each group | 275 / 290 | 1,187 / 1,320 | 3,605 | 0.80 |

**Staging.** A group held about 800 events, which take a 3 Mbit/s link 230 ms, and the link drains that burst at only its spare 1.2 Mbit/s. So the group caused its own timeouts, up to 14 at once, and the evicted events made the next group larger. Waiting events are now published as they arrive, and enter and leave the queue by reference. It costs 2 bytes per event, and a device that becomes live gets the staged records with the queue.

**Group deadline.** The p99 of office writers was nearly that of all writers, so it came from stops of the whole store. A group has about two replacements, and each costs the members behind it another slow round trip; one group took 1.8 s. A member now leaves, without a penalty, as soon as its answer would come after three times its limit. Without that prediction, evicting only at the deadline, p99 was 1,315 / 1,672. It gives back most of what staging gained for poor writers.

| Tried with the deadline, and not kept | p50 | p99 | Poor writers p50 |
|---|---|---|---|
| Reference for these rows | 277 / 322 | 1,089 / 1,272 | 3,475 |
| Slowest member first | 274 / 294 | 1,096 / 1,256 | 4,363 |
| Oldest member first | 274 / 306 | 1,057 / 1,352 | 3,915 |
| Group limit 2.5 instead of 1.5 | 307 / 370 | 1,235 / 1,368 | 2,957 |
| Interval 1 s | 295 / 334 | 1,249 / 1,672 | 3,013 |
| Aging interval 8 s | 295 / 330 | 1,527 / 2,512 | 3,152 |
| Timeout factor 1.8 | 280 / 302 | 1,061 / 1,208 | 3,661 |
| Slow factor 2.5 with that timeout | 320 / 370 | 1,105 / 1,336 | 2,805 |

The two orders had a deadline of 2.5 limits, with which the ascending order gave 271, 1,087 and 3,749. Before staging, an interval of 0.4 s raised p50 from 311 to 433 (three seeds). Sparing members whose latest round trip is fast changed nothing. A first push of 64 KiB instead of 16 lowered the poor writers' p99 by 13%, but blocks a returning device's answers for a second, so it stays. With 1,000 writers most members of a group miss the deadline, yet 4.3 limits instead of 3 raised p99 from 1,443 to 2,328 and gained the poor writers nothing at the median.

### Stops of several seconds

Rare stops decide the p99: one of 3 s breaks the target. There were three causes.

- **Aging during an outage.** One real run had p99 3,888. A device returned from an outage with a 27 s old event, was admitted while it still lagged, and held the store for 3.2 s. Only 2 s of an unanswered offer now count as waiting, and a device whose probe is overdue is not admitted. Eight seeds at 10 µs: p99 from 1,198 / 1,560 to 1,114 / 1,272; the first rule alone gave 1,240 / 1,816.
- **An evicted device kept its valid events**, and could not be evicted again when a change invalidated them. If it was silent, the store stopped until its connection ended: 6.8 s in the benchmark, p99 8,512. The bug was as old as the queue.
- **Timeouts from a common delay.** A chain that was admitted while all devices were late kept its 8 s timeout. See below.

The first fix starved device 38 of seed 2 in six of eight runs with different CPU costs (two before it). That device is live for about 7 and 5 s of the 60. So a device with a backlog and no commit for 16 s now brings the next group forward and goes first: none of eight starved, at 10 ms more p50 on other seeds. Without going first, three starved; in a group of its own, one. With the larger window below it was one or two of eight again. The benchmark is pessimistic here: on real processes the device is live 4 s earlier.

### Collapse after a common delay

With 1,000 writers on real processes, the generator stalled for about a second at the start and the store never recovered: 1,144 events/s and p50 7.3 s, with half of the generator's cores idle. The delay had entered every link's average, so the threshold stayed at 550 ms and poor links joined every round. Devices outside the full window got no offers, so nothing corrected the averages, and the store confirmed one window in about 1.3 s.

A common delay now stays out of the averages, and timeouts are multiples of the threshold. The first change alone was worse with 1,000 writers (p50 3,281 against 516 with a 2 s pause every 10 s), because it exposed the 8 s timeouts; with both it is 875. The threshold's peak is held for two thresholds, so that the other devices can answer.

| 30 s, four seeds | Window of 1,000 entries | 4,000 entries | And those two changes |
|---|---|---|---|
| 60 µs per event | 1,144, 2,800 | 714, 2,558 | 486, 1,572 |
| All pause for 0.7 s every 10 s | 392, 2,776 | 308, 1,454 | 300, 1,372 |

A depot's entry is about one event, so 1,000 entries were half a second. Doubling the bound in bytes as well gained 8 ms more, and would enlarge the snapshot for returning devices.

Still open: a pause of all devices is recognized only if three quarters of the links have an offer outstanding. Otherwise it evicts many, which costs a round.

### Smaller changes

| Change | Gain |
|---|---|
| One pass over the queue finds all blocking chains, at most once per millisecond and 100 items | A flush with 250 overdue chains in key scope: 14.8 to 0.07 ms (`BenchmarkFlushWithOverdueChains`). In a storm it had taken a third of a node's loop. |
| No offer interval if no offer is outstanding | 10 writers without link delay, real processes on shared cores: p50 28 to 9 ms, for 0.4 more server cores |
| The replay's undo log reuses its array | `BenchmarkReplayOnQueue`: 132 to 142 µs and 70 KB, to 78 to 103 µs and none |
| The penalty grows from one timeout to four | A second eviction costs at most 8 s instead of 32; the bound for a faulty device is the same |
| An offer that starts at an earlier event may exceed the limit of 16 | A device whose kept version fails in the reducer no longer waits for its eviction |

The rest of a replay is the app's reducer on the queue, about 2.5 ms per second and device in the depot. P6 requires it once for each queued event ahead of the device's own, and again after each change.

## The four policies in the benchmark

35 s of `depot.json`, store scope, with up to 45 s to drain 70,000 events; `--settings '{"Policy":"retry"}'` selects one. Latencies cover only the confirmed events. These figures are from before the second round.

| Policy | p50 | p99 | Unresolved |
|---|---|---|---|
| Retry | 33,536 | 69,120 | 11,408 |
| Backoff | 1,448 | 17,792 | 61,632 |
| Turns | 17,536 | 46,336 | 0 |
| Queue | 314 | 1,304 | 0 |

## The four policies on real processes

`docs/contention.md` has the grid, from `77314b4`. Its first cell with 1,000 writers found the collapse above. The 410 ms p99 of 300 writers without link delay is one run on a shared disk; a shorter run before it gave 24 ms.

Tried afterwards in the benchmark, and not kept:

| Idea | Result |
|---|---|
| Offers at least 0.3 or 0.5 thresholds apart, to save replays when most events conflict | Offers per event fell from 3.1 to 2.2 and 1.9, but p50 rose from 458 to 483 and 590. A device with its own processor already answers only the latest offer. |
| 256 KiB instead of 128 for one device's entry, for a poor link that writes at its upload rate | Its p50 went from 22 to 19 s, and nothing else changed. Its answers wait behind its uploads; compressed pushes would help more. |

Not tried: sorting the invalidated part of the queue by round trip after each change. Staging makes the move cheap, but each reordering causes replacements of its own.

## The storm's returning writers

Regional stores of `storm.json` alone, store scope, with the devices returning after 5 s, on 2 server and 6 generator cores, one run each. Catch-up includes the outcomes of all pending events. The two runs differ in more than the queue.

| | Stores | Catch-up p50, p99, maximum in s | Longest gap in acknowledgements, ms |
|---|---|---|---|
| `e10f3b3` | 3 | 18, 69, 77 | 972 |
| `77314b4` | 2 | 4.9, 47, 54 | 811 |

In the benchmark, which has unlimited servers, four seeds give a catch-up p99 of 40 to 56 s, and the writers that are live meanwhile p50 207 and p99 914 ms. A poor link needs 27 s for the backlog alone, so the queue is not what limits the storm.

## The depot on real processes

`depot.json` at full size at `e5b4ec8`, on 3 server cores of a busy machine. The old commit was not run alternately with it; once, on 13 generator cores, it gave 414 and 1,976. All runs here resolved every event and starved no writer.

| Generator cores | Its lag p99, ms | p50 | p99 | Poor writers p50, p99 in s |
|---|---|---|---|---|
| 5 | 73 | 330 | 1,736 | 4.0, 37 |
| 5 | 29 | 318 | 1,608 | 4.4, 37 |
| 5 | 215, reported as the bottleneck | 422 | 2,024 | 4.6, 37 |
| 13 | 2.4 | 310 | 1,304 | 4.3, 37 |
