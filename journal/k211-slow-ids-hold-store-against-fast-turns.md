# K211: six client IDs with turns of 0.9 s hold a store all the time against fast turns

Status: open

**Found** by a developer who followed a tester's lead. On one node, six client IDs took 0.9 s for each turn, beside two writers with `wait_for_turn` and no delay. The six held the store for 100% of the last 30 s, in one run each of this version and of 0.2.0. Each ID holds a sixth, so G13 is broken only if one client uses them all. Nobody starves: a fast writer commits once in each round of 5.5 s.

**Cause.** It is the exception that [K106](k106-slow-turn-holder-blocks-store.md) made for the order of arrival (C26): a known client that uses its turn within 1 s, and delays only other turns, causes no shared pause. With turns of 3 s the pauses applied. In the sequencer's model they also do as soon as a plain push is delayed, and the six hold 44%.

**No fix keeps C26.** The six send the same requests as six LiveStore writers on distant links. A fast writer that arrives during a turn finds five requests ahead of it. It either passes them, against C26, or waits for all five. A pause in which nobody gets a turn lowers the measured share, but lengthens that wait. Without the exception, a tester saw 36 of 345 requests passed, although no writer held a quarter of the time.

**Not tried.** With authentication, the IDs of one token could share one pause. The leader does not know the token, and a backend that writes for many users with one token would be limited to a quarter of the time.

**Test.** `TestKnownBugSixSlowClientIDsHoldAStoreAgainstFastTurns` is expected to fail. Without the exception it passes, and `TestNearAndDistantWritersKeepTheOrderOfArrival` fails.
