# K507: a slow read cached the events that a revival had removed

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** A node served a removed event after the revival, and signed its cursor with the new key. That cursor then proved a loss, and stopped the partition. Script: `archive/stale-cache-after-revival`.

**Cause.** The cache and the shared reads were keyed by store and sequence number. A deletion emptied the cache once, and a read that was still running filled it again.

**Fix.** Both keys have [the generation](store-generation.md), which also lists the cost.

**Test.** `TestReadsAndCachesKeepGenerationsApart` in `internal/server/logread`.
