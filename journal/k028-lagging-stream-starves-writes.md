# K28: a lagging stream downloaded events again and starved the device's writes

Status: partly fixed

**Found** in a run of the full fleet; see [streams](streams.md#where-confirmed-events-come-from). Reproduced with a Go device on a link of 3 Mbit/s, a store of 1,100 events/s, and a live stream that began about 30,000 events behind. In 45 s, the device fell 11,935 events behind, and 44 of its 45 commits stayed pending.

**Cause.** The stream fetched the events that the device no longer retained without a pause. Its connection took half of the link, and the rest was less than the store's rate.

**Fix,** in both SDKs. After each such download, streams and pages pause while the device is catching up, or until the events that were pending have their outcomes. The pause ends after three times the download's duration, so the reader keeps making progress too.

**Tests.** `TestStreamLeavesTheLinkToPendingEventsBetweenDownloads`, and "a stream leaves the link to pending events between its downloads" in TypeScript. Both failed without the pause.

**Rerun.** In one run, at most 4 commits were pending at each sample, and the slowest took 4.2 s.

**Cost.** The stream read 18,432 events in that time instead of 24,576. While a device catches up or its pushes get no answer, old events arrive up to four times more slowly.

**Open.** A stream that is more than 32 MiB behind, or behind the retained events after a restart, still downloads events a second time. On a link with less than twice the store's rate it may never reach the head. Two ways were considered and not built: pausing sync breaks the promise that a slow consumer never delays it, and keeping the backlog on disk needs a new table in every storage and a bound for it. No complete fix exists: a consumer can lag without bound, so a device must delay sync, store without bound or download again. A backlog on disk would only move the limit. `TestKnownBugStreamBeyondItsBacklogDownloadsNoEventTwice` is expected to fail.
