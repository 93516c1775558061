# K403: beside other worker threads, a closed SQLite file is briefly still locked

Status: open

**Found** by an independent tester of the fix of K385. It is a regression of [K5](k005-sqlite-lock-across-network-namespaces.md).

**Symptom.** In Node.js, an open directly after `await store.close()` fails with `locked`, while other worker threads open their own files. That happened in 2 of about 3,800 opens with equal thread priorities, and in 4 to 17% on one core with unequal ones. Release 0.2.0 had no failure in 17,000 opens. A later open succeeds.

**Cause,** by reading. The SDK releases its locks by closing their descriptors. A child process that another thread has forked shares them until its `exec`, and each open now starts `flock` and `perl`. The app's own child processes in another thread should have the same effect. A recovery snapshot of a closed store opens the file to mark it, and would silently skip the mark.

**Fix.** None was tried. An explicit unlock needs more child processes at each close. A bounded retry would delay every real `locked`, and only make the failure rarer.

**Test.** `repro/sdk/reopen-locked-beside-worker-threads`.
