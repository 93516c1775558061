# K198: in a long log, timing a loop up to `seq` blocked the device for minutes

Status: fixed

An independent tester of the fixes found it. It is a gap in the fix of [K139](k139-seq-probe-hangs-reducer.md), and no release had it. The reducer of one event type looped up to `seq`. On a log of a million events, one commit blocked TypeScript for 75 to 95 s and Go for over 120 s, on a saturated machine. On 1,000 events it took 0.2 s.

**Cause.** The limit for a run grows with the reducer's normal duration, but each value was 1,024 times the last. From about 700,000 events, the run at 2^21 stayed within the limit, and three runs at 2^31 followed. A reducer with a slow constant part did the same on any log. K139's test used only the first 100 values of `seq`, and no constant part.

**Fix.** The next value exceeds the last by the factor at which a linear loop would take 1 s, but by at least 16 and at most 1,024.

**Tests.** `TestLoopUpToSeqIsDetectedWithinSecondsInALongLog` in `internal/device/syncstate` and `sdk/client/test/loop-guard.test.ts` failed without the fix. The tester's script holds, with and without its trigger: Go took 2.8 and 4.8 s, and TypeScript 4.2 s.

**Cost.** A reducer that takes over 1 ms is timed up to ten times instead of four.
