# An overload that raises its own target

## Problem
Under [overload](admission.md#the-final-code), the other stores' worst windows were 205 to 350 ms against a target of 250, and 0.4 to 2.5 s on a busy host. I had blamed garbage collections for the first, and not traced the second.

## Trace
A patch logged each push's wait, the time to its receipt, the window's target and the collections. Five clusters ran side by side at four times their capacity, six times.

| Host | Target at p90, ms | Bystanders' receipts: p50; p99, ms | Worst window, ms | Slowest 1% of receipts near a collection |
|---|---|---|---|---|
| Quiet (four runs) | 50 to 54 | 30 to 34; 116 to 149 | 201 to 302 | 54 to 100%, against 30% of all |
| Busy (two runs) | 95, 121 | 50, 64; 234, 837 | 572, 2,480 | 60%, 9% |

Bystanders did not wait for admission. Collections are the tail on a quiet host, but on a busy one **the target had run away**, up to 440 ms in one variant. A [slow leader's target](slow-leaders.md) is twice its delay with a small window. On saturated cores that delay comes from the load itself, and a larger window raises it. The guard against that needed twice the usual load and a quarter of a core for each leader, which slow processors do not commit, and it learned the overload as usual within seconds.

## Changes

| Change | Its own gain |
|---|---|
| The guard applies from 1.25 times the usual load and 0.15 cores, and an overload takes minutes to become usual | In simulated time the target stays at 50 ms instead of 415 |
| A slow leader's target includes the half epoch that its samples omit | With epochs of 32 ms and steady syncs of 21 to 30 ms, a leader carried 6 to 14% of its capacity in simulated time, and now 95%. On real nodes: worst windows of 195 to 274 ms, against 201 to 302 |
| While the delay exceeds 125 ms, a probe also holds back the stores that are within their usual rate | A load that grows by 1 to 5% a second is always usual, and its queue counted as the leader's delay. Bystanders' p50 in simulated time: 0.9 to 1.4 s, and now 0.22 to 0.25 |

The first two on a quiet machine, with three alternating runs of ee851cd9 and f5f93e8a. A competing process took half a core of the nodes' two. The host was busiest in the first run of each.

| Worst window, ms | Before | After |
|---|---|---|
| 32,000 events/s | 652, 241, 266 | 197, 165, 169 |
| With a competing process | 3,120, 342, 247 | 189, 179, 564 |
| 16,000 with that process | 374, 243, 217 | 207, 189, 187 |
| 20,000 in store scope | 892, 243, 322 | 219, 235, 233 |
| With that process | 1,048, 302, 229 | 410, 322, 241 |

Throughput did not change beyond the noise. In the run with 564 ms, the p50 rose from 75 to 165 ms as it used to. A second in which throughput dips lifts the guard, which is the likely cause; that run had no trace.

| Rejected | Worst windows on the quiet host, ms |
|---|---|
| A target of 35 ms | 378, 211, 306, 199. The p50 starts at 50 instead of 62, and then the target rises |
| One Go processor for each node | 203, 223, 346, 175, for 8% less CPU time |

**Left:** a gradual overload delays every store by up to 2.4 s in simulated time before the window first fills, because a load that has not doubled passes as a slow leader's would. No real cluster has run that case.

## Result
Three alternating runs of 41feed42 and afc0d79b, five clusters side by side. In the first pair the virtual processors waited 35 and 29 s for their host, and in the others at most 2.2 s.

| Worst window, ms | Before | After |
|---|---|---|
| 16,000 events/s | 215, 207, 147 | 290, 243, 143 |
| 32,000 | 1,672, 251, 179 | 189, 167, 185 |
| 64,000 | 1,112, 251, 219 | 410, 294, 197 |
| 20,000 in store scope | 2,512, 262, 227 | 346, 278, 258 |
| 32,000 with a kill | 1,704, 972, 836 | 1,048, 700, 924 |

**The gain is on a busy host. On a quiet one the change is within the noise, and 250 ms is still missed** in 6 of 12 runs, or 8 of their 48 windows.

What stands in the way is the collections. Each takes 50 to 150 ms of marking, about every 4 s on each of three nodes that keep two cores 90% busy. Between collections, the receipts' p99 is about 100 ms, and reading a push and flushing it add up to two epochs of 32 ms. So about 165 ms is the limit at this throughput, and the better windows reach it. Admitting less would leave room for collections, but a lower target did not achieve that.

## Deleting what has no gain
I disabled twelve rules one at a time. Seven then failed a test of their own. For the others:

| Rule | Evidence | Verdict |
|---|---|---|
| Additive growth, for equal shares among gateways | Three gateways got 8 to 79% of a leader with it, and 5 to 80% without | Deleted, with a minimum rate that was always 0 |
| Probes while the delay falls | Without them, the p50 is 313 ms instead of 174 after a disk recovers, and 7 to 25 s in a gradual overload | Kept |
| A bound on the unprobed delay | Without it, 7 and 14 s in two of three gradual overloads | Kept |
| The budget's fast start, and its memory of a full network | Not measured again; [catch-up](catch-up.md#the-lanes-rate) has the second | Kept |

The encodings' own share again showed no gain in a storm (p99 49 s either way), and stays for [its trace](storm-admission.md#changes). **Load control has about 3,200 lines, against 2,038 in 0.3.0.** No deletion that I found comes near that difference.
