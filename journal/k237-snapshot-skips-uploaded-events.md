# K237: a snapshot skipped the events that a browser had uploaded at a full quota

Status: fixed

An independent tester of the fixes found it. It is a gap in the fix of [K3](k003-full-quota-discards-uncounted-events.md). Chromium uploaded four events at its real quota, 30,000 events beyond its last checkpoint. After a reload, with space again, it caught up from a view snapshot. A later restore lost the four events, and the recovery neither committed nor counted them (C23, C24). Without the snapshot it committed all four.

**Cause.** The device relies on the next sync to return those events to its own log. With a snapshot, it read only the pending ones. The upload marker was then behind the cursor, and no longer counted.

**Fix.** Beside the download, the device reads its own events up to the marker, with a filter. Declining the snapshot was rejected: a browser whose view exceeds its quota would read the whole log after each reload.

**Test.** "a device keeps the events that it uploaded at a full quota, although a snapshot includes them" in `snapshot-tabs.test.ts` failed without the fix. The tester's script holds, with and without its trigger.

**Cost.** In that state, a node scans the log from the stored cursor to the marker.
