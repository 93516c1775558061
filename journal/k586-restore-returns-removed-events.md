# K586: a restore of the cluster brought back the events that a revival had left out (N10)

Status: fixed

**Found** in a review of the manual, which admitted it. It had no script.

**Cause.** A store that is a prefix of its archive looked like one after a loss, whose archived rest must stay restorable.

**Fix.** If the store was revived since its last upload, its head gets a [restore point](restore-point.md) at the cluster's end. `init --from` and a restore of all stores end there.

**Cost.** After a revival from an older backup, only `restore --store` adds the archive's later events.

**Test.** `TestRestoreOmitsTheEventsThatARevivalHasLeftOut` and `TestTakeoverOmitsRemovedEvents`.
