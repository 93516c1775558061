# K285: a restart loses the downloaded events before a snapshot

Status: fixed

**Found** from a tester's lead about the fix of [K251](k251-snapshot-events-never-finish.md); no release had it. A device that was closed after every 400 KB, or every two requests for events, had not finished its snapshot after 10 opens in TypeScript and 30 in Go (C20).

**Cause.** The parts were stored, but the last 1 MiB of events was only in memory. Go also discarded it after three failed attempts, even if each had made progress.

**Fix.** Each response is stored with the download, and verified by its hash at the next open. Go has the table `download_tail`. TypeScript uses rows of the download log, which release 0.2.0 takes for unused parts.

**Tests.** `TestSnapshotTailResumesAfterARestart` and its twin in `snapshots.test.ts` failed without the fix.

**Limits.** A device that changes to a newer snapshot downloads the events before that one from their start.

**Cost.** Those events are written twice.
