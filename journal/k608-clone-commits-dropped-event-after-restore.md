# K608: after a restore, a dropped or discarded event can still commit

Status: open

**Found** by an audit of the documented limits.

**Symptom.** A device reports `dropped` for an event that its clone also holds. The cluster is restored from a backup that precedes the drop, and the clone commits the event. Likewise, a clone or an earlier push commits an unresolved event after the app has discarded it.

**No fix exists for the drop.** Take two runs with the same backup and the same clone. In one the original has pushed the event and got the drop. In the other it was destroyed while offline, and the clone is its restored file. After the restore, the cluster and the clone have the same bytes in both runs. In the second the clone must commit the event, since no pending event may be lost. So it does in the first.

**None exists for a discard that works offline.** The cluster and the clone see the same whether or not the original has discarded the event. An earlier push may even have committed before the call, with its acknowledgement lost.

These options were compared by reading. Each only narrows the window.

| Option | Why it was rejected |
|---|---|
| A recovery pushes the tombstones of the device's drops again | It helps only if the original recovers before the clone connects, and a device keeps only the IDs of its latest drops. |
| A discard pushes a tombstone | It loses against a push that arrives first, after the app has been told. |
| A discard waits for its tombstone, and can fail | That is exact until the next restore, but it is another API: it fails offline, and for an event that a node refuses. |

**Tests.** `TestKnownBugCloneDoesNotCommitADroppedEventAfterARestore` and `TestKnownBugCloneDoesNotCommitADiscardedEvent`, expected failures.
