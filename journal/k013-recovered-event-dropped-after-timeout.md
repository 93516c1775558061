# K13: an acknowledged event is dropped if its dependency returns after 1 to 24 hours

Status: fixed

The design of the recovery left it open; see [device-recovery.md](device-recovery.md). `TestKnownBugRecoveredEventWaitsForADependencyThatReturnsAfterTwoHours` reproduces it: after a new commit and two hours, the device withdraws the event.

**Cause.** A recovered event that does not apply waits for its lost predecessors until a timeout, and then gets its outcome.

**Why K13 and K30 cannot both be fixed.** Take two runs with the same restored log. In one, the author of the predecessor returns at time T; in the other, never. Until T the device sees the same in both. In the second run it must give the event an outcome at some time, because every commit gets one, and later outcomes follow it in commit order. For a later T, that outcome drops the event in the first run. An earlier outcome shortens the blockage of K30 and widens K13; a later one does the reverse. `RecoveryTimeout` selects the point.

| Option | Why it was rejected |
|---|---|
| No timeout | One lost phone blocks another device's commits for ever. |
| Push later commits past the waiting event | Their outcomes and receipts still wait, unless outcomes leave the commit order. The log would leave it too, which streams and the rebase rely on. |
| Drop the event, and commit it again when the predecessor arrives | It would have two outcomes, and a dropped ID can never be committed. |
| Wait only for predecessors in the event's scope | Events with `[]` as their keys may read the view, and the tests of recovery rely on their wait. |

The second option, with a weaker promise of order, is the only one that would shorten the delay of uploads. It was not attempted.

**Own events beyond `RecoverySize`.** A device cannot return what it has not kept, and it cannot know which events a backup holds. The option sets the bound, and `UnrecoverableCount` reports the rest.

**Fix in 0.4.0.** The second option: [recovery in place](recovery-in-place.md) has no timeout. The bound of `RecoverySize` is part of the fault model.
