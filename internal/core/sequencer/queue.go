package sequencer

import (
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
)

// rebaseQueue holds the published order of the items, and which of them need a replay.
type rebaseQueue struct {
	config *Config
	log    *proposalLog
	index  *logIndex

	items            []*item // in published order, until confirmed
	revision         uint64
	changes          tentative.ChangeList // since the last Flush
	entryCount, size int                  // of the unproposed items
	window           window
	staged           stagingArea
	released         []*item  // see releaseItems
	waiting          []*chain // chains with items beyond the window, oldest first
	active           []*chain // chains that need or await a replay

	isDirty            bool // an item may have become ready
	hasInvalidatedItem bool // see item.wasInvalidated
	needsSearch        bool // the queue has changed since the last search for blocking chains
}

// findQueueConflicts compares scope with the unproposed items outside chain own.
// isBlocked reports that an event with scope may not pass them, and isDependent
// that it depends on one.
func (q *rebaseQueue) findQueueConflicts(scope eventlog.Scope, own *chain) (isBlocked, isDependent bool) {
	for index := len(q.items) - 1; index >= 0; index-- {
		queued := q.items[index]
		switch {
		case queued.isProposed || (own != nil && queued.chain == own):
		case queued.turn != nil && !queued.turn.scopes.blocks(scope):
		case queued.turn != nil:
			return true, !scope.IsEmpty()
		case scope.DependsOn(queued.scope):
			return true, true
		case queued.scope.IsWholeStore():
			return true, false // scope is empty
		}
	}
	return false, false
}

// enqueueItem publishes the first waiting item of c at the end of the queue.
func (q *rebaseQueue) enqueueItem(c *chain) *item {
	added := c.items[c.queuedCount]
	if added.isValid = q.index.isCurrentInLog(added); added.isValid && !added.scope.IsEmpty() {
		_, isDependent := q.findQueueConflicts(added.scope, c)
		added.isValid = !isDependent
	}
	added.ref = q.incrementRevision()
	added.minRevision, added.minSeq = added.ref, q.log.reorderedSeq
	q.publishEnqueue(added)
	q.items = append(q.items, added)
	c.queuedCount++
	c.queuedSize += len(added.record.Bytes)
	q.size += len(added.record.Bytes)
	if !added.isValid {
		q.requestOffer(c)
	}
	return added
}

// releaseWindow returns the share of the window that queued holds.
func (q *rebaseQueue) releaseWindow(queued *item) {
	queued.chain.queuedCount--
	queued.chain.queuedSize -= len(queued.record.Bytes)
	q.size -= len(queued.record.Bytes)
	if queued.endsEntry {
		queued.endsEntry = false
		q.entryCount--
	}
}

// dequeueItems moves the queued items of c, from offset on, back beyond the window.
func (q *rebaseQueue) dequeueItems(c *chain, offset int) {
	q.releaseItems(c, offset)
	q.removeReleasedItems()
}

// releaseItems is the part of dequeueItems that does not visit the whole queue, so
// that one call of removeReleasedItems can follow it for many chains.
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
		queued.ref, queued.replacementCount, queued.isValid, queued.isRemoved, queued.wasInvalidated = 0, 0, false, false, false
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
		queued.isValid, queued.minRevision, queued.minSeq = false, q.revision, q.log.reorderedSeq
		queued.wasInvalidated, q.hasInvalidatedItem, q.needsSearch = true, true, true
		q.requestOffer(queued.chain)
	}
}

func (q *rebaseQueue) markWaiting(c *chain) {
	if !c.isWaiting {
		c.isWaiting = true
		q.waiting = append(q.waiting, c)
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
	q.items = slices.DeleteFunc(q.items, func(queued *item) bool { return queued.isRemoved })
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
