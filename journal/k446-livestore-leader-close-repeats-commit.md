# K446: a LiveStore tab's commit was logged twice when the leader's tab closed

Status: fixed

**Found** by the suite. In "a tab's commits apply once and in order" (`sdk/livestore/test/tabs.test.ts`), the server's log had one of 100 commits twice in a row, in two consecutive runs after earlier ones had passed.

**Cause,** by reading. `SessionLog.canBeOwn` took an event without a nonce for possibly the session's own. That was deleted as code for leaders of 0.2.0, but a leader whose tab closes can apparently store an event without one too. Its successor derives a nonce, which names no session, so the tab pushed the event again. No release had this.

**Fix.** An absent or derived nonce can be the session's own, as in 0.3.0.

**Checked** by an independent tester, who corrected the cause. No leader stored an event without a nonce. `deriveUpdates` confirms the pushes that the closed leader stored with the session's *own copies* of them, and those have no nonce, because the leader assigns it. A log line in `canBeOwn` showed 7 such events in one run, each exactly twice: in `recordUpdate` and in the merge, but not in `findStoredPushes`, which gets the leader's copies. No derived nonce occurred. So the fix lets no other tab's equal event pass as the session's own.

**Test.** `sdk/livestore/test/session-log.test.ts` fails without the fix.
