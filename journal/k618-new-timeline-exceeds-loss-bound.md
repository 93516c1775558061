# K618: the first events of a large store's new timeline reached the archive late

Status: fixed

**Found** while fixing [K580](k580-new-timeline-truncates-archived-store.md).

**Symptom.** The events after a divergence were restorable only once the whole store was uploaded again. If that took over 30 s, a disaster meanwhile lost more than the promised 30 s.

**Cause.** Each timeline had its own copy of every event. By reading, there was a second cause: after an accepted loss that cuts stores at their start, one upload downloaded each whole store to compare topics and times, also without a divergence, and the partition's new events waited for that.

**Fix.** A new timeline [names a parent and a shared prefix](restore-point.md#shared-prefixes). A comparison runs backwards for 3 s, and later uploads continue it. If it then finds a difference, the store starts a timeline that shares nothing.

**Cost.** Damage to a shared prefix affects both timelines. A takeover reads the events of the one summary that spans a fork. While a comparison runs, the store is not evicted, its deletion waits, and a restore may return the former topics and times of events that were imported again. If the archive has more than the cluster, the rest of the comparison waits until the cluster has caught up or diverged.

**Format.** `StoreHead.forks` and `uncompared_seq` are additions. By reading, version 0.4.0 reports a timeline with a shared prefix as damaged.

**Tests.** `TestNewTimelineOfALargeStoreKeepsTheLossBound` was the expected failure, and `fork_test.go` has the others. K580's two tests need a copy that takes several uploads, so they now turn the sharing off.
