# K684: large pushes make TLS handshakes fail below their assured share

Status: open

**Found** by an independent tester of the changes to handshakes, steering and catch-up.

**Symptom.** On a node with two processors and 100 writers of large HTTP pushes, 13 to 15% of 500 TLS handshakes a second failed after 3 s. The others took a median of 1.8 to 2.7 s. Before commit e0a77a93, none failed, and the median was 20 to 32 ms. The shared machine was busy, and the node had a low priority; at its busiest, a similar load failed 36 and 45%. With four processors, one run had no failure, and a median of 103 ms instead of 25.

**Script.** `repro/handshakes/large-pushes-starve-handshakes`.

**Cause** (at commit d674ab15). A waiter yields while it holds its slot (`internal/server/admission/handshakes.go:56`). With one slot, the node completes one handshake for each wait in the global run queue, whatever the budget assures. A build without that yield had no failure in two runs, and a median of 30 and 42 ms. The yield protects live work in a [failover](failover-handshakes.md), so its removal alone is no fix.
