# K150: at a store's rate limit, the nearest clients took the whole rate

Status: fixed

**Found** in the rerun of [K141](k141-rate-limit-discards-queued-events.md): `depot.json` at 600 events/s in store scope, with `--store-event-rate 100` on three nodes. Ten of 300 writers had no outcome in 25 s.

**Cause.** All refused clients were told to return at the same time. Those with the shortest round trip arrived first and used the rate, each time.

**Fix.** The limiter knows how long each client has been refused. The longest waiting one keeps the burst of 2 s, and the others get less in proportion, down to 0.5 s. Their retry delays follow, so they return later. Reserving the rate at the refusal was rejected: pushes that never return could then block a store.

**Test.** `TestPushLimiterServesDistantClientOfASaturatedStore` failed before the fix.

**Rerun.** In one run, every writer had an outcome, and each 5 s had 1,311 to 1,603 commits of the allowed 1,500.

**Cost.** For up to 10 s after the last retry delay, a client that has not waited has a smaller burst in that store. Each node keeps up to 32,768 waits of clients and as many of stores.
