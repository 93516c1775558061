# K81: events that were sent after the token's expiry committed

Status: fixed

**Found** by an independent tester of readers and tokens. 10 of 10 pushes whose body came 20 s after the expiry got 503, but committed. The same tester saw pages and admin requests continue.

**Cause.** Expiry only cancelled a context. Reading the body ignored it, and an append was submitted before the context was checked. Admin requests had no such context.

**Fix.** The clock is compared with the expiry at each use: after each read of a body, before a request goes to a leader, before each write of a page, block or stream, and before a WebSocket push is forwarded. Admin requests and store lists get the expiry as their deadline. A push that was submitted in time still gets its result.

**Test.** `TestBodyThatArrivesAfterTheExpiryHasNoEffect`, `TestAppendIsNotSubmittedAfterItsDeadline` and `TestPageEndsAtTokenExpiry`. All failed before the fix.

**Rerun.** The script held with and without its control: 0 of 10 committed.

**Cost.** An admin request that outlasts its token gets 503, and must be repeated with a new one.
