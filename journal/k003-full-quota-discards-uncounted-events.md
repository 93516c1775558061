# K3: events that a full quota discarded were missing from `unrecoverableCount`

Status: partly fixed

**Found** by reading, in the work on [device storage under faults](device-storage-faults.md).

**Cause.** To free space, the owner deletes rows of the own log in a transaction that adds nothing. Their count was in the next checkpoint, which a reload loses.

**Fix.** Each row counts all events before it, and the last row is never deleted early, so any suffix of the log has the right count. No row starts inside an atomic commit. Rows of release 0.2.0 lack the count; see [K166](k166-full-released-storage-refuses-commits.md).

**Open.** Pending rows are also deleted ahead of their checkpoint. After a reload before it fits, only the server has those events until the next sync. If a restore loses them in that time, they are neither recovered nor counted. Keeping the rows would leave a full store unable to free any space (C16), and a count needs a write, which the browser refuses.

A second look, by reading, considered the gap in the keys that K166 uses. It does not help here: the stored cursor precedes the lost events, so the restored server accepts the device and no recovery begins. A fix needs the later cursor in a storage outside the quota, or in the space of a reserved row, and a second check of the history against it.

**Test.** "the own events that a full quota has deleted count as discarded after a reload" in `tab-faults.test.ts`. Before the fix it found 1 of 4 events. The open case is an expected failure there, and finds 0 of 4.

**Cost.** Three numbers in each row.
