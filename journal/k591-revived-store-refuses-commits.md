# K591: After a revival, devices stay stopped, or refuse commits while their status has no error

Status: fixed

**Found** by an independent tester of the documented workflows. A device that had seen the deletion stayed stopped until the app reopened it. Reopened offline, it had no error, and its commits failed with `store_deleted`. Script: `adoption/revived-store-refuses-commits`.

**Cause.** Both SDKs took a deletion for final. Commits read the stored flag, and the status did not. Only a welcome cleared the flag, so commits also failed after a revival that gave `history_mismatch`.

**Fix.** The state is still `stopped`, but the device keeps dialing. A welcome or a history mismatch clears the flag. While that is set, `store_deleted` is the last error.

**Cost.** Each running device of a deleted store dials every 5 to 10 s; the node's error now asks for the 5 s. Such a store keeps a Node.js process running until it is closed. The SDKs of 0.4.0 must still be reopened.

**Tests.** `TestStoreResumesOnceItsDeletionIsUndone`, and two in `recovery.test.ts`: "a device resumes once its store is revived" and "a running device becomes live again".
