# K201: concurrent pushes with valid tokens put a store minutes ahead of its rate

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--store-event-rate 100`, a writer took 40 turns on different keys, and pushed 300 events with each token at once. Another writer then got `Retry-After: 102`, and 78 in a second run. With one push at a time it got 12, and with release 0.2.0 it got 3.

**Cause.** The fix of [K186](k186-invalid-token-takes-store-rate.md) charges such a push only after its commit, so concurrent ones all saw the same debt.

**Fix.** Until its answer, the push counts against other pushes that ask to pass the rate with a token. It delays no other push, since its token may be invalid.

**Tests.** `TestPushLimiterBoundsConcurrentWaivers` fails without the reserved cost.

**Rerun.** The script held, with and without its control: 12 s. Those of K186 and K187 held too.

**Cost.** While a store exceeds its rate, pushes with invalid tokens that are in flight can cause a 429 for a valid one. They need about 8 s of the rate for that.
