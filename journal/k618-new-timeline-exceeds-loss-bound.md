# K618: the first events of a large store's new timeline reach the archive late

Status: open

**Found** while fixing [K580](k580-new-timeline-truncates-archived-store.md).

**Symptom.** The events after a divergence are restorable only once the whole store is uploaded again. If that takes over 30 s, a disaster meanwhile loses more than the promised 30 s. The status shows the lag, and the older events are safe.

**Tried.** Only designs: [two ways](restore-point.md) to share the common prefix between timelines. Neither is built.

**Test.** `TestKnownBugNewTimelineOfALargeStoreKeepsTheLossBound`.
