# K189: each refused event made a backlog count against the rates again

Status: fixed

**Found** by an independent tester of the queue's fixes. With `--client-event-rate 100`, a device had 600 pending events, and every tenth had a forbidden type. After 40 s, 450 were pending, and 520 with release 0.2.0. With the right to that type it took 0.4 s. The load script had shown it as a device that was not synced 75 s after the last fault.

**Cause.** The leader ends a chain at each refused event, and the next chain was charged in full. The credit of [K141](k141-rate-limit-discards-queued-events.md) needed the last paid event in the first push, but after a failure an SDK ends that push before an atomic commit.

**Fix.** With the hashes of [K188](k188-rate-credit-for-new-events.md), a repeated event costs 1/32 in any later chain of its connection. That remainder bounds a loop of retries.

**Tests.** `TestChainThatTheLeaderEndsIsNotChargedAgain` failed before the fix.

**Rerun.** The script held, with and without its control: synced after 10.8 s.

**Cost.** A client may repeat events at 32 times its rate. A new connection still pays in full.
