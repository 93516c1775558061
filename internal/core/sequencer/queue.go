package sequencer

import (
	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// findQueueConflicts compares scope with the unproposed items outside chain own.
// isBlocked reports that an event with scope may not pass them, and isDependent
// that it depends on one.
func (s *Sequencer) findQueueConflicts(scope eventlog.Scope, own *chain) (isBlocked, isDependent bool) {
	for index := len(s.queue) - 1; index >= 0; index-- {
		queued := s.queue[index]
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
func (s *Sequencer) enqueueItem(c *chain) *item {
	added := c.items[c.queuedCount]
	if added.isValid = s.isCurrentInLog(added); added.isValid && !added.scope.IsEmpty() {
		_, isDependent := s.findQueueConflicts(added.scope, c)
		added.isValid = !isDependent
	}
	added.ref = s.incrementRevision()
	added.minRevision, added.minSeq = added.ref, s.reorderedSeq
	s.publishEnqueue(added)
	s.queue = append(s.queue, added)
	c.queuedCount++
	c.queuedSize += len(added.record.Bytes)
	s.queuedSize += len(added.record.Bytes)
	if !added.isValid {
		s.requestOffer(c)
	}
	return added
}

// releaseWindow returns the share of the window that queued holds.
func (s *Sequencer) releaseWindow(queued *item) {
	queued.chain.queuedCount--
	queued.chain.queuedSize -= len(queued.record.Bytes)
	s.queuedSize -= len(queued.record.Bytes)
	if queued.endsEntry {
		queued.endsEntry = false
		s.entryCount--
	}
}

// dequeueItems moves the queued items of c, from offset on, back beyond the window.
func (s *Sequencer) dequeueItems(c *chain, offset int) {
	s.releaseItems(c, offset)
	s.removeReleasedItems()
}

// releaseItems is the part of dequeueItems that does not visit the whole queue, so
// that one call of removeReleasedItems can follow it for many chains.
func (s *Sequencer) releaseItems(c *chain, offset int) {
	for _, queued := range c.items[offset:c.queuedCount] {
		s.publishDequeue(queued)
		s.releaseWindow(queued)
		queued.isRemoved = true
		s.released = append(s.released, queued)
	}
}

func (s *Sequencer) removeReleasedItems() {
	if len(s.released) == 0 {
		return
	}
	s.incrementRevision()
	if !planted.IsActive(planted.KeepReplaysAfterDemotion) || s.released[0].demotionCount == 0 {
		s.invalidateDependents(nil, func(queued *item) bool { return queued.isRemoved && !queued.record.IsTombstone() })
	}
	s.compactQueue()
	for _, queued := range s.released {
		queued.ref, queued.replacementCount, queued.isValid, queued.isRemoved, queued.wasInvalidated = 0, 0, false, false, false
	}
	s.released, s.isQueueDirty = nil, true
}

// invalidateDependents requires a new replay for every item outside chain author
// that depends on a changed item ahead of it.
func (s *Sequencer) invalidateDependents(author *chain, isChanged func(*item) bool) {
	var changed scopeSet
	for _, queued := range s.queue {
		if isChanged(queued) {
			changed.add(queued.scope)
		} else if queued.chain != author && changed.isDependencyOf(queued.scope) {
			s.invalidateItem(queued)
		}
	}
}

func (s *Sequencer) invalidateItem(queued *item) {
	if queued.turn == nil && !queued.isProposed && !queued.isRemoved {
		queued.isValid, queued.minRevision, queued.minSeq = false, s.revision, s.reorderedSeq
		queued.wasInvalidated, s.hasInvalidatedItem, s.needsSearch = true, true, true
		s.requestOffer(queued.chain)
	}
}

// proposeReadyItems proposes each valid item that nothing ahead of it blocks.
func (s *Sequencer) proposeReadyItems() {
	if !s.isQueueDirty {
		return
	}
	s.isQueueDirty = false
	var remaining, passed scopeSet
	for _, queued := range s.queue {
		// With one key, an item cannot depend on both sides of a change of order.
		if passed.isDependencyOf(queued.scope) && len(queued.scope) != 1 {
			s.invalidateItem(queued)
		}
		switch {
		case queued.isProposed:
			// It passed the remaining items in an earlier call, and blocks nothing.
		case !queued.isValid || queued.chain.isEnded || queued != queued.chain.items[0] || remaining.blocks(queued.scope):
			if remaining.add(queued.scope); remaining.hasWholeStore && !passed.hasAny {
				return
			}
		case !s.canProposeNext(queued.chain):
			remaining.add(nil)
			s.isQueueDirty = true
		default:
			if s.proposeFirstGroup(queued.chain); endsChain(queued) {
				queued.chain.isEnded = true
				defer s.restartAfterRefusal(queued) // It changes s.queue.
			}
			if remaining.hasAny && !queued.record.IsTombstone() {
				s.reorderedSeq = s.proposedHead.Seq
				passed.add(queued.scope)
			}
		}
	}
}
