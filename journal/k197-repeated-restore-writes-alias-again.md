# K197: after a restore that was interrupted twice, every backup failed

Status: fixed

An independent tester of the fixes found it. The fix of [K137](k137-copy-commits-dropped-event.md) caused it, and no release had it. `lineal restore` was killed twice among a store's 30,000 tombstones, and its third run succeeded. A backup of that cluster then failed with `found 30002 tombstones, expected at least 30004`, in 2 of 2 runs. In a test, the integrity scan reported the store as corrupt too.

**Cause.** A backup is sorted by client ID, so an alias can precede the tombstone that it refers to. A lookup reported such an alias as absent, and each rerun wrote it again. The head counts those writes, and the checks permit only one repetition.

**Fix.** An append treats a stored alias as a duplicate, with or without its outcome. A device's push still ignores one without an outcome, and writes it again at most once.

**Test.** `TestRepeatedRestoreWritesAnAliasWithoutItsOutcomeOnce` in `internal/server/backup` failed without the fix. The tester's script holds, with and without its trigger.

**Cost.** None.
