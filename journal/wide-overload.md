# Overload through many stores

All timings are single runs on a busy machine, with three nodes on two cores. Most had their data in memory and a shortened workload. Throughput varied by about 10% between equal runs. **No quiet benchmark is in this entry.**

## Problem
[Admission](admission.md) was tuned on 100 busy stores. With the same 30,000 events/s through 1,500, an independent study found that the other stores waited 2.2 to 11 s, and 8 to 21 s if devices also returned. Its trace:

| A bystander's push, p50/p99 ms | 100 stores | 1,500 | With reconnects |
|---|---|---|---|
| Socket poll | 31/53 | 74/261 | 98/270 |
| Wait for admission | None | 645/2,276 for a fifth | 1,982/7,166 for 29% |
| Admission to receipt | 25/97 | 283/968 | 579/1,860 |
| Of that, the loop's inbox | 0/13 | 8/99 | 19/212 |
| Flush queue | 5/42 | 46/218 | 43/275 |

Each store gained 2 ms of credit a second, and credit bypassed the window, so 99% of the cost did. The usual rates, which also bypassed it, caused [K478](k478-gradual-overload-delays-all-stores.md) and [a slow node's regression](degraded-nodes.md#a-slow-node-after-earlier-faults).

**The limit** is about 165 ms at full throughput: [two epochs, and receipts of 100 ms](window-target.md#result). Now a bystander's receipt has a p50 of 12 to 21 ms and mostly a p99 of 80 to 110. About a tenth of its pushes wait, for a median of 15 ms.

## The queue
| Change | Why | Its gain |
|---|---|---|
| A stalled virtual time advances by the mean service, and all bypasses share 30 ms | Credit must follow the throughput | With the next row: p99 from 3.6 to 8.1 s down to 0.11 to 0.17 s, but 0.4 to 1.1 s in the first window |
| Flows are ordered by tag plus queued cost, and a backlog is charged fourfold | When a burst starts, all stores have their credit | In virtual time and with a factor of three, the geometric mean of the p99 from 639 to 544 ms |
| A turn admits all waiting pushes of a store | They share an entry and a flush | Turns of 4 instead of 2 ms: 22,900 and 24,500 events/s against 19,900 and 21,000 |
| A deferral has no goroutine, one goroutine sends the notices, and later pushes join the waiting batch | At the start, 9,000 new goroutines and as many timers were in the run queue before each step of a commit | The first window from 0.7 s to 0.16 to 0.5 s. The three were added together |
| Steady stores share half of their tenant's part, by their usual rates | A depot would get 1/1,500 | Without the weights, a large store had up to 2.3 s in virtual time |
| They are served during a probe | A sixth of a window, halved, does not carry them | A seed near its bound exceeded it in 1 of 21 runs, instead of 2 of 6 |

Wrong guesses:

- **A minimum charge of 1 ms for every turn,** to force batches. A backlogged store gets one turn a second, so a bystander with one every two seconds was hardly below its share: p99 of 1.2 to 2.1 s.
- **Charging a bypass to its group.** The first pushes of a burst then put all small stores behind the steady group for 0.7 s.
- **Not charging a small store within its usual rate** had no gain (524 against 470 ms in virtual time). Nor had a faster growth of the window after a collection (21,000 against 19,900 events/s, and 22,900 against 24,500).
- **Three quarters for the steady group** helped large stores by a tenth, and cost small ones as much.

## A fault or an overload
A window that only follows the delay closes in front of a slow leader. So it must know whose delay it sees.

| Option | Verdict |
|---|---|
| The leader reports its queueing delay, as for CoDel | Not built. Its inbox is a tenth of the delay at p99, and 3% at the median. The rest is spread over the run queues of three processes |
| A fault triples the delay at once | A queue does too, at a hard limit: the base delay rose to 1 s in virtual time |
| **A fault first stalls the receipts, and a queue never lets them fall below the usual load** | It passed all tests in virtual time, including K478's |
| That alone, on real nodes | In `morning_rush.json` the target rose to 1.5 s, and the bystanders' median to 1.1 s. Saturated processors serve their queue in bursts, which are stalls |
| **And only while the node is not saturated, and its load is that of the last period without a queue** | The target stayed at 50 ms, and receipts had a p99 of 164 ms instead of 1,397 |

The usual load of a window is a mean of three periods. That of a minute was stale after a leader or devices had moved.

**Probes and usual rates remain.** Only a probe finds the base delay under a backlog, and only a history protects a large store. The rates no longer widen a window, and three tolerated delays are gone. But the push window has about 450 more lines than before.

With several gateways, one that starts behind another's queue can take that for its base delay. Of 45 staggered starts in virtual time, the old code had at most 176 ms. An early version of this one reached 2.2 s in four, because it accepted the load of backlogged first periods as usual. The last sweep had at most 99 ms.

## Result
`go test ./internal/server/admission -run AnyShape -v -overload-seeds 96` draws 10 to 1,000 stores, their skew, tenants, a ramp, a history and a kind of leader. Two thirds of the leaders are slow, and have a p99 of 110 to 660 ms without an overload.

| The worst window in virtual time: median; 90%; worst seed | Before | After |
|---|---|---|
| p99 of small bystanders, s | 5.5; 31; 36 | 0.36; 0.57; 1.9 |
| Of a large steady store | 9.5; 38; 45 | 0.37; 0.66; 2.6 |
| Share of the highest possible throughput | 0.55; worst 0.32 | 0.73; worst 0.38 |

One seed of the 96 misses the test's bound for the large store, and one that for throughput.

| Real nodes | Bystanders' worst p99 before, s | After | Events/s before | After |
|---|---|---|---|---|
| `overload_wide.json` | 8.1 | 0.16 to 0.59 in eleven runs of successive versions, and 0.40 in the last | 23,000 | 18,700 to 24,500, and 21,500 |
| The same in store scope | Not run | 1.4 and 0.68 | | 17,600 twice |
| `overload_narrow.json`, an earlier version | 0.60, with a lagging generator | 0.20 | 20,600 | 23,300 |
| `overload_wide_reconnect.json` | 19.8 | 0.48 to 1.1 in four runs | 6,300 to 10,200 | 8,700 to 21,800 |
| `morning_rush.json` | Not run | 5.4, and 0.15 to 0.52 from 15 s later | | |
| A shortened `degraded_node.json`, an earlier version: a tenth of the CPU | 2.9 | 0.68. Without admission 0.77 and 0.84 | | |

The whole `degraded_node.json` and the highest rates were not compared. Three runs that I had started at the lowest priority by mistake are left out. So are four of small stores, two of each version, that got under one of their three cores. One of those, with this version, failed after latencies of 32 s. Its report was not kept, and its drain timeout of 30 s is the likely cause. All other runs passed the checker. In virtual time, a steady load at 80% of the capacity with collections has the p99 that it has without admission.

**Costs.** The stores that cause a wide overload wait 1.1 to 5.7 s at the median instead of 2.3 to 3.4, and the largest wait longer, since they get equal shares. On a leader that always needs over 50 ms, a load that first exceeds about 1,800 events/s from one node waits for about 2 s, until a probe has confirmed the delay.

## What stands in the way
- **The start of a burst.** Until their deferral arrives, 9,000 devices push singly. In a profile of those 0.7 s, reading them took 22% of the CPU time, the notices 9%, and the first touch of new memory 22%. A store's first push cannot be told from a bystander's.
- **Collections and pauses.** Most later windows above 250 ms had no long wait for admission, but receipts of 380 to 620 ms. With reconnects, a collection marks for 300 to 660 ms.
- **Returning devices** connect to any node, so a leader's neighbor has 1,000 feeds instead of 560. Each gateway takes its own turns, and those with little traffic never wait: 3,500 to 3,900 flushes a second against 2,400, for fewer events. Handshakes and catch-up take a further 15%, outside the window. One queue at the leader would batch across gateways; it was not built.
- **A slow rush** delays stores near an equal share: [K681](k681-slow-rush-delays-stores-near-an-equal-share.md).
