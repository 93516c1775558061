package sequencer

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// scheduler decides when a chain enters the queue, gets an offer and leaves. P6 does not depend on when it does.
type scheduler struct {
	config *Config
	output *flushOutput
	log    *proposalLog
	index  *logIndex
	queue  *rebaseQueue
	links  *linkMonitor
	chains *chainTable

	searchTime time.Time // of the last search for blocking chains
	// keepAliveTime is that of the next round of sendKeepAlives.
	keepAliveTime time.Time
	phase         backlogPhase
}

// admitWaitingChains proposes the waiting items that conflict with nothing, and
// moves the others into the window as far as it has room.
func (s *scheduler) admitWaitingChains(now time.Time) {
	s.extendWindow(now)
	s.advanceBacklogPhase(now)
	var admitted []*chain
	serial := serialAdmission{queue: s.queue}
	wasQueueEmpty, hadHeldChain := len(s.queue.items) == 0, s.queue.hasHeldChain
	s.queue.hasHeldChain = false
	for index, c := range s.queue.waiting {
		if c.hasLogOffer() {
			continue
		}
		s.chains.proposeUnblockedItems(c)
		switch {
		case c.queuedCount == len(c.items) || (c.queuedCount == 0 && !s.log.canPropose()):
		case s.index.awaitLogCheck(c) || s.sendLogOffer(now, c) || s.rejectChain(c) || s.shortenChain(c):
		case c.isEvicted || (!c.isAppend && !c.isLagging && s.links.isOnProbation(now, c.link)) ||
			(!c.isAppend && !s.isWithinDelayLimit(now, c) && !s.isUncontended(now, c, wasQueueEmpty)):
			s.deferChain(now, c)
		case !s.queue.hasWindowRoom() || !s.phase.admitsChain(c):
		case !serial.admitsChain(c):
			s.queue.hasHeldChain, s.queue.needsSearch = true, s.queue.needsSearch || !hadHeldChain
		default:
			s.enqueueEntry(now, c)
			// With a long backlog it must not keep the first claim on the window.
			admitted, s.queue.waiting[index], c.ticket = append(admitted, c), nil, s.queue.takeTicket()
		}
	}
	s.queue.waiting = slices.DeleteFunc(append(s.queue.waiting, admitted...), func(c *chain) bool {
		if c == nil {
			return true
		}
		if c.isWaiting = c.queuedCount < len(c.items); !c.isWaiting {
			c.ticket = 0
		}
		return !c.isWaiting
	})
	s.queue.endCascade()
}

// rejectChain gives c a plain rejection if it is not to be queued.
func (s *scheduler) rejectChain(c *chain) bool {
	first, policy := c.items[c.queuedCount], s.config.Policy
	conflictSeq := s.index.findRequiredSeq(first)
	// An offer would make the device pull up to the head. Only an offer ensures progress, though.
	isOldConflict := s.log.proposedHead.Seq-conflictSeq > s.config.OldConflictEventCount && !c.link.wasRejected
	isFarBehind := (isOldConflict || s.log.head.Seq-first.baseSeq > s.config.MaxLagEventCount) && c.lastOfferNumber == 0 && c.queuedCount == 0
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
	s.chains.restartChain(c, restart)
	return true
}

// enqueueEntry moves waiting items of c into the queue, as one entry, until
// the window is full. It completes an append or an atomic group.
func (s *scheduler) enqueueEntry(now time.Time, c *chain) {
	if c.isDeferred = false; c.queuedCount == 0 {
		c.entryTime, c.timeoutFactor = now, 0
	}
	c.timeoutFactor = max(c.timeoutFactor, s.getTimeoutFactor(now, c))
	maxSize, firstOffset := s.getEntrySize(c), c.queuedCount
	var last *item
	for c.queuedCount < len(c.items) {
		hasRoom := c.queuedSize < maxSize && !s.queue.isFull()
		if !hasRoom && (!c.isAppend || last == nil) && c.isGroupStart(c.queuedCount) {
			break
		}
		last = s.queue.enqueueItem(c)
		last.enqueueTime = now
		s.phase.admittedSize += last.record.GetSize()
	}
	if last != nil {
		last.endsEntry = true
		s.queue.entryCount++
		s.queue.cascade.addEntry(c.items[firstOffset:c.queuedCount])
		s.config.Counters.RejectionCount++
	}
}
