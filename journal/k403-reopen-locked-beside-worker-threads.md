# K403: beside other worker threads, a closed SQLite file is briefly still locked

Status: fixed

**Found** by an independent tester of the fix of K385. It is a regression of [K5](k005-sqlite-lock-across-network-namespaces.md).

**Symptom.** In Node.js, an open directly after `await store.close()` fails with `locked`, while other worker threads open their own files. That happened in 2 of about 3,800 opens with equal thread priorities, and in 4 to 17% on one core with unequal ones. Release 0.2.0 had no failure in 17,000 opens. A later open succeeds.

**Cause.** The SDK released its locks by closing their descriptors. A child process that another thread has forked shares them until its `exec`, and each open now starts `flock` and `perl`. The app's own child processes in another thread should have the same effect. A recovery snapshot of a closed store opens the file to mark it, and would silently skip the mark.

**Fix.** On Linux, a close unlocks both descriptors with `flock -u` and `perl`, which ends the lock for every process that shares them. That also covers the recovery mark. If a program cannot run, closing the descriptor remains. A bounded retry of the open was rejected: it would delay every real `locked`, and only make the failure rarer.

A hanging `flock` or `perl` also blocked an open forever. Each is now killed after 10 s, which counts as its failure.

**Test.** "a closed file opens while a child process still has its descriptors" and "an open ends although the program … hangs" in `sqlite-file.test.ts` failed without the fix. The script (`repro/sdk/reopen-locked-beside-worker-threads` in commit 12df9202) had 217 failures in 612 opens before it, and none in 1,043 after it.

**Cost.** A close starts two processes, and blocks its thread until they end. It took 13 ms, and 1.5 ms with release 0.2.0 (medians of 41, on a busy machine).
