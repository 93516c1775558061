# K472: a device never catches up while the network between nodes is saturated

**Found** in a [run of the full fleet](full-fleet.md#full-size-in-key-scope) on nodes that the storm had saturated. A depot's device on a poor link had one outage of 5 s, and was not live again in the remaining 480 s, although its link worked for 455 of them. It lost nothing, and kept 1,741 events pending. Fifteen of 50 depots needed over 45 s to drain.

**Cause.** An outage of 5 s misses 10,000 of a depot's events, which exceeds the 8,192 that bypass admission. The network delay of the nodes was mostly 32 to 118 ms, and above 20 ms the budget of catch-up falls towards 1.25% of the cores. The events that were confirmed during a connection did bypass admission, but only once the reader had reached them. Each reconnect made them part of the backlog, so the lag could grow without bound.

**Fix.** A reader bypasses admission while it has advanced by less than twice its store's growth since it began to lag, with a margin of 8,192 events. So it makes up for an outage in as long as that lasted, at no more than twice the events of a live device. A wait for the budget, for an encoder or for another node's stream ends when that applies. The rule covers subscriptions and HTTP streams too.

| Option | Verdict |
|---|---|
| A higher floor for the budget | No constant covers every number of readers, and a storm would fill a full link |
| The store's rate, once | The lag stays constant, and each outage adds to it |
| Twice the rate, without a margin | Every reader of a storm would pass with its store's first event, and encode its stream outside the budget |
| Charging these reads to the budget | At the floor, a depot's readers would leave nothing for sealing and other stores |

**Uploads starved too,** which only a run on real nodes showed. A returning device's upload waits for the same budget, and a writer committed events faster than that forwarded them. After 10 s, the rest now waits for the leader's window instead.

**On real nodes.** A depot with 100 devices, half of them on poor links with an outage each minute, for 90 s. A patch fixed each node's budget at a tenth of its floor, as if ten stores shared that. One run each on a busy machine:

| Version | Longest wait for an outcome | Violations of the checker, all for the drain of 60 s |
|---|---|---|
| Before | 125 s | 37, with at least ten devices behind |
| After | 63 s | 3, with one device behind |
| After, with a budget of 0.5 cores | 14 s | None; it drained in 5 s |

So a lag is bounded, but not short. Stored blocks give a link of 3 Mbit/s only 1.7 times the depot's rate. A store that stops growing gives no pace, and its readers' remaining backlog needs the budget; I take that for the cause of the last device, without a trace.

**Limit.** HTTP pages have no state between requests, and so no pace. The bypass carries 1 MiB/s for each reader: about 9,600 of a depot's events a second as stored blocks, and 3,000 in an HTTP stream. The readers of a faster store, as during an import, still need the budget.

**Tests.** `TestReadersOfBusyStoreCatchUpBesideExhaustedLane` runs the gateway in simulated time, and all four of its readers failed without the fix. `TestBacklogOfQuietStoreWaitsForExhaustedLane` checks the margin, and `TestBacklogOfEventsCommitsBesideExhaustedLane` the uploads.
