# Progress in the rebase queue

The queue was tuned on the depot, where an event has at most one key and is rarely replaced. Independent testers livelocked it with ordinary apps on one node (K568 to K576). Each rule had a measurement, but nothing argued that a writer's wait ends. The [sequencer's comment](../internal/core/sequencer/doc.go) now has that argument, and [the manual](../docs/contention.md#how-long-a-writer-waits) the bound.

## The method

`sequencer/progress_model_test.go` runs the real sequencer and the real state machine of the Go SDK in virtual time, with round trips, reducer costs and uplinks. It reproduced every script with devices before any change. Each cause below comes from a trace in it. `TestRandomAppsHaveBoundedWaits` draws apps, and found three causes that no script had. CI runs 8 seeds. The final build passed 500 more, and 24 with `-max-writer-count 300`.

Longest time without an outcome in the model, with one seed:

| App | 0.4.0 | Now |
|---|---|---|
| 50 devices, 100 events/s, no keys (p99) | 0.64 s | 0.64 s |
| The same with two of 20 keys (p99) | 68 s | 0.64 s |
| 300 events/s with two of 200 keys (p99) | 32 s | 0.62 s |
| 50 writers of a counter | 33 s | 13 s |
| Writers of other keys beside a counter | 12 s | 0.64 s |
| 60 writers with a validating reducer | 72 s | 11 s |
| 100 topic devices on one key; other keys | 79 s; 64 s | 11 s; 0.24 s |
| 1,000 pending events and a reducer of 3 ms | until the load ends | 21 s |
| 5,000 replaced events over 1 Mbit/s | until the load ends | 12 s |
| An HTTP writer with a timeout of 1 s | until the load ends | 2.3 s |

On real processes of a busy machine, 300 writers with two of 20 keys had a median of 0.58 s and waited at most 1.1 s. Without keys it was 0.58 and 0.9 s.

## Decisions

**Order of dependencies.** An event with keys x and y has seen its dependencies in one order, and P6 covers that order.

- Treating events with different keys as commuting would invalidate nothing, but a reducer may read which came last.
- Letting nothing pass while such an event is queued would make unrelated keys wait for turns and slow links.
- Chosen: an event may not pass another only if a queued one depends on both. One pass over the queue finds that in linear time.
- Lazy events still cost a replay, because the protocol cannot insert into the devices' queue. So none is created while an event needs an order. This and the previous point alone gave the first rows of the table.

**Serial entries wait outside the queue.** If each entry costs a round trip, the best schedule is one merged entry for each device, oldest first.

- Keeping them in the queue and withholding their offers would do that too, but a whole-store event or a turn would wait behind all, and block every key meanwhile.
- A fixed limit of one entry would serialize apps whose replacements converge in parallel. So a cascade keeps its adaptive limit, now only for its own scopes.
- A cascade starts when one event is replaced for the eighth time. The former count of excess replacements over the whole store is deleted: commits on other keys diluted it.
- The first version held a topic device only for a direct dependency on another. The random apps showed that whole-store events between them make topic devices with different keys serial too.
- They also showed that younger devices refilled a cascade before each topic device, which therefore keeps its claim.

**Partial answers.** Not evicting a silent device while something ahead is invalid would need no SDK change. But the devices of a dead node would then time out one after the other. A partial answer has revision 0, so an older node refuses it. Counting only its first blocked event missed cascades of four devices, whose first blocked events are never deep; every omitted event counts now.

**Overlapping offers.** They keep the depot fast, and inflate the delay of a device that answers each. Medians of nine seeds in `bench/contention`:

| Rule for a queued chain | Fast links' p50 with 150 ms between nodes | Events/s at four times the load |
|---|---|---|
| 0.4.0: up to 16 | 2.4 s | 3,480 |
| One, if it is large or its link is late | 3.1 s | 3,210 |
| One, if its link is late | 3.1 s | 3,280 |
| One, only after uploads or a timeout, or if its size is new | 2.4 s | 3,470 |

A late link is usually not late because of its answers, so only probes use that sign. One more trace had 16 offers in flight for one event, when a push of 1,023 more arrived ahead of their answers. Capping the offers at four after any replacement raised the fast links' p99 with 50 jobs from 1.29 to 1.48 s. The cap now follows only an answer that has replaced the whole chain (1.29 s).

**A costly device's delay.** Raising the link's average after two costly answers failed `TestBacklogShrinksUnderLoadAfterADisturbance`, presumably because a common delay then raised the store's threshold for long. It is a separate figure that one fast answer resets.

## Cost

`bench/contention` with `depot.json` and `--event-cost 5us`, medians of the seeds 11 to 19, as 0.4.0 → now:

| Load | p99 of all, s | Over the limit | Fast links' p99, s |
|---|---|---|---|
| Store scope | 2.58 → 2.45 | 2.63 → 2.49 | 1.14 → 1.13 |
| Key scope | 0.64 → 0.65 | 1.25 → 1.25 | 0.17 → 0.17 |
| Store scope, 50 jobs | 2.96 → 2.90 | | 1.21 → 1.29 |
| Store scope, 150 ms between nodes | 6.3 → 5.9 | | 4.9 → 4.8 |

At four times the load, the rate went from 3,480 to 3,340 events/s. An almost equal build had 3,240 on these seeds, and 3,480 against 3,510 on 15 others, so that may be noise. Bytes per event are unchanged.

## What remains

- The bound is tested on steady links, without faults, and without replacements that change keys. It is not proved, and the Spin models check only safety and the absence of deadlock.
- Its first form gave topic devices beside a counter 2 answers each. Two of 1,000 seeds exceeded that by up to 41%: each such device waits for a queue that is just short of a cascade, so the term has 8. Holding the other devices back too would remove that, at their expense.
- A device still uploads its replacements for each probe, and for the part of its chain beyond its entry. Uploading once needs offers that end at an index, and that say which answer the leader has received.
- A device with a replay of 3 s needs 21 to 28 s for its first outcome, because slow links wait four of their round trips.
- Validating reducers on the SDKs of 0.4.0 can still wait over a minute ([K573](k573-validating-reducer-starves-writers.md)).
- The rules for slow links, backlog phases and pauses of turns are unchanged, and so are K18, K22, K211 and K294. Strict tickets may make some of them needless; that was not tried.
- The workload format has neither two keys nor a counter, so only `topic_key.json` was added.
- The window's size in bytes is independent of all this: a cascade limits entries, and only in its scopes.
