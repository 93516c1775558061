# K77: a former owner tab stayed `connecting` after it resumed

Status: fixed

**Found** by an independent tester of the SDKs. On a store without traffic, `waitUntilSynced` timed out in 8 of 8 rounds.

**Cause.** The tab got its successor's state before it learned that its lock was stolen, and discarded it. The owner sent its state again only after a change.

**Fix.** The owner answers every ping with its state, so a lost message is corrected within 2 s. A tab pings at once when it loses the ownership.

**Test.** "a former owner becomes live although it has ignored its successor's messages" in `tab-faults.test.ts` forces that order. It failed before the fix in Chromium and Firefox.

**Rerun.** The script held with and without its control: no timeout in 4 rounds.

**Cost.** The answer to a ping is larger.
