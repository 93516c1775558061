# K30: one real conflict in a recovery blocks later commits for 1 to 24 hours

Status: fixed

Tests of the recovery in browsers found it; see [device-recovery.md](device-recovery.md). `TestKnownBugRealConflictInARecoveryDelaysNoLaterCommit` reproduces it.

**Cause.** A device cannot tell a real conflict from a predecessor that has yet to return, and its commits are pushed in order. [K13](k013-recovered-event-dropped-after-timeout.md) shows why a shorter wait drops more acknowledged events, and lists the rejected options. The wait stays, because a delay is the smaller harm.

The fix of K54 makes it more frequent: an event also waits if a predecessor was dropped in its own device's recovery.

**Fix in 0.4.0.** With [recovery in place](recovery-in-place.md), later commits pass an unresolved event.
