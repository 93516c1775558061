# K166: a full browser storage of release 0.2.0 never freed space

Status: fixed

**Found** as a known cost of [K3](k003-full-quota-discards-uncounted-events.md), and shown by an independent tester of tabs in Chromium. Release 0.2.0 stored 4 MB of confirmed events, and other data filled the rest of 8 MiB. The new SDK refused commits for all 45 s of the run (C16). Release 0.2.0 accepted one after 7 s.

**Cause.** Rows of that release do not count the events before them, so they were never deleted ahead of a checkpoint, and no checkpoint fitted.

**Fix.** The owner deletes those rows too, except the first and the last. After a reload, the gap in the keys shows the deletion, and every `seq` in it counts as a discarded event.

**Test.** "a full quota deletes the own events that release 0.2.0 stored, and a reload counts them" in `tab-faults.test.ts`. It failed before the fix in Chromium and Firefox.

**Rerun.** The script's commit succeeded after 6 s, and the count was exact.

**Cost.** After a reload between the deletion and the next checkpoint, the count includes other clients' events in the gap. A later recovery can then report an `unrecoverableCount` that is too high. A count of the missing rows would be too low, and hide a loss.
