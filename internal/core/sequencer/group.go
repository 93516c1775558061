package sequencer

import (
	"cmp"
	"slices"
	"time"
)

// stallFactor times the latest round trip is the age at which an unanswered probe shows a stall.
const stallFactor = 1.5

// admitSlowChains admits chains as one group, so that the store waits for slow
// round trips once per interval instead of all the time.
func (s *Sequencer) admitSlowChains(now time.Time, chains []*chain) {
	if len(s.slowGroup) > 0 {
		s.groupEndTime = now
		s.slowGroup = slices.DeleteFunc(s.slowGroup, func(c *chain) bool { return c.queuedCount == 0 || c.firstIndex >= c.groupEndIndex })
	}
	// With nobody to delay, neither the interval nor the limit has a purpose.
	if len(s.queue) > 0 {
		chains = s.selectGroup(now, chains)
	}
	// A change or an eviction invalidates the members behind it. So the urgent ones
	// go first, and the likeliest evictions last.
	slices.SortStableFunc(chains, func(a, b *chain) int {
		if isUrgent := s.isUrgent(now, a); isUrgent != s.isUrgent(now, b) {
			if isUrgent {
				return -1
			}
			return 1
		}
		return cmp.Compare(a.estimateDelay(now), b.estimateDelay(now))
	})
	for _, c := range chains {
		// A group has a window of its own, which fast links cannot keep full.
		s.enqueueEntry(now, c, min(s.queuedSize+s.config.WindowSize/len(chains)+1, 2*s.config.WindowSize))
		// The store waits this long for the slowest member anyway.
		c.timeoutFactor = max(c.timeoutFactor, s.config.TimeoutFactor*s.config.GroupFactor)
		roundTime := max(s.getDelayLimit(now, c), c.estimateDelay(now))
		c.groupTime, c.groupTimeFactor = now, s.config.GroupRoundCount*float64(roundTime)/float64(s.getSlowThreshold(now))
		c.groupEndIndex = c.firstIndex + uint64(c.queuedCount)
		s.slowGroup = append(s.slowGroup, c)
	}
}

// selectGroup returns the chains that may delay the store now, if a group is due.
func (s *Sequencer) selectGroup(now time.Time, chains []*chain) []*chain {
	pause := now.Sub(s.groupEndTime)
	if pause < s.config.UrgentInterval {
		return nil
	}
	isEligible := func(c *chain) bool { return c.estimateDelay(now) <= s.getDelayLimit(now, c) && !s.isStalled(now, c) }
	if pause < s.config.SlowInterval && !slices.ContainsFunc(chains, func(c *chain) bool { return s.isUrgent(now, c) && isEligible(c) }) {
		return nil
	}
	return slices.DeleteFunc(chains, func(c *chain) bool { return !isEligible(c) })
}

// isStalled reports whether c is so late that its estimated delay is only a lower bound.
func (s *Sequencer) isStalled(now time.Time, c *chain) bool {
	return len(c.offers) > 0 && now.Sub(c.offers[0].sendTime) > scaleDuration(max(c.link.sample, s.getSlowThreshold(now)), stallFactor)
}
