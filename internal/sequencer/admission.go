package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/wire"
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
	var slowChains []*chain
	for _, c := range s.waiting {
		s.proposeUnblockedItems(c)
		switch {
		case c.queuedCount == len(c.items) || (c.queuedCount == 0 && !s.canPropose()):
		case s.rejectChain(c) || !s.isAdmissible(now, c):
		case s.isGrouped(now, c):
			slowChains = append(slowChains, c)
		default:
			s.admitChain(c)
		}
	}
	s.admitSlowChains(now, slowChains)
	s.waiting = slices.DeleteFunc(s.waiting, func(c *chain) bool {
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
		s.proposeFirstItem(c)
	}
}

// rejectChain gives c a plain rejection if it is not to be queued.
func (s *Sequencer) rejectChain(c *chain) bool {
	first, policy := c.items[c.queuedCount], s.config.Policy
	isFarBehind := s.head.Seq-first.baseSeq > s.config.MaxLagEventCount && c.lastOfferNumber == 0 && c.queuedCount == 0
	if first.scope.IsEmpty() || (!isFarBehind && policy != PolicyRetry && policy != PolicyBackoff) {
		return false
	}
	s.config.Counters.RejectionCount++
	restart := &wire.Restart{Code: wire.CodeServerAhead, MinSeq: s.proposedHead.Seq}
	if policy == PolicyBackoff {
		c.link.missCount++
		limitMs := uint64(50) << min(c.link.missCount, 6)
		restart.RetryAfterMs = uint32(xxh3.HashStringSeed(c.link.clientID, c.id) % limitMs)
	}
	s.restartChain(c, restart)
	return true
}

// isAdmissible applies the penalty for missed offers and grants turns.
func (s *Sequencer) isAdmissible(now time.Time, c *chain) bool {
	if c.isAppend {
		return true
	}
	if now.Before(c.link.admissionTime) {
		s.setDeadline(c.link.admissionTime)
		return false
	}
	return !c.isEvicted
}

// isGrouped reports whether c would delay the whole store by a slow round trip.
func (s *Sequencer) isGrouped(now time.Time, c *chain) bool {
	threshold := max(s.config.SlowRoundTrip, scaleDuration(s.links.getMedianRoundTrip(now), s.config.SlowFactor))
	return (c.hasTurn || c.link.roundTrip > threshold) &&
		slices.ContainsFunc(c.items[c.queuedCount:], func(waiting *item) bool { return waiting.scope.IsWholeStore() })
}

// admitSlowChains admits chains as one group, so that the store waits for slow
// round trips once per interval instead of all the time.
func (s *Sequencer) admitSlowChains(now time.Time, chains []*chain) {
	if len(chains) == 0 {
		return
	}
	if !now.Before(s.slowAdmissionTime) {
		if !s.hasWindowRoom() {
			return
		}
		s.slowAdmissionTime = now.Add(s.config.SlowInterval)
		// The likeliest evictions go last, where they invalidate the fewest slow links.
		slices.SortStableFunc(chains, func(a, b *chain) int { return cmp.Compare(a.link.roundTrip, b.link.roundTrip) })
		for _, c := range chains {
			s.enqueueEntry(c)
		}
	}
	s.setDeadline(s.slowAdmissionTime)
}

func (s *Sequencer) hasWindowRoom() bool {
	if s.config.Policy == PolicyTurns {
		return s.entryCount == 0
	}
	return s.entryCount < s.config.WindowEntryCount && s.queuedSize < s.config.WindowSize
}

func (s *Sequencer) admitChain(c *chain) {
	if s.hasWindowRoom() {
		s.enqueueEntry(c)
	}
}

// enqueueEntry moves waiting items of c into the queue, as one entry.
func (s *Sequencer) enqueueEntry(c *chain) {
	var last *item
	for c.queuedCount < len(c.items) {
		hasRoom := c.queuedSize < s.config.ChainWindowSize && s.queuedSize < s.config.WindowSize
		if !hasRoom && (!c.isAppend || last == nil) {
			break
		}
		last = s.enqueueItem(c)
	}
	if last != nil {
		last.endsEntry = true
		s.entryCount++
		s.config.Counters.RejectionCount++
	}
}
