# K23: unused turns under new client IDs blocked a store's writers

Status: fixed

**Found** by an independent tester of overload. With 30 unused turns, the store was blocked for 99% of the time, and an HTTP writer took 30 s.

**Cause.** The penalty for an unused turn belonged to a client ID.

**Fix.** All new clients share one pause; see [K106](k106-slow-turn-holder-blocks-store.md). That alone would make a new HTTP writer wait four times as long behind the 30 requests. So from the second unused turn in a row, the newest and the oldest request alternate. Shorter timeouts for new clients would have weakened the promised 1 s.

**Limit.** A new writer in the middle of a flood cannot be told from it. It waits up to 8 s for each request ahead of it while the store is contended, and is not affected once it has used a turn.

**Tests.** `TestSlowTurnsKeepToTheirShareOfTheTime` and `TestNewWriterPassesABurstOfUnusedTurns` failed before the fix. `TestTurnIsValidAfterALongWait` now puts its request in the middle of the others, because the newest no longer waits for long; its wait has doubled.

**Rerun.** The script held, with and without its control. The store was blocked for 28% of the time, and the HTTP writer took 8.0 s.

**Cost.** As for K106.
