# K260: a follower's slow loads stalled every partition under memory pressure

Status: fixed

**Found** by a tester of [K226](k226-slow-read-blocks-loads.md). `strace` delayed a follower's reads of one partition by 200 ms, while new stores filled its 128 MiB. After commits to 25 cold stores of that partition, a push to a loaded store of another waited for 3 s (L8), also before K226's fix. No event was lost.

**Cause.** `Apply` defers a request once, so that `LoadState` reads its stores without a lock. While the later stores loaded, releases and evictions removed the earlier ones. The repeated `Apply` read them again under `stateMutex`.

**Rejected,** by reading.

| Option | Verdict |
|---|---|
| Defer until nothing is missing | A request whose stores exceed the memory share would never be applied. |
| Renew the request's stores | While they exceed the share, maintenance would spin and release every other store. |

**Fix.** A deferred request pins its stores until it is repeated. An eviction skips a pinned store. A release finishes its maintenance, but only detaches it from the queue and the accounting until its next use.

**Test.** `TestRepeatedApplyReadsNothingAfterMemoryPressure` failed in its three cases without the fix.

**Rerun.** The script failed in 3 of 3 runs before the fix, and held in 2 of 2 after it.

**Cost.** A request's stores take their memory during its loads, not only during `Apply`, and detached ones are not counted. In one run each with 4,000 stores, 128 MiB and all reads of one node delayed by 30 ms, its peak was 145 MiB before and 132 MiB after.

**Unchanged.** Maintenance can still discard the cached sources of a pinned store, such as one with 4,096 of them. `Apply` then reads their watermarks.
