# K211: six client IDs with turns of 0.9 s hold a store all the time against fast turns

Status: open

**Found** by a developer who followed a tester's lead. On one node, six client IDs took 0.9 s for each turn, beside two writers with `wait_for_turn` and no delay. The six held the store for 100% of the last 30 s, in one run each of this version and of 0.2.0. Each ID holds a sixth, so G13 is broken only if one client uses them all. Nobody starves: a fast writer commits once in each round of 5.5 s.

**Cause.** It is the exception that [K106](k106-slow-turn-holder-blocks-store.md) made for the order of arrival (C26): a known client that uses its turn within 1 s, and delays only other turns, causes no shared pause. With turns of 3 s the pauses applied. In the sequencer's model they also do as soon as a plain push is delayed, and the six hold 44%.

**No fix keeps C26.** The six send the same requests as six LiveStore writers on distant links. A fast writer that arrives during a turn finds five requests ahead of it. It either passes them, against C26, or waits for all five. A pause in which nobody gets a turn lowers the measured share, but lengthens that wait. Without the exception, a tester saw 36 of 345 requests passed, although no writer held a quarter of the time.

**Failed attempts.** Two ways to charge a token instead of a client ID ran in the sequencer's model, with one token for all slow writers.

| Rule | Share of the six | Five writers with turns of 3.6 s: share, longest commit |
|---|---|---|
| The holder's pause covers its token | 25% | 26%, 84 s |
| The exception does not apply within a token | 44% | 72%, 29 s |

The first undoes the fix of [K22](k022-http-writers-on-a-delayed-node.md) for a backend that writes for many users with one token. That follows from the numbers: five turns of 3.6 s in a quarter of the time take 72 s. The second breaks C26 for LiveStore writers with one token, and leaves the three quarters. Neither helps without authentication. A connection is no better: with HTTP/1.1 each waiting ID has its own, and a proxy reuses one for unrelated clients.

**Test.** `TestKnownBugSixSlowClientIDsHoldAStoreAgainstFastTurns` is expected to fail. Without the exception it passes, and `TestNearAndDistantWritersKeepTheOrderOfArrival` fails.
