# K251: a snapshot never finishes on a link that breaks every 500 KB

Status: fixed

**Found** by an independent tester of the fix for [K225](k225-snapshot-discards-offline-events.md), which caused it. At 100 KB/s, with the connections closed every 5 s, neither SDK synced 30,000 events within 60 s. Before that fix they took under 1 s, and without the interruptions 17 s. It broke C20: an interrupted download resumes.

**Cause.** The device read the events before the snapshot in ranges of 1 MiB, and kept only complete ranges. Each connection began the same range again, and the download paused the log.

**Fix.** A request for one event gets its whole block, and the device now keeps all of that. So an interruption loses one block, as in the log. The same run takes 9 s.

**Test.** `TestSnapshotTailResumesAfterEachBlock`, and "resumes the download of the retained events after each block" in `sdk/client/test/snapshots.test.ts`.

**Cost.** One round trip for each 256 KiB of `RetainedSize`.
