# K580: a new timeline truncated the archived store until it was uploaded again

Status: fixed

**Found** by an independent tester of the archive. A store with 8,010 archived events was revived with 8,000 and got one more. After a disaster, it opened with 1,700.

**Script.** `archive/new-timeline-truncates-archived-store`

**Cause.** A divergence made an empty timeline the current one, and each upload adds at most 32 MiB of a store.

**Fix.** The head keeps a [restore point](restore-point.md) in the old timeline until the new one is whole.

**Cost.** A takeover copies the events of a store with a restore point, instead of its summaries.

**Test.** `TestNewTimelineBecomesCurrentWhenItIsWhole` and `TestInterruptedRestoreKeepsTheRestorePoint`.

The events after the divergence were still late ([K618](k618-new-timeline-exceeds-loss-bound.md)).
