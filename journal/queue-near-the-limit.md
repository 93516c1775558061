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
