# K431: a tab that skips a recovery and begins the next commits a dropped event

Status: fixed

**Found** by reading, during the fix of [K411](k411-second-recovery-commits-dropped-event.md), and then in a test of the TypeScript SDK. By reading, Go and release 0.2.0 have it too.

**Symptom.** After a restore, the storage A is recovered into B, which drops or refuses an event. After a second restore, a tab that still has A creates the storage C, before any snapshot of B reaches C. The event applies on that history, and is committed.

**Cause.** Only B knows the drop: the second restore has removed the server's record of it. A does not know its successor, and C pushes before B's snapshot arrives.

**Attempts.** None. C would have to read B, which may be deleted, moved or locked. An app avoids the case if it recovers from its latest storage first.

**Test.** "a refusal stays final if a tab that skips a recovery creates the next storage" in `recovery.test.ts` is expected to fail.

**Fix in 0.4.0.** With [recovery in place](recovery-in-place.md), a device has one storage, which knows all its drops.
