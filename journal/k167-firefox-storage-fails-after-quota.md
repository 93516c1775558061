# K167: in Firefox, a full quota could fail a tab's storage until it was reopened

Status: fixed

**Found** by an independent tester of tabs, in 3 of 5 random runs with three tabs and a quota that another database filled and freed. The tab stopped with "A mutation operation was attempted on a database that did not allow mutations", and refused all later commits (C16).

**Cause.** After the quota has aborted a transaction, Firefox rejects additions in the connection's next one. The SDK spent that one on a deletion only after a failed commit or checkpoint. The traced failure followed an aborted write to `terms`, which the probe of `commit()` and a new owner's term both make.

**Fix.** A transaction that fails with `InvalidStateError` has stored nothing, and is repeated once. The probe reports a quota error as such.

**Test.** "a tab commits after the quota has aborted a transaction that no deletion follows" in `indexeddb.test.ts`. It failed before the fix with the same message. Two earlier versions passed without the fix: one filled the quota before the tab's first write, and one enlarged the term.

**Rerun.** None of 6 random runs in Firefox failed.

**Cost.** None.
