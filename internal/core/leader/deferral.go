package leader

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
)

// deferredFlushes holds the uncontended stores whose pushes wait for their partition's proposal.
// One flush then turns them into one commit, which every replica handles at once.
type deferredFlushes struct {
	flushes []deferredFlush
	// dueTime is the earliest of flushes.
	dueTime time.Time
}

type deferredFlush struct {
	store   *store
	dueTime time.Time
}

// scheduleFlush follows a device's input to the sequencer of target.
func (l *Leader) scheduleFlush(now time.Time, target *store) {
	dueTime, deferred := target.partition.batcher.dueTime, &l.deferred
	if !dueTime.After(now) || !target.sequencer.CanDeferFlush() {
		l.markStoreDirty(target)
	} else if target.flushTime.IsZero() {
		target.flushTime = dueTime
		deferred.flushes, deferred.dueTime = append(deferred.flushes, deferredFlush{target, dueTime}), deadline.Earliest(deferred.dueTime, dueTime)
	}
}

func (l *Leader) releaseDeferredFlushes(now time.Time) {
	deferred := &l.deferred
	if !deadline.IsDue(deferred.dueTime, now) {
		return
	}
	deferred.dueTime = time.Time{}
	deferred.flushes = slices.DeleteFunc(deferred.flushes, func(flush deferredFlush) bool {
		if flush.dueTime.After(now) {
			deferred.dueTime = deadline.Earliest(deferred.dueTime, flush.dueTime)
			return false
		}
		if flush.store.flushTime.Equal(flush.dueTime) {
			l.markStoreDirty(flush.store)
		}
		return true
	})
}
