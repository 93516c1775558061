# K570: a returning device with a slow reducer never commits

Status: fixed

**Found** by an independent tester of contention, with the script `contention/returning-device-starves`. A device with 1,000 pending events and a reducer of 3 ms had no outcome in 120 s, in both SDKs.

**Cause.** It got eight probes at once and replayed for each, so the leader measured eight replays and never admitted it. With single probes it still needed 46 s in virtual time: the link's average took a minute to follow, and the device was admitted into an empty queue with timeouts that it was known to miss.

**Fix.** Offers overlap only while their answers are cheap. Two costly answers in a row stand in for the average. After a slow replay, both SDKs read their backlog before the next one. A chain whose answers exceed 8 s is restarted, which makes it short; see [the design](queue-progress.md).

**Test.** `TestExpensiveWritersHaveBoundedWaits/slow_reducer`, `TestChainThatExceedsEveryTimeoutIsShortened`, `TestOffersThatArriveDuringASlowReplayShareOneAnswer` and `replay-pause.test.ts`.

**Cost.** The other writers wait for that device's replay once for each entry: 5 s in the script.
