# K420: a tab with a failed reducer keeps the ownership after a takeover

Status: fixed

**Found** by reading, during the fix of [K412](k412-serverless-tab-livelocks-owner.md), and then in Chromium.

**Symptom.** Tabs have stopped with a reducer error. A tab with a corrected reducer becomes the owner, and is suspended before it has stored the event. A failed tab takes over. The corrected tab resumes, and the failed tabs are still at seq 0 after 60 s.

**Cause.** A failed tab yields once at each position, and again only when a tab joins. A resumed tab does not join.

**Fix.** A tab that has lost the ownership without yielding joins again, just before it waits for the lock. An earlier message could make the failed tabs yield only to each other.

**Test.** "tabs with a failed reducer yield again after a takeover from a suspended owner" in `tab-faults.test.ts` failed without the fix.

**Cost.** One message and one checkpoint for each takeover.
