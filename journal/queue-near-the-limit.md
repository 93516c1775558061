# The default scope and the links' limit

The goal was a depot's p99 over all devices within 1.8 times the links' limit, with no higher p50. **It stays at 2.5 times.** No change below was kept.
Figures are from `bench/contention workloads/depot.json --event-cost 5us`, as medians of three or five seeds of 80 to 120 s. The limit is about 1.03 s.

## Where the tail is
Samples above 1.8 s, for each 1,000; the goal allows 10.

| Cause | Samples |
|---|---|
| The writer or the receiver had an outage | 3.4 |
| A poor writer had a stall of over 0.4 s | 5 to 6 |
| The event committed in time, and the receiver was late | 1.4 |
| A poor writer without either | 12 |
| A fast writer | 0.3 |

The first three rows are mostly the links' own: after a stall, a poor link needs 0.7 times as long again for its backlog. They use the whole allowance,
so the goal needs a queue that never delays a poor writer by more than about a second.

The fourth row is **chains of evictions**. A trace had seven in a row, 0.4 to 0.6 s apart, during which a link of 130 ms waited for 3.5 s. An eviction makes
everybody behind it replay, so about 230 devices then have an offer. About 1.7 of them begin a stall each second that outlasts its timeout, so
half of such rounds fail again, and a stall shows only after the timeout. Slow links are at the end, where every failure is ahead of them.

## What failed
| Idea | p99 over the limit | p50, ms |
|---|---|---|
| None | 2.50 to 2.55 | 450 |
| No conflicts at all (a bound for hints of read and write sets): a p99 of 2,544 ms against 2,608, on fewer seeds | 2.18 | 406 |
| Slow links enter together every 300 to 700 ms, sorted by delay, with a limit of 250 to 400 ms from the start (six variants) | 2.47 to 2.71 | 450 to 540 |
| A link's average counts half in its prediction | 2.48 | 486 |
| No demotion while a link answers within 250 ms | 2.55 | 470 |
| No demotion after 0.9 s | 2.75 | 502 |
| Timeouts of 100 ms plus one round trip | 2.43 | 410 |
| The same with the previous rule at 250 ms, on five seeds; with 60 ms | 2.58; 2.62 | 470; 446 |
| After an eviction, slow events older than 1.1 s move to the front | 3.64 | 628 |

Wrong guesses: that poor writers wait too long for admission, and that entering together would let them share one wait. Entering at once took 130 ms
off their median and nothing off the tail, since a larger group fails more often. Shorter timeouts lower the p50 by 9% on three seeds, but double
the evictions, each of which makes all devices replay. Moving events to the front more than doubled the replacements; I did not trace why the fast links' tail grew so much.

Not built: while an offer is overdue, the devices behind it could also replay without that device's events, and the leader keep both proofs.
That would overlap the timeout with the next round, and save about a third of a failure's cost. It needs a second kind of offer in the protocol
and both SDKs, and twice the replays at such moments.

## Second attempt: the bound of any scheduler
A second trace followed each late event instead of each eviction. Figures are means of seeds 11 to 13 for 100 s. **Late** counts the samples above 1.8 s for each 1,000, of which the goal allows about 10.

Of 22 late samples, 2.9 had a late receiver, 7.0 a writer with a stall or an outage, 0.2 a fast writer, and 11.9 a poor writer without a stall. Such an event took 2.4 s:

| Part | ms |
|---|---|
| Upload | 280 |
| Waiting for its first admission | 990 |
| In the queue until a demotion or an eviction, 1.4 times | 520 |
| Waiting again | 210 |
| In the queue until its commit | 410 |

So the first trace had missed the largest part. A poor link's round trip exceeds the limit of 450 ms in 12% of all seconds. Each such second makes the events of about 0.65 s late: those that were waiting when it began must also wait for its end, for the answers that were held behind it, and for one more round. That is 8% of the poor writers' events, or 8 of the 11.9. Admitting such links instead keeps 3.6 of them in the queue at all times, and every event then waits for them.

Each constant only moves time between the rows:

| Change | Late | Waiting; lost in the queue, ms | p99 over the limit | p50, ms |
|---|---|---|---|---|
| None | 22.0 | 1,200; 520 | 2.44 | 443 |
| Half the wait | 21.4 | 910; 780 | 2.49 | 499 |
| A limit that grows with the square of the wait | 22.5 | 1,030; 730 | 2.53 | 473 |
| Outliers from 2.3; 4.5 thresholds instead of 3 | 23.8; 23.7 | | 2.59; 2.51 | 431; 457 |
| A timeout margin of 80; 400 ms instead of 200 | 23.2; 25.7 | | 2.54; 2.67 | 418; 451 |
| The prediction ignores the link's average | 21.5 | 1,150; 550 | 2.45 | 482 |
| Demoted chains enter again by age | 23.6 | 1,110; 580 | 2.48 | 453 |
| Slow chains behind an overdue offer get probes | 22.8 | 1,190; 560 | 2.49 | 445 |
| Probes every 50 ms instead of 100 | 20.6 | 1,260; 450 | 2.39 | 423 |

The last row looked like a gain, and was none on five new seeds: 24.9 late samples became 25.7, for 10% more offers. `hot_keys.json` and `bad_links.json` did not gain either.

To bound every idea that detects a stall sooner, the second proof above included, the model then told the leader at each offer whether its answer would be late, and the leader evicted at once.

| With knowledge of the future | Late | p99 over the limit | p50, ms |
|---|---|---|---|
| The same admission | 15.8 | 2.12 | 367 |
| Half the wait | 12.7 | 1.94 | 409 |
| 0.3 times the wait, and no event ever changes | 11.8 | 1.88 | 429 |

**Even that misses 1.8**, because stalls and late receivers alone leave 8.2 of the 10. The links' limit lets no device wait for another, whereas a whole-store event needs its author's round trip during which nothing ahead of it changes. Conflict keys remove that wait. Nothing of this attempt was kept.
