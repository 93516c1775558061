# Why a storm's last devices are last

## Problem
In [the full fleet](full-fleet.md), 99% of 50,000 returning devices caught up in 133 s in key scope and 124 s in store scope. The target is 90 s. Their pending events wait for that download, which is the regional stores' p99 of 26 to 34 s.

## The limit
A device lacks 68,000 events on average and at most 100,000, at 53 B each. Drawing backlogs, links and round trips from the workload, with four round trips to connect and no stalls, gives a p50 of 1.6 s and **a p99 of 15 s**, or 2.7 s on office and LTE links.

Two regional stores on one machine come close to that: three nodes on two cores and a generator on two more, with TLS, one run each.

| Scope | Catch-up p50 | p99 | Excess p99 on fast links, over 75 s | In the storm's first window |
|---|---|---|---|---|
| Keys | 7.0 s | 22 s | 1.1 s | 7.5 s |
| Store | 6.7 s | 23 s | 1.9 s | 7.4 s |

So returning writers need no mechanism of their own. In the fleet, the download was 37 of their slowest 45 s.

## Three causes in three runs

| Run | Stores for each generator | p50 | p99 | What the last devices waited for |
|---|---|---|---|---|
| Key scope, 155254ff | 8 | 60 s | 133 s | **Generators.** One that I read had 0.2 to 0.4 idle cores for 100 s, and all lagged by seconds. Most nodes had no waiter after 20 s |
| Store scope, 2c3b2969 | 5 | 49 s | 124 s | **One replica's encodings** |
| Store scope, a098642a | 4 | 41 s | 108 s | **The budgets** of three replica sets |

The generators changed with each run, so the gains between the rows are not the product's alone.

**One replica's encodings.** The replicas [encode a log's streams in turn](shared-streams.md), so every long backlog needs each of them. In the last set, one node's budget was 0.03 to 0.16 cores, and it encoded 58,000 events in 10 s. Its neighbor had 1,228 readers and a budget of 0.25 to 0.4, but they had waited there for only 24 s in total. Some generators of those devices lagged by only 48 ms.

## Delegating an encoding
A node that has waited 1.25 s for a stream, and has an idle encoder and no queue, offers to encode it. The owner abandons its attempt and fetches the result, so the third replica still asks only the owner.

Six stores with 100 returning devices each, on three nodes whose budgets a patch had fixed. Each figure is one run on a busy machine.

| Budgets, cores | Variant | p50, s | p99, s |
|---|---|---|---|
| 0.015, 0.12, 0.12 | Before | 71, 67 | 111, 105 |
| | Only encodings that have not started are delegated | 23 | 64 |
| | **Running ones too** | 24, 27 | 46, 55 |
| 0.07 each | Before | 31 | 48 |
| | With delegation | 31, 30 | 48, 49 |

| Other option | Verdict |
|---|---|
| Stored blocks after a timeout | Twice the bytes, where links and tunnels are the limit. Not built |
| Each node encodes for itself after a timeout | The slow node's own readers would gain nothing. Not built |
| Owners in proportion to their budgets | Budgets changed fivefold within 10 s, so the nodes would disagree. Not built |

## What stands in the way
In the third run, 31 of 50 generators had a p99 within 80 s. After 80 s, three of the 34 sets held 1,609 of the remaining 2,513 readers, and now those readers did wait for the budget.

- **More work.** Stores hash to sets, and two of those three had 2,200 and 2,400 readers, where the mean is 1,470.
- **Slower machines.** Their budgets stayed near the assured 0.2 cores. One node's stayed at 0.03, the floor for a full network. Nodes' machines were near the 3.1 busy cores that their hosts gave them, so a higher budget would come out of live latency, which misses its target too.
- **Repeated encodings.** In the storm's first 80 s the nodes encoded 116 million events, about 15 million of them for the usual lagging readers. One encoding of each backlog is 23 million. At the budget's rates that is 490 s, against 227 s for sending 227 GB. On one machine the factor was 1.7, from streams at the head and at the first readers' cursors. **The fleet's factor of four was not traced,** and is the largest saving left. Depots' devices that lag during the storm are the first suspect; their encodings bypass the budget. [A later entry](storm-lane.md#encodings-by-cause) has the causes on one machine.
