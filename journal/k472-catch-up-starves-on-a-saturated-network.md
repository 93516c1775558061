# K472: a device never catches up while the network between nodes is saturated

Status: open

**Found** in a [run of the full fleet](full-fleet.md#full-size-in-key-scope) on nodes that the storm had saturated. A depot's device on a poor link had one outage of 5 s, and was not live again in the remaining 480 s, although its link worked for 455 of them. It lost nothing, and kept 1,741 events pending. Fifteen of 50 depots needed over 45 s to drain. The next run, with larger nodes and less traffic between them, did not show it.

**Cause**, from the nodes' samples and the code; there is no trace and no test.

- The network delay of its nodes was mostly 32 to 118 ms. Above 20 ms, `pacing/budget.go` lowers the share of catch-up towards 1.25% of the cores.
- All readers of a store divide one share. An outage of 5 s misses 10,000 of a depot's events, which exceeds the 8,192 that bypass that class.
- Each reconnect moves the end of the backlog to the new head.

**Option**, untested: a reader gets at least the rate at which its store grows, since it would cost as much if it were live.
