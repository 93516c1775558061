package sequencer

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
)

// rebaseQueue holds the order of the items, and which of them need a replay.
type rebaseQueue struct {
	config *Config
	log    *proposalLog
	index  *logIndex

	items        []*item // by position, until confirmed
	byScope      scopeIndex
	lastPosition uint64
	lastTicket   uint64
	revision     uint64
	changes      tentative.ChangeList // since the last Flush
	// These describe the unproposed items. size covers the published ones.
	entryCount, size, unpublishedSize int
	cascade                           cascadeWindow
	extension                         windowExtension
	congestion                        congestionControl
	staged                            stagingArea
	released                          []*item  // see releaseItems
	waiting                           []*chain // chains with items beyond the window, by ticket
	active                            []*chain // chains that need or await a replay

	// hasHeldChain reports that a chain waits for a queued one that is serial; see serial.go.
	hasHeldChain bool
	isDirty      bool // an item may have become ready
	needsSearch  bool // the queue has changed since the last search for blocking chains
}

// findQueueConflicts compares scope with the unproposed items outside chain own.
// isBlocked reports that an event with scope may not pass them, and isDependent
// that it depends on one.
func (q *rebaseQueue) findQueueConflicts(scope eventlog.Scope, own *chain) (isBlocked, isDependent bool) {
	return q.findConflictsBefore(q.lastPosition+1, scope, own)
}

// findConflictsBefore is findQueueConflicts for the items ahead of position.
func (q *rebaseQueue) findConflictsBefore(position uint64, scope eventlog.Scope, own *chain) (isBlocked, isDependent bool) {
	return q.findConflicts(scope, func(queued *item) bool { return queued.position < position && queued.isUnproposedOutside(own) })
}

// findConflicts is findQueueConflicts for the items that isMatch selects. It visits the latest ones first.
func (q *rebaseQueue) findConflicts(scope eventlog.Scope, isMatch func(*item) bool) (isBlocked, isDependent bool) {
	// The scope of an append can have 65,536 keys, so it is never compared with an item's.
	for _, key := range scope {
		for _, queued := range slices.Backward(q.byScope.findItems(key)) {
			if isMatch(queued) {
				return true, true
			}
		}
	}
	if scope.IsWholeStore() || q.byScope.wholeStoreCount > 0 {
		for _, queued := range slices.Backward(q.items) {
			if (scope.IsWholeStore() || queued.scope.IsWholeStore()) && isMatch(queued) {
				return true, !scope.IsEmpty()
			}
		}
	}
	return false, false
}

// isUnproposedOutside accepts nil for own.
func (i *item) isUnproposedOutside(own *chain) bool {
	return !i.isProposed && (own == nil || i.chain != own)
}

func (i *item) isQueued() bool { return i.ref != 0 || i.isLazy }

// enqueueItem puts the first waiting item of c at the end of the queue.
func (q *rebaseQueue) enqueueItem(c *chain) *item {
	added := c.items[c.queuedCount]
	added.ticket = c.ticket
	if added.isDependent = false; !added.scope.IsEmpty() {
		_, added.isDependent = q.findQueueConflicts(added.scope, c)
	}
	q.setFilteredBlocker(added)
	added.isValid = q.index.isCurrentInLog(added) && !added.isDependent
	if added.isLazy = q.canBeLazy(c); added.isLazy {
		q.config.Counters.LazyEventCount++
	} else {
		q.publishDependencies(added)
		q.publishEnqueue(added)
		q.setReplayBounds(added, added.ref)
	}
	q.appendItem(added)
	c.queuedCount++
	q.addToWindow(added, added.record.GetSize())
	if !added.isValid {
		q.requestOffer(c)
	}
	return added
}

// findMinSeq returns the event up to which a replay with scope needs the log, as the queue does not show its order.
func (q *rebaseQueue) findMinSeq(scope eventlog.Scope) uint64 {
	if len(scope) != 1 || q.byScope.wholeStoreCount > 0 {
		return q.log.reorderedSeq
	}
	// The queued events of one key are published in their order, so the replay need not wait for their commit.
	h := &q.index.history
	return min(q.log.reorderedSeq, max(q.log.head.Seq, h.horizonSeq, h.wholeStore.seq, h.findWrite(xxh3.HashString(scope[0])).unqueuedSeq))
}

// appendItem gives added the last position. Its scope must not change until it is removed.
func (q *rebaseQueue) appendItem(added *item) {
	q.lastPosition++
	q.items, added.position, q.needsSearch = append(q.items, added), q.lastPosition, true
	q.byScope.addItem(added)
}

// addToWindow accounts for size more bytes of queued.
func (q *rebaseQueue) addToWindow(queued *item, size int) {
	switch {
	case queued.isProposed:
	case queued.ref == 0:
		q.unpublishedSize += size
	default:
		queued.chain.queuedSize += size
		q.size += size
	}
}

// releaseWindow returns the share of the window that queued holds.
func (q *rebaseQueue) releaseWindow(queued *item) {
	queued.chain.queuedCount--
	q.addToWindow(queued, -queued.record.GetSize())
	if q.cascade.removeItem(queued); queued.endsEntry {
		queued.endsEntry = false
		q.entryCount--
	}
}

// returnItems moves the queued items of c, from offset on, back to waiting. They keep their age.
// removeReleasedItems must follow. It visits the whole queue, so one call serves many chains.
func (q *rebaseQueue) returnItems(c *chain, offset int) {
	q.restoreTicket(c, c.items[offset].ticket)
	q.releaseItems(c, offset)
}

func (q *rebaseQueue) releaseItems(c *chain, offset int) {
	for _, queued := range c.items[offset:c.queuedCount] {
		q.publishDequeue(queued)
		q.releaseWindow(queued)
		queued.isRemoved = true
		q.released = append(q.released, queued)
	}
}

func (q *rebaseQueue) removeReleasedItems() {
	if len(q.released) == 0 {
		return
	}
	q.incrementRevision()
	if !planted.IsActive(planted.KeepReplaysAfterDemotion) || q.released[0].demotionCount == 0 {
		q.invalidateDependents(nil, func(queued *item) bool { return queued.isRemoved && !queued.record.IsTombstone() })
	}
	q.compactQueue()
	for _, queued := range q.released {
		queued.ref, queued.replacementCount, queued.isValid, queued.isRemoved, queued.isLazy = 0, 0, false, false, false
	}
	q.released, q.isDirty = nil, true
}

// invalidateDependents requires a new replay for every item outside chain author
// that depends on a changed item ahead of it.
func (q *rebaseQueue) invalidateDependents(author *chain, isChanged func(*item) bool) {
	var changed scopeSet
	for _, queued := range q.items {
		if isChanged(queued) {
			changed.add(queued.scope)
		} else if queued.chain != author && changed.isDependencyOf(queued.scope) {
			q.invalidateItem(queued)
		}
	}
}

func (q *rebaseQueue) invalidateItem(queued *item) {
	if queued.turn == nil && !queued.isProposed && !queued.isRemoved {
		queued.isValid, q.needsSearch = false, true
		q.setReplayBounds(queued, q.revision)
		q.requestOffer(queued.chain)
	}
}

func (q *rebaseQueue) requestOffer(c *chain) {
	c.needsOffer = true
	if !c.isActive {
		c.isActive = true
		q.active = append(q.active, c)
	}
}

func (q *rebaseQueue) compactQueue() {
	q.byScope.removeItems(q.items)
	q.items = deleteRemovedItems(q.items)
}

func (q *rebaseQueue) incrementRevision() uint64 {
	counters := q.config.Counters
	if q.revision == 0 {
		q.revision = counters.highestRevision
	}
	q.revision++
	q.needsSearch = true
	counters.highestRevision = max(counters.highestRevision, q.revision)
	return q.revision
}
