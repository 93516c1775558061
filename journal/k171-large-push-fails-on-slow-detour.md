# K171: a large push over a slow detour got 503 on every attempt

Status: fixed

**Found** by an independent tester of replication, from the limits of [K115](k115-large-push-stops-slow-cluster.md). With one link cut and the others at 5 or 10 Mbit/s, a push of 4 MB across the detour got 503 after 2 s. The message still crossed both links, and held up other stores for 7 to 14 s. No election followed.

**Cause.** Only the direct ends of a link saw a partial message. Between the ends of the detour, the relay's link and the detour itself timed out.

**Fix.** While a message blocks one of its links, the forwarding node tells both ends over the bulk connection, and they restart their timeouts. It does so only while it is in contact with both.

**Test.** `TestLargePushOverASlowDetourIsAcknowledged` got 503 in all three attempts without the fix. `TestDetourOutlastsALargeMessageUntilItsPeerStops` checks that the notices hide no failure.

**Rerun.** The push got 200 after 13 s at 10 Mbit/s, and after 26 s at 5 Mbit/s, without an election. If only one link of the detour is slow, the node behind it is evicted ([K170](k170-large-message-hides-slow-node.md)).

**Cost.** Two small messages every 100 ms during such a transfer.
