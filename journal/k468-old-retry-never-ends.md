# K468: the retry of an evicted event got 503 for ever

Status: fixed

**Found** by an independent test of eviction. A client had 6 events among 18,000 of 8 KB. Its retry got no answer in 24 attempts and 2,500 requests to a healthy archive.

**Cause.** The index knows an evicted event's position only within 16,384 events. A lookup reads only the cache, and each repetition started at the first of those events, which had left the cache by then.

**Fix.** A node remembers how far each search has come, and its result. Bounding the interval in bytes would need the sizes of events during the compaction of the index, and would not help a push with many such intervals.

**Test.** `TestRepeatedLookupContinuesItsSearch`.

**Cost.** Up to 32,768 entries, about 10 MB.
