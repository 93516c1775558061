# K256: timing the reducer starved a backlog beside another writer

Status: fixed

An independent tester of the fixes found it. It is a gap in the fix of [K238](k238-timing-blocks-backlog-push.md), and no release had it. A device went online with pending events with keys, on a log of 1,000 events. Another device committed a whole-store event every 300 ms. The backlog starved (G8).

| Backlog, reducer | SDK | 0.2.0 | Before the fix of K238 | After it | Now |
|---|---|---|---|---|---|
| 100 events, 5 ms | Go | 2 s | No commit in 100 s | No commit in 100 s | 11 s |
| 100 events, 5 ms | TypeScript | 2 s | No commit in 100 s | 78 s | 7 s |
| 500 events, 1 ms | Go | 2 s | No commit in 100 s | No commit in 100 s | 11 s |
| 500 events, 1 ms | TypeScript | 2 s | 59 s | No commit in 100 s | 7 s |

**Cause.** Each answer to an offer timed the whole chain again, which took seconds. The chain grew meanwhile, so each answer was later than the last, and could exceed the longest timeout of 8 s.

**Fix.** After 1 s of timing in one push or answer, the remaining versions are widened without a probe, which is always safe. A push reaches that limit only within an atomic group. Once an answer has reached it, nothing is timed until the events that were then pending are resolved.

The limit alone was tried first, and Go still committed nothing. Each further push blocked the device for 250 ms, so it read the node's messages ever later, and each answer widened more versions, which needed another offer.

**Tests.** `TestTimingIsLimitedInTheAnswerToAnOffer` in `internal/device/syncstate` and the last two tests in `loop-guard.test.ts` failed without the fix.

**Cost.** Such a backlog or atomic commit keeps its keys in the log, but is ordered like whole-store events: it waits for the end of a catch-up and delays the writers of other keys.
