package sequencer

import (
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The memory of a Sequencer apart from its events and keys, in bytes.
const (
	// sequencerSize includes the first group of each map.
	sequencerSize = 4 << 10
	linkSize      = 768
	chainSize     = 512
	// eventSlotSize is what an event leaves behind in maps and slices, which do not shrink.
	eventSlotSize = 256
	// A node retains one missed turn for each missedTurnDivisor bytes of Config.MaxKeyIndexSize.
	missedTurnDivisor = 2 * sequencerSize
)

// missedTurn keeps link from ReleaseIdleState until the first Flush from endTime on. The client may only
// be slow, and would starve unless its late push lengthens the timeout of its next turn.
type missedTurn struct {
	link    *link
	endTime time.Time
	// scope has only the first key of the turn, which bounds its memory.
	scope eventlog.Scope
}

func (t *turnTable) addMissedTurn(now time.Time, missed *turn) {
	if counters := t.config.Counters; counters.missedTurnCount <= t.config.MaxKeyIndexSize/missedTurnDivisor {
		counters.missedTurnCount++
		scope := missed.position.scope
		t.missed = append(t.missed, missedTurn{missed.link, now.Add(t.config.MaxTimeout), cloneScope(scope[:min(len(scope), 1)])})
	}
}

func (t *turnTable) expireMissedTurns(now time.Time) {
	for len(t.missed) > 0 && !now.Before(t.missed[0].endTime) {
		t.config.Counters.missedTurnCount--
		t.missed[0], t.missed = missedTurn{}, t.missed[1:]
	}
}

// EstimateStateSize returns the bytes that UnconfirmedSize and Config.MaxKeyIndexSize do not cover,
// and the part of them that ReleaseIdleState and the disposal of an idle Sequencer would free.
func (s *Sequencer) EstimateStateSize() (size, idleSize int) {
	userCount := len(s.chains.byOrigin) + len(s.chains.closed) + s.turns.countTurns() + len(s.turns.missed)
	idleSize = linkSize*max(len(s.links.byClient)-userCount, 0) + eventSlotSize*max(s.peakEventCount-s.countEvents(), 0)
	size = sequencerSize + (linkSize+chainSize)*userCount + turnAgeSize*s.turns.ageCount + idleSize
	if s.isQuiescent() && !s.keepsLaggingChain && len(s.turns.missed) == 0 {
		return size, size
	}
	return size, idleSize
}

func (s *Sequencer) countEvents() int {
	return len(s.log.proposed) + len(s.chains.unproposed) + len(s.index.lookups.held)
}

// isQuiescent reports that no event or turn awaits a result.
func (s *Sequencer) isQuiescent() bool {
	return s.countEvents()+len(s.chains.closed)+s.turns.countTurns()+len(s.appends.deferred) == 0
}

// ReleaseIdleState discards at once what idleTimeout would. The unused links affect only the order of
// service, and the device of an empty chain starts another. A Flush must follow.
func (s *Sequencer) ReleaseIdleState() {
	if s.isQuiescent() {
		// See laggingIdleTimeout.
		s.chains.removeChains(func(c *chain) bool { return !c.isLagging })
		s.keepsLaggingChain = len(s.chains.byOrigin) > 0
	}
	s.retainLinks(func(*link) bool { return false })
}

func (s *Sequencer) sweepIdleState(now time.Time) {
	if !now.Before(s.sweepTime) {
		s.sweepTime, s.keepsLaggingChain = now.Add(idleTimeout), false
		cutoff := now.Add(-idleTimeout)
		s.chains.removeChains(func(c *chain) bool { return c.isIdle(now) })
		for used := range s.visitUsedLinks {
			used.activeTime = now
		}
		s.retainLinks(func(l *link) bool { return !l.activeTime.Before(cutoff) || !l.admissionTime.Before(cutoff) })
	}
	if len(s.links.byClient) > 0 {
		s.output.setDeadline(s.sweepTime)
	}
}

// visitUsedLinks yields the link of each chain, turn and recently missed turn.
func (s *Sequencer) visitUsedLinks(yield func(*link) bool) {
	for _, c := range slices.AppendSeq(slices.Clone(s.chains.closed), maps.Values(s.chains.byOrigin)) {
		if !yield(c.link) {
			return
		}
	}
	for _, requested := range slices.Concat(s.turns.waiting, s.turns.queued) {
		if !yield(requested.link) {
			return
		}
	}
	for _, missed := range s.turns.missed {
		if !yield(missed.link) {
			return
		}
	}
}

// retainLinks keeps the used links and those that isRetained selects, and reallocates what may have been larger.
func (s *Sequencer) retainLinks(isRetained func(*link) bool) {
	links := linkTable{}
	for used := range s.visitUsedLinks {
		// A chain may have a copy of its client's link; see transferLink.
		if current := s.links.byClient[used.clientID]; current != nil {
			links[current.clientID] = current
		}
	}
	for clientID, current := range s.links.byClient {
		if isRetained(current) {
			links[clientID] = current
		}
	}
	s.turns.ageCount = 0
	for _, current := range links {
		s.turns.ageCount += len(current.turnUsage.ages)
	}
	s.links.byClient, s.chains.byOrigin = links, maps.Collect(maps.All(s.chains.byOrigin))
	if eventCount := s.countEvents(); s.peakEventCount > eventCount {
		s.peakEventCount = eventCount
		s.log.proposed, s.chains.unproposed = maps.Collect(maps.All(s.log.proposed)), maps.Collect(maps.All(s.chains.unproposed))
		lookups := &s.index.lookups
		lookups.held, lookups.heldCounts = slices.Clone(lookups.held), maps.Collect(maps.All(lookups.heldCounts))
		s.queue.items = slices.Clone(s.queue.items)
		for _, c := range s.chains.byOrigin {
			c.items = slices.Clone(c.items)
		}
	}
}
