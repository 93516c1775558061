# K569: topic devices on one key starve the whole store

Status: fixed

**Found** by an independent tester of contention, with the script `contention/topic-writers-starve-store`. 100 topic devices on one key committed 9.5 events/s, and a whole-store event behind them blocked all other keys for 100 s.

**Cause.** A topic device replays only on the log, so each of its entries costs the dependent ones a round trip. Pushes merged only beyond 4,000 entries.

**Fix.** A topic device waits outside the queue while it would depend on another one's unanswered entry, directly or through other events. Its pushes merge there; see [the design](queue-progress.md).

**Test.** The two cases with topics of `TestExpensiveWritersHaveBoundedWaits`, and `TestSerialKeyDoesNotDelayOtherKeys`. `workloads/topic_key.json` did not drain on 0.4.0, and now has a p99 of 13 s.

**Cost.** The wait is still one round trip for each such device on the key.
