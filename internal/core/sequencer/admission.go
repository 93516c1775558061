package sequencer

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/wire"
)

func (s *Sequencer) markWaiting(c *chain) {
	if !c.isWaiting {
		c.isWaiting = true
		s.waiting = append(s.waiting, c)
	}
}

// admitWaitingChains proposes the waiting items that conflict with nothing, and
// moves the others into the window as far as it has room.
func (s *Sequencer) admitWaitingChains(now time.Time) {
	var admitted []*chain
	wasQueueEmpty := len(s.queue) == 0
	for index, c := range s.waiting {
		if c.hasLogOffer() {
			continue
		}
		s.proposeUnblockedItems(c)
		switch {
		case c.queuedCount == len(c.items) || (c.queuedCount == 0 && !s.canPropose()):
		case s.awaitLogCheck(c) || s.sendLogOffer(now, c) || s.rejectChain(c):
		case c.isEvicted || (!c.isAppend && !s.isWithinDelayLimit(now, c) && !s.isUncontended(c, wasQueueEmpty)):
			s.deferChain(now, c)
		case s.hasWindowRoom():
			s.enqueueEntry(now, c)
			// With a long backlog it must not keep the first claim on the window.
			admitted, s.waiting[index] = append(admitted, c), nil
		}
	}
	s.waiting = slices.DeleteFunc(append(s.waiting, admitted...), func(c *chain) bool {
		if c == nil {
			return true
		}
		c.isWaiting = c.queuedCount < len(c.items)
		return !c.isWaiting
	})
}

// proposeUnblockedItems is the fast path: no queue, no offer, no second round trip.
func (s *Sequencer) proposeUnblockedItems(c *chain) {
	for c.queuedCount == 0 && len(c.items) > 0 && s.canProposeNext(c) && s.isCurrentInLog(c.items[0]) {
		if isBlocked, _ := s.findQueueConflicts(c.items[0].scope, c); isBlocked {
			return
		}
		first := c.items[0]
		if s.proposeFirstGroup(c); endsChain(first) {
			s.restartAfterRefusal(first)
		}
	}
}

// rejectChain gives c a plain rejection if it is not to be queued.
func (s *Sequencer) rejectChain(c *chain) bool {
	first, policy := c.items[c.queuedCount], s.config.Policy
	conflictSeq := s.findRequiredSeq(first)
	// An offer would make the device pull up to the head. Only an offer ensures progress, though.
	isOldConflict := s.proposedHead.Seq-conflictSeq > s.config.OldConflictEventCount && !c.link.wasRejected
	isFarBehind := (isOldConflict || s.head.Seq-first.baseSeq > s.config.MaxLagEventCount) && c.lastOfferNumber == 0 && c.queuedCount == 0
	if first.scope.IsEmpty() || (!isFarBehind && policy != PolicyRetry && policy != PolicyBackoff) {
		return false
	}
	s.config.Counters.RejectionCount++
	c.link.wasRejected = true
	restart := &wire.Restart{Code: wire.CodeServerAhead, MinSeq: conflictSeq}
	if policy == PolicyBackoff {
		c.link.missCount++
		limitMs := uint64(50) << min(c.link.missCount, 6)
		restart.RetryAfterMs = uint32(xxh3.HashStringSeed(c.link.clientID, c.id) % limitMs)
	}
	s.restartChain(c, restart)
	return true
}

// enqueueEntry moves waiting items of c into the queue, as one entry, until
// the window is full. It completes an append or an atomic group.
func (s *Sequencer) enqueueEntry(now time.Time, c *chain) {
	if c.isDeferred = false; c.queuedCount == 0 {
		c.entryTime, c.timeoutFactor = now, 0
	}
	c.timeoutFactor = max(c.timeoutFactor, s.getTimeoutFactor(now, c))
	var last *item
	for c.queuedCount < len(c.items) {
		hasRoom := c.queuedSize < s.config.ChainWindowSize && s.queuedSize < s.config.WindowSize
		if !hasRoom && (!c.isAppend || last == nil) && c.isGroupStart(c.queuedCount) {
			break
		}
		last = s.enqueueItem(c)
		last.enqueueTime = now
	}
	if last != nil {
		last.endsEntry = true
		s.entryCount++
		s.config.Counters.RejectionCount++
	}
}
