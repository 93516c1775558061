# K687: in a long overload, one node's push window displaces the others

Status: fixed

**Found** by the CI: `TestDelayDoesNotDriftInALongOverloadFromSeveralNodes` failed in 2 of 100 runs. There is no script.

**Cause.** The test's only nondeterminism is the order of goroutines at one virtual instant. A trace of the three windows showed that the test was right: one often had 22 ms and the others their minimum of 2 ms.

- A window grew and shrank only in proportion to its size, so nothing made the windows converge. The node with the longest target took the leader.
- A probe lasted four targets. That node therefore probed longest, measured the queue of those that had resumed, and kept the longest target.

**Fix.** A full window also grows by 0.25 ms in each round trip, and a scheduled probe lasts at least 400 ms.

| In virtual time, the test's load | Runs | Least node's part of an equal share: worst; median | Bystanders' worst p99, ms |
|---|---|---|---|
| Before | 160 | 0.36; 0.48 | 89 |
| Only the increase | 200 | 0.48; 0.86 | 156 |
| Only probes of 400 ms, all of them | 400 | 0.47; 0.51 | 61, but steady syncs closed the window |
| An increase of 0.5 ms, and 300 ms for all but the first probe | 600 | 0.45; 0.77 | 197 |
| **The fix** | 600 | 0.85; 0.88 | 65 |

Letting only scheduled probes raise the target removed the long delays, but imports to a slow leader then got 7 to 58% of its capacity.

**Cost.** Under a backlog, a fast leader has a sixth of its window for 10% of the time instead of 5%. That can cost up to about 4% of the throughput; it was not measured on real nodes.

**What remains.** An unscheduled probe can still measure another node's queue. With random start times of the nodes, 4 of 600 runs had a bystanders' p99 of 100 to 912 ms, against 10 (up to 922 ms) before. One missed the test's bound for a node's share, against 4.

**Test.** `TestNodeThatJoinsAnOverloadGetsAnEqualShare`, which failed 30 of 30 runs before.
