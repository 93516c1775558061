# K481: at a full quota, an offline reload discards events that a restore has lost

Status: fixed

**Found** in the work on [full device storage](full-device-storage.md).

**Symptom.** A restore loses 20 confirmed events of 100 KB, while the device's origin is 2 MiB above its quota. `recover()` fails. The tab reloads offline, and a commit is refused. After space is freed, the recovery returns one event, and `unrecoverableCount` is 19. If the tab reloads with a connection, all 20 return. With the usage exactly at the quota, the first `recover()` succeeded.

**Cause.** A recovery copies the own events before it deletes them, so it needs space. To make room for a commit, the owner discarded own events unless it knew of a history mismatch. That knowledge was only in memory, and a tab that is offline after a reload has no node to repeat it. Storing it would need an addition, which the browser refuses.

**Fix.** The owner discards own events only while its connection is live, so a node has just shown the same history. The remembered mismatch is deleted. A flag that starts as "unconfirmed" at each open would also need no write, but a tab that was suspended during another tab's mismatch would keep an outdated confirmation.

The Go SDK discards only beyond `RecoverySize`, and never to free space. That was checked by reading.

**Cost.** An offline device at a full quota refuses commits that a discard would have made room for. It already did so while it had a pending event.

**Test.** `sdk/client/test/simulation/full-storage.test.ts` runs these steps with simulated tabs, and expects all events in the log. It was the expected failure.
