# K394: with a slow callback, tabs livelock in a catch-up

Status: fixed

**Found** by an independent tester of the fixes, in 2 of 2 runs in Chromium. It is a gap in the fix of [K375](k375-slow-reducer-livelocks-tabs.md).

**Symptom.** `onConfirmed` took 2 ms for each event. One tab synced 8,000 events in 16 s. Three tabs were still at seq 0 after 90 s and 12 takeovers.

**Cause.** One call gets a whole block, and the owner can send no heartbeat during a call. Each successor repeats the call, and loses the ownership after the same timeout.

**Fix.** A former owner records how far its discarded work went. Until another tab has stored that much, each such loss multiplies its timeout for a takeover by 4. The three tabs are then live after 30 s and two takeovers.

The first version counted every unfinished call as discarded work. By reading, an `onOutcome` that awaits a dialog would then have lengthened the timeout at each suspension. Now a call counts once it has completed. With one that never does, four takeovers in a row took 5.2 to 5.5 s each.

**Test.** "tabs complete a call of onConfirmed that blocks for 7 s" in `tab-faults.test.ts` failed without the fix. The script (`repro/sdk/slow-callback-livelocks-tabs` in commit a0d86d5) and its control hold.

**Cost.** Each tab may run a long call before one of them stores its result. A resumed tab with discarded work waits 16 to 18 s if its successor is suspended before it has stored that work. The timeout does not grow in tabs of 0.2.0. Until [K423](k423-full-quota-livelocks-tabs.md), it did not grow at a full quota either.
