# K423: at a full quota, tabs with a slow callback upload nothing

Status: fixed

**Found** by an independent tester of the fix of [K394](k394-slow-callback-livelocks-tabs.md), in 2 of 2 runs in Chromium.

**Symptom.** Three tabs had filled their quota with 50 commits, and were 10,000 events behind. `onConfirmed` took 2 ms for each event. After 90 s and 9 takeovers at seq 0, no commit was uploaded (C16). One tab uploaded all in 21 s.

**Cause.** A former owner with a checkpoint that had not fit did not lengthen its timeout for a takeover. So each successor repeated the catch-up, and lost the ownership in the same call. It does not show if the term's first call is the long one, because no checkpoint has failed by then.

**Fix.** Such a loss counts too, if a call of that term took 2 s, or completed after the loss. The three tabs then uploaded all commits after 41 s and two takeovers, in 2 of 2 runs.

**Rejected.** Counting every loss: while the quota stays full, no tab stores the work, so each suspension would multiply the timeout.

**Test.** "tabs complete a long call of onConfirmed at a full quota" in `tab-faults.test.ts` fails without the fix. [`repro/sdk/full-quota-livelocks-tabs`](../repro/sdk/full-quota-livelocks-tabs/README.md), which has a real quota, holds with and without its control.

**Cost.** The longer timeout lasts until the quota has room for a checkpoint.
