# K210: small pushes with empty scopes behind a turn locked out its holder and other stores

Status: fixed

**Found** by a developer who followed a tester's lead. On a node of 128 MiB, sensors pushed small events with `"conflict_keys": []` twice a second. In each store, one whole-store writer took 0.8 s for a turn. Its pushes with the token got 503, and with 12 such stores, so did requests to an idle store (L8). In 0.2.0, one store's writer had 1 commit and 21 refusals.

**Cause.** The fix of [K187](k187-independent-pushes-lock-out-turn-holder.md) left small pushes in `http_requests`, where each holds 48 KiB while it waits. They filled the store's share, and those of several stores the whole use.

**Fix.** Once a store or token holds 1/16 of its share there, such pushes move to `turn_waiters` too. Moving all of them would let waiters for other keys, or of other stores, cause the refusal of a push that does not wait.

**Tests.** `TestSmallIndependentPushesLeaveRoomForOtherRequests` failed before the fix. `TestTurnWaitersDoNotCauseTheRefusalOfOneSmallIndependentPush` guards the exception.

**Rerun.** Each cell is one run of 25 s on real processes.

| Sensors, stores | Holders' commits, before and after | Failed requests to the idle store, before and after |
|---|---|---|
| 100, 1 (control) | 8, 8 | 0, 0 |
| 800, 1 | 0, 8 | 0, 0 |
| 1,000, 12 | 44, 96 | 6, 0 |
| 2,400, 12 | 0, 83 | 67, 0 |

The last row also exceeds the node's share for sockets. There, 12 pushes with a token still got 503.

**Cost.** In a burst, the waiters for a key could cause the refusal of such pushes, so they now move to a separate use ([K221](k221-turn-waiters-refuse-independent-pushes.md)).
