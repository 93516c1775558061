# K252: a snapshot downloads 60 MB of events to retain 1 MiB

Status: fixed

**Found** by an independent tester of the fix for [K225](k225-snapshot-discards-offline-events.md), which caused it. A log had 600 events of 100 KB before its last 2,000 small ones. Both SDKs downloaded 60 MB in 25 s, instead of under 0.2 MB, and Go stored all of it.

**Cause.** The event count of a range came from the size of other events, and nothing bounded its bytes.

**Fix.** The device reads by blocks ([K251](k251-snapshot-events-never-finish.md)). The blocks at the unsealed end of the log can hold one event each, so there it still estimates. It abandons such a request beyond 512 KiB, and limits the later ones to a sixteenth of its events. The same run downloads 10 MB, with blocks of 2 MB, and stores 2 MB.

**Test.** `TestSnapshotTailIsBoundedAfterLargerEvents`, and "downloads about retainedSize bytes" in `sdk/client/test/snapshots.test.ts`.
