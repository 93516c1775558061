# K613: the race detector crashes in the archive's tests

Status: fixed

**Found** by a full CI run on a saturated machine. `internal/server/archive` ended once with `ThreadSanitizer: CHECK failed`.

**Cause.** By reading Go 1.26's runtime: a goroutine runs an expired channel timer itself, and all timers of a `synctest` bubble share one race context. Two partitions that upload again without a delay use it at once. Go's issue 78156 reports such crashes.

**Fix.** The upload loop creates no timer for a delay of zero.

**Test.** None: the crash was seen once, and is not reproduced, so the cause is inferred.
