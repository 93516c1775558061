# K478: a gradual overload delays all stores

Status: fixed

**Found** in admission's simulation, during the work on [the window's target](window-target.md).

**Symptom.** The load starts at 85% of a leader's capacity, and rises by 1.7% of it each second for two minutes. Stores with one small push a second had a p50 of 0.23 s, a p99 of 2.4 s and a maximum of 2.9 s.

**Cause.** A store within twice its usual rate bypassed the window, so that a slow leader did not throttle a load that had not changed. The usual rate was a mean over a minute, which follows a slow rise. Until pushes had waited for most of a period, such stores could add 1.5 s to the base delay, and the base delay included up to 0.5 s of their own queue. A shorter bound throttled steady loads on a slow leader.

**Fix.** Usual rates only order the queue. A load may exceed the window, and raise the base delay without a probe, only by what [stalls of the receipts](wide-overload.md#a-fault-or-an-overload) explain. A queue causes none, except on saturated processors, where they do not count.

**Cost.** A leader that becomes slow gradually, without a stall, makes pushes wait until a probe has measured its delay.

Stores near an equal share still wait in a slow rush of thousands: [K681](k681-slow-rush-delays-stores-near-an-equal-share.md).

**Tests.** `TestGradualOverloadDoesNotDelayBystanders` was the expected failure, with the same load and limit. `TestOverloadOfAnyShapeDoesNotDelayBystanders` includes ramps of 5 and 40 s.
