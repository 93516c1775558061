package sequencer

import (
	"slices"
	"time"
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
