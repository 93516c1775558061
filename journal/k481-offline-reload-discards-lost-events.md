# K481: at a full quota, an offline reload discards events that a restore has lost

Status: open

**Found** in the work on [full device storage](full-device-storage.md).

**Symptom.** A restore loses 20 confirmed events of 100 KB, while the device's origin is 2 MiB above its quota. `recover()` fails. The tab reloads offline, and a commit is refused. After space is freed, the recovery returns one event, and `unrecoverableCount` is 19. If the tab reloads with a connection, all 20 return. With the usage exactly at the quota, the first `recover()` succeeded.

**Cause.** A recovery copies the own events before it deletes them, so it needs space. To make room for a commit, the owner discards own events unless it knows of a history mismatch. That knowledge is only in memory, and a tab that is offline after a reload has no node to repeat it. Storing it would need an addition, which the browser refuses.

**Test.** `sdk/client/test/simulation/full-storage.test.ts` runs these steps with simulated tabs, and expects all events in the log.
