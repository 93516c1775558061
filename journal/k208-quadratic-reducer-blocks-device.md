# K208: timing a reducer that is quadratic in `seq` blocks the device for over a minute

Status: fixed, by [`seq` behind a method](seq-behind-a-method.md), which replaces the probes below

An independent tester of the fixes found it. It is a gap in the fix of [K198](k198-seq-timing-blocks-device.md). On a log of 3,000 events, a TypeScript device committed one event with a key, whose reducer had two nested loops up to `seq`. The outcome took 68 s in one run and over 80 s in another, on a loaded machine. With one loop up to `seq` it took 3 s, and with release 0.2.0 it took 62 ms. Go has the same rule, but was not run.

**Cause,** by reading. The first timed run, at `seq` plus 2,048, takes 2.8 times the normal duration, which is within the limit of four times. The next value is at least 16 times as high. That assumes a linear loop, but this one takes at least 256 times as long, and runs three times.

**Fix.** The timing starts at `seq + 1`; the jump by 2,048 alone could block a cubic reducer in a short log. The next value exceeds the last by the factor at which four nested loops would take 1 s, and by at least 2. Below 128 it is 4 higher, which covers a duration that doubles with each `seq`. Factors of 1.25 and 1.125 there took 11 and 5 s in the test. A duration of 0 counts as 1 ms, because browsers round their clocks.

| Rejected | Reason |
|---|---|
| A factor of 2 once a run takes over 1 ms | A faster quadratic run would still be followed by one that takes a million times as long. |
| A factor of 2 throughout | 40 runs for each replay in every Go app. |
| No probe in TypeScript, by widening after any read of `seq` | Every app that stores `seq` would lose its conflict keys (G9). |

**Limits.** No choice of values bounds every reducer: one that starts to loop at a threshold looks constant before it, and a run cannot be interrupted ([K139](k139-seq-probe-hangs-reducer.md)). Such a reducer, or one whose duration grows faster than `seq` to the fourth power beyond 128, needs the whole-store scope.

**Tests.** `TestSuperlinearDurationIsDetectedWithinSeconds` in `internal/device/syncstate` and its twin in `loop-guard.test.ts` failed without the fix. The tester's script took 0.8 s, and its control 0.4 s. `repro/sdk/threshold-reducer-blocks-device` shows what remains.

**Cost,** by calculation. At `seq` 10,000, a reducer of 5 µs is timed 9 times instead of 4, and one of 20 ms 17 times instead of 7. A store's first 128 events need up to 32 more runs each. Measured with K78's command and `--conflict-scope keys`, twice each on shared cores, the generator used 1.87 and 2.14 cores before the fix and 2.14 and 1.95 after it. The p99 from commit to outcome was 716 and 676 ms against 676 and 692 ms.
