# K3: events that a full quota discarded were missing from `unrecoverableCount`

Status: fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** To free space, the owner deletes rows of the own log in a transaction that adds nothing. Their count was in the next checkpoint, which a reload loses.

**Fix.** Each row counts all events before it, and the last row is never deleted early, so any suffix of the log has the right count. No row starts inside an atomic commit. Rows of release 0.2.0 lack the count; see [K166](k166-full-released-storage-refuses-commits.md).

**Pending rows** are also deleted ahead of their checkpoint. After a reload, the stored cursor preceded their events, so a restored server that had lost them accepted the device. Keeping the rows would leave a full store unable to free any space (C16), and the browser refuses every addition.

The deleting transaction therefore stores the checkpoint's cursor and its count of own events by deleting reserved rows, one for each zero bit (`storage/upload-marker.ts`). While that cursor is ahead, the owner verifies it with a node before each session, and a recovery snapshot counts the missing events as discarded. `localStorage` was rejected: a worker lacks it, and it has no common transaction with IndexedDB.

**Open in 0.3.0.** Those events are counted, but cannot be recovered. They are not even counted if no reserved slot is free: in a storage that an earlier release has left full, or at the third deletion while commits fit but 144 small rows do not. The owner then still deletes the pending rows, because nothing else frees space. Storing the events or their count would need an addition, which the browser refuses.

**Tests.** In `tab-faults.test.ts`, "the own events that a full quota has deleted count as discarded after a reload" found 1 of 4 events without the fix, and "the events that were uploaded at a full quota are kept or counted after a reload" 0 of 4. The case without reserved rows is an expected failure there. `recovery-tabs.test.ts` covers the mismatch and the count, also at the real quotas of Chromium and Firefox.

**Cost.** Three numbers in each row of the own log. 288 rows in each IndexedDB storage, whose keys every open reads. One HTTP request for each session until the device has read the marker's cursor.

**Fix in 0.4.0.** No pending row is deleted before its checkpoint; see [full device storage](full-device-storage.md). The test is "the events that were uploaded at a full quota stay pending, and reach a server that has lost them".
