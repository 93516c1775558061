# K25: a tab that is stopped inside a transaction blocks the other tabs' commits

Status: open

**Found** in the work on [device storage under faults](device-storage-faults.md). The wait was about 60 s in Chromium, and has no bound in Firefox. No event is lost or applied twice.

**Cause.** IndexedDB runs the write transactions of an object store one at a time, and has no call that ends another tab's.

In WebKit, even a read whose `commit` was called blocks the other tabs' writes until its tab resumes. That failed 7 of 147 runs of a test that suspends a tab just after its commit. The tests' `blockPage` therefore waits for the page's transactions, except in Chromium. An independent tester found every test as strict as before: no assertion or timeout changed, and no caller of `blockPage` depends on a transaction in progress. Without the ownership checks of a checkpoint, "a blocked owner that resumes with a checkpoint" still fails in all three browsers.

**Attempts.** One tab kept a transaction open, and another tried for 5 s to get past it. Chromium and Firefox gave the same results.

| Attempt | Result |
|---|---|
| Steal the first tab's Web Lock, and write | Blocked |
| Open the database with a higher version | Blocked |
| Write to a second database | Done |

A second database was not built. Its commits would need a provisional position in the pending log and an exactly-once merge without a transaction across both databases. The owner could still neither checkpoint nor read the first tab's commits. That risks duplicates and reordering to shorten a wait.

**Test.** "a tab that is stopped inside a transaction blocks no other tab's commit" in `tab-faults.test.ts` is an expected failure in Chromium.

That test sometimes passed on a loaded machine. It stopped the tab in its next write transaction, and on one core that was not the commit in 5 of 20 runs. In one of them it covered only `terms`, which another tab's commit does not need. The test now stops in a transaction that covers `pending`.
