# K478: a gradual overload delays all stores

Status: open

**Found** in admission's simulation, during the work on [the window's target](window-target.md). No real cluster has run the case.

**Symptom.** The load starts at 85% of a leader's capacity, and rises by 1.7% of it each second for two minutes. Stores with one small push a second have a p50 of 0.23 s, a p99 of 2.4 s and a maximum of 2.9 s.

**Cause.** A store within twice its usual rate bypasses the window, so that a slow leader does not throttle a load that has not changed. The usual rate is a mean over a minute, which follows a slow rise. Until pushes have waited for most of a period, such stores may add `steadyDelay`, 1.5 s, to the base delay, and the base delay includes up to 0.5 s of their own queue. Only then do probes drain it.

**Tried.** With a `steadyDelay` of 125 ms, the test below passed in both of two runs. But `TestSuddenLatencyAddsNoQueueToASteadyLoad` and `TestSlowLeaderAddsNoQueueToALightLoad` then failed.

**Test.** `TestKnownBugGradualOverloadDoesNotDelayBystanders` in `internal/server/admission` expects a p99 below `sparseDelay`, 0.5 s. `TestDelayFallsAfterAGradualOverload` covers the recovery from the same load.
