# Admission in front of a slow leader

## Problem
In [the fleet's preload](full-fleet.md#full-size-without-a-verdict), imports fell from 100,000 to under 5,000 events/s, while commits took 0.24 s.

[The window](admission.md) took the *shortest* commit as the delay without queues, and aimed at 1.25 times that. A loaded disk, a tunnel or a host that takes the processors makes most commits several times longer than the shortest. So every receipt was late, and the window fell to its minimum of 2 ms. A block of an import costs 30 ms, and so ran alone, with a pause of 0.5 s after it.

The assured rate hid this for live pushes only if it had been learned while no window was full. A node that was slow from its start never learned it. All earlier tests had used a constant delay.

## Options
| Option | Verdict |
|---|---|
| A larger minimum window | Imports would need 800 ms of cost, and 250 ms for other stores allow about 20 |
| Shrink only while processors are saturated | Stolen time and a run queue look alike from inside, and a gateway does not see a remote leader's processors. Not built |
| Compare the throughput of two windows | At four commits a second, each step needs seconds and is often wrong. Not built |
| **The mean delay with a small window, and a target of twice that** | Two batches keep a resource busy. It needs no knowledge of the resource |

The mean comes from any second in which few pushes waited, or from a probe: a sixth of the window for four target delays, every 4 s on the wall clock. The stores' usual rates cover the seconds until it is known. That made the node's assured rate and the window's pauses redundant, and both are deleted.

## Result
Three nodes and the generator on three cores of a busy machine, one run each. Every 200 ms, each node's delay was drawn from a log-normal distribution with a sigma of 0.8.

| Two imports of 400,000 events, seconds | Before | After | Without a window |
|---|---|---|---|
| Disks with a median of 10 ms | 8.3 | 6.5 | 7.4 |
| Of 60 ms | 59 | 15 | 13 |
| Links with a median of 40 ms | 24 | 12 | 10 |
| Each node stopped half of the time, for a mean of 60 ms | 13 | 7.7 | 9.7 |

A depot at 7,000 events/s on disks of 100 ms had an excess p99 of 42 to 55 s. Now it has 3.6 s in its first 5 s, and then 0.9 to 1.4 s. At 3,500 events/s, the old assured rate had still sufficed.

In simulated time (`window_test.go`), imports had 2 to 38% of a slow leader's throughput. One import now gets over 90%, and in rare runs 70% of a stalling disk. Four get about 90%, but only 60% of a disk that is fast between stalls of a second: there the load is an overload most of the time that anything commits.

An import has eight blocks in flight, about 6,600 events of the fleet, for each commit's delay. That is now its limit.

## Wrong guesses
Each of these raised the target under an ordinary overload, or left the window closed.

| First version | Effect | Change |
|---|---|---|
| One probe sets the delay | A garbage collection fills a probe. Bystanders had a p50 of 130 to 270 ms | The median of three measurements |
| A second without waiters has no queue | A burst just below the highest throughput has no waiters either: p99 of 830 ms | Only a load within twice its usual rate can raise the delay |
| A probe is a quarter of the window, and at least two pushes | Three nodes measured each other, and settled at 80 ms | A sixth, down to one push. A probe outside the schedule that follows a falling delay can only lower it |
| The whole epoch is taken from each delay | Long epochs closed the window for good. Even with three quarters of 32 ms, a leader with syncs of 10 to 30 ms carried as little as 20% of its capacity | Half an epoch, at most 16 ms: at least 62% |
| Each probe discards the last one's pushes | A delay of over 1 s was never measured: 0.3% of the capacity | A probe without a result keeps them: 58% |
| A probe removes every delay that the load causes | In store scope, replays follow their pushes and outlast it. The delay rose to 170 ms, and bystanders' p50 to 280 | Small pushes at over twice their usual rate and a quarter of a core cannot raise it: a p50 of 92 ms, for a tenth less throughput (one run each) |
| A new window starts with no throughput | Small stores had a p99 of 0.9 s while it grew | It assumes a tenth of a core |

One gain for all leaders was a trade-off. In simulated time, four imports on a stalling disk got 75% with a growth of 1 and a reduction of 0.5, and 57% with 0.5 and 0.8. [Overload](admission.md#the-final-code) prefers the second kind. So only a slow leader's window may double.

The import tests first ran for 18 s, of which the transition takes about 4. They now run for a minute. The test of long epochs at first had no epochs in its leader, which hid the worst case.
