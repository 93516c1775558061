# K371: with a small budget, one large push makes other stores' pushes fail

Status: fixed

**Found** by an independent tester, by reading, and shown in 3 of 3 runs on three healthy nodes with 128 MiB. While one store got a push of 4 MB about every 0.7 s, 0.2 to 0.9% of the small pushes to other stores got 503 with an unknown outcome. `lineal_peer_dropped_messages_total` rose on one node, and no node was evicted. Five nodes showed it with 128 and 256 MiB (1 run each), and not with 2 GiB.

**Cause.** All peer queues share a sixteenth of the budget, 8 MiB at the minimum. The leader queues a copy of the push for each follower, and then one for each node with a subscriber. Once they use the budget, `queueBudget.hasRoom` refuses every message behind them. A lost batch of the relay ends the link between the two nodes, which fails the running appends of all stores on it. By reading, it also restarts the chains of their devices.

**Fix.** A message for which that budget has no room reserves shared memory, as `peer_queue_overflow`, until it is written. One connection gets at most a third of the free memory, all get half, and a queue still ends at 32 MiB. A larger fixed share would cost memory all the time, and still fail with more subscribers' nodes.

**Test.** `TestBurstBeyondTheBudgetUsesAShareOfTheOverflowMemory` fails without the fix.

**Rerun.** `repro/replication/large-push-fails-other-stores` held twice, and with its control. So did five nodes, and nine without the pauses (1 run each). No node dropped a message.

**Cost.** At a small budget, a stalled peer holds shared memory until its connection times out. Without free memory, messages are dropped as before.
