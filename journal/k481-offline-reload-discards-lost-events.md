# K481: at a full quota, an offline reload discards events that a restore has lost

Status: fixed

**Found** in the work on [full device storage](full-device-storage.md).

**Symptom.** A restore loses 20 confirmed events of 100 KB, while the device's origin is 2 MiB above its quota. `recover()` fails. The tab reloads offline, and a commit is refused. After space is freed, the recovery returns one event, and `unrecoverableCount` is 19. If the tab reloads with a connection, all 20 return. With the usage exactly at the quota, the first `recover()` succeeded.

**Cause.** A recovery copies the own events before it deletes them, so it needs space. To make room for a commit, the owner discarded own events unless it knew of a history mismatch. That knowledge was only in memory, and a tab that is offline after a reload has no node to repeat it. Storing it would need an addition, which the browser refuses.

**Fix.** The owner discards own events only if it has been live in its current term, and has seen no mismatch since. That needs no write. It is bound to the term because a tab can be suspended while another one sees the mismatch.

The first attempt discarded only while live, which needs no state at all. But a device that has just gone offline must still make room for a commit, as "the events that are kept for a recovery give way to commits" in `indexeddb.test.ts` requires.

The Go SDK discards only beyond `RecoverySize`, and never to free space. That was checked by reading.

**Cost.** A device that opens offline at a full quota refuses commits until it has been live. One that goes offline before a restore can still discard events, and counts them.

**Test.** `sdk/client/test/simulation/full-storage.test.ts` runs these steps with simulated tabs, and expects all events in the log. It was the expected failure.
