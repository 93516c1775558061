# K58: with a small memory budget, independent pushes got a false conflict

Status: fixed

**Found** by an independent tester of the HTTP interface. With 128 MiB and many new keys, a quarter of the pushes with an unused key got 409.

**Cause.** The memory limit dropped keys faster than lookups could follow, so each result was outdated when it arrived. After four lookups, the event counted as a conflict. A push whose lookup had to reach an unconfirmed event also repeated its other queries in a loop until the confirmation.

**Fix.** A lookup that has been overtaken reads to the head and watches its own keys: the proposed commits are scanned once, and later writes are noted as they happen. Merely not counting successful lookups would have turned the false conflict into a wait without end. A device's event can still be overtaken in a saturated store, and then costs one needless replay.

**Test.** `TestConflictCheckIsExactWhileTheIndexForgetsKeys` failed before the fix. An eighth of the random interleavings now run with an index that keeps no key.

**Rerun.** The script held: 0 of 45 pushes got 409, and 0 of 123 in its control.

**Cost.** An overtaken lookup decodes the unconfirmed commits of its store once.
