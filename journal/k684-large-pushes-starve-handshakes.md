# K684: large pushes make TLS handshakes fail below their assured share

Status: fixed

**Found** by an independent tester of the changes to handshakes, steering and catch-up.

**Symptom.** On a node with two processors and 100 writers of large HTTP pushes, 13 to 15% of 500 TLS handshakes a second failed after 3 s. The others took a median of 1.8 to 2.7 s. Before commit e0a77a93, none failed, and the median was 20 to 32 ms. The shared machine was busy, and the node had a low priority; at its busiest, a similar load failed 36 and 45%. With four processors, one run had no failure, and a median of 103 ms instead of 25.

**Script.** `repro/handshakes/large-pushes-starve-handshakes`.

**Cause** (at commit d674ab15). A waiter yields while it holds its slot (`internal/server/admission/handshakes.go:56`). With one slot, the node completes one handshake for each wait in the global run queue, whatever the budget assures. A build without that yield had no failure in two runs, and a median of 30 and 42 ms. The yield protects live work in a [failover](failover-handshakes.md), so its removal alone is no fix.

**Fix.** After a yield, handshakes run without another one for as long as it took. A slot with waiters thus works for half of the time, and a chain of handshakes at most doubles the wait that the run queue already had. That time is limited to 250 ms, because a yield may include a pause of the process. A quarter of the processors have slots, and a key exchange is about half of an opening, so openings get about a quarter of the cores. The slot count is rounded down, so a saturated node with 7 processors assures only as much as one with 4.

Two other designs were not built. Releasing the slot for the yield would remove the bound on runnable handshakes. A credit that accrues with all elapsed time would never force a yield with four processors, where the share is a whole slot.

**Result,** in three alternating runs of the script on a busy machine:

| | Failed of 7,500 | Median, ms | Pushes |
|---|---|---|---|
| Before | 299, 802, 0 | 2,264, 1,663, 692 | 3,698, 4,447, 3,411 |
| After | 0, 0, 0 | 27, 26, 22 | 3,646, 3,724, 3,009 |

**Cost.** Live work on a saturated node gives up the time that handshakes now get. A temporary benchmark ran 1,500 waiting handshakes of 400 µs beside ten goroutines that yield every 300 µs. These are medians of three runs with two processors, on the busy machine. The fleet's failover was not measured again.

| Handshakes yield | Handshakes/s | Other goroutines' wait, p50 and p99, ms |
|---|---|---|
| Never | 2,319 | 2.0, 20.3 |
| Always | 564 | 1.4, 2.2 |
| As fixed | 1,310 | 1.7, 3.6 |

**Test.** `TestHandshakesShareTheirSlotWithTheRunQueue` checks both bounds in virtual time. Without the fix, the slot worked for 17% of the time. `TestHandshakesYieldSoonAfterAProcessPause` checks the limit of 250 ms.
