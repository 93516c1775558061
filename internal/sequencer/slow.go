package sequencer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/planted"
)

const (
	// probeInterval is the least time between two probes of a deferred chain.
	probeInterval     = 100 * time.Millisecond
	thresholdLifetime = 50 * time.Millisecond
)

// getSlowThreshold returns the round trip above which a link counts as slow. It
// also follows the current delays of the fastest quarter of the links: if they
// are late too, the cause is common to all, and evictions would only add work.
func (s *Sequencer) getSlowThreshold(now time.Time) time.Duration {
	linkCount := len(s.links)
	if now.Sub(s.slowThresholdTime) < thresholdLifetime || linkCount == 0 {
		return s.slowThreshold
	}
	roundTrips, delays := make([]time.Duration, 0, linkCount), make([]time.Duration, 0, linkCount)
	for _, c := range s.active {
		c.link.delay = max(c.link.delay, c.estimateDelay(now))
	}
	for _, l := range s.links {
		roundTrips, delays = append(roundTrips, l.roundTrip), append(delays, max(l.delay, l.estimateRoundTrip(now)))
		l.delay = 0
	}
	slices.Sort(roundTrips)
	slices.Sort(delays)
	typical := max(roundTrips[(linkCount-1)/2], delays[(linkCount-1)/4])
	s.slowThreshold, s.slowThresholdTime = max(s.config.SlowRoundTrip, scaleDuration(typical, s.config.SlowFactor)), now
	return s.slowThreshold
}

// estimateDelay predicts how long c takes to answer an offer. An unanswered offer
// shows a stall before its timeout does.
func (c *chain) estimateDelay(now time.Time) time.Duration {
	delay := c.link.estimateRoundTrip(now)
	if len(c.offers) > 0 {
		return max(delay, now.Sub(c.offers[0].sendTime))
	}
	return delay
}

// isSlow reports whether c would delay the whole store by a slow round trip.
func (s *Sequencer) isSlow(now time.Time, c *chain) bool {
	return (max(c.estimateDelay(now), c.link.roundTrip) > s.getSlowThreshold(now) || c.link.missCount > 1) && c.hasWaitingWholeStoreItem()
}

func (c *chain) hasWaitingWholeStoreItem() bool {
	return slices.ContainsFunc(c.items[c.queuedCount:], func(waiting *item) bool { return waiting.scope.IsWholeStore() })
}

// getDelayLimit returns the longest round trip that the store waits for on behalf
// of c. It grows with the age of the first event of c, so that no writer starves
// and a backlog that has waited once drains without waiting again.
func (s *Sequencer) getDelayLimit(now time.Time, c *chain) time.Duration {
	age := float64(now.Sub(c.items[0].pushTime)) / float64(s.config.AgingInterval)
	// A device that returns from catch-up has waited too, and may soon be gone again.
	age = max(age, min(float64(now.Sub(c.link.progressTime))/float64(s.config.AgingInterval), 1))
	// The square keeps the limit low for the many devices that recover by themselves.
	doublingCount := min(age*age, 16)
	if planted.IsActive(planted.StarveSlowWriter) {
		doublingCount = 0
	}
	return scaleDuration(s.getSlowThreshold(now), s.config.GroupFactor*math.Exp2(doublingCount))
}

func (s *Sequencer) getOfferTimeout(now time.Time, c *chain) time.Duration {
	delay := c.link.growTimeout(max(c.estimateDelay(now), s.getSlowThreshold(now)), s.getDelayLimit(now, c))
	return min(scaleDuration(delay, s.config.TimeoutFactor), s.config.MaxTimeout)
}

// deferChain keeps c outside the queue and its measurement fresh.
func (s *Sequencer) deferChain(now time.Time, c *chain) {
	c.isDeferred = true
	if len(c.offers) > 0 {
		return
	}
	if probeTime := c.lastOfferTime.Add(probeInterval); now.Before(probeTime) {
		s.setDeadline(probeTime)
	} else {
		s.requestOffer(c)
	}
}

// admitSlowChains admits chains as one group, so that the store waits for slow
// round trips once per interval instead of all the time.
func (s *Sequencer) admitSlowChains(now time.Time, chains []*chain) {
	if len(s.slowGroup) > 0 {
		s.slowAdmissionTime = now.Add(s.config.SlowInterval)
		s.slowGroup = slices.DeleteFunc(s.slowGroup, func(c *chain) bool { return c.queuedCount == 0 || c.firstIndex >= c.groupEndIndex })
	}
	// With nobody to delay, neither the interval nor the limit has a purpose.
	isUncontended := len(s.queue) == 0
	if len(chains) == 0 || (now.Before(s.slowAdmissionTime) && !isUncontended) {
		return
	}
	chains = slices.DeleteFunc(chains, func(c *chain) bool { return c.estimateDelay(now) > s.getDelayLimit(now, c) && !isUncontended })
	// The likeliest evictions go last, where they invalidate the fewest slow links.
	slices.SortStableFunc(chains, func(a, b *chain) int { return cmp.Compare(a.estimateDelay(now), b.estimateDelay(now)) })
	for _, c := range chains {
		// A group has a window of its own, which fast links cannot keep full.
		s.enqueueEntry(now, c, min(s.queuedSize+s.config.WindowSize/len(chains)+1, 2*s.config.WindowSize))
		// The store waits this long for the slowest member anyway.
		c.timeout = max(c.timeout, scaleDuration(s.getMinTimeout(now), s.config.GroupFactor))
		c.groupDeadline = now.Add(scaleDuration(max(s.getDelayLimit(now, c), c.estimateDelay(now)), s.config.GroupRoundCount))
		c.groupEndIndex = c.firstIndex + uint64(c.queuedCount)
		s.slowGroup = append(s.slowGroup, c)
	}
}
