package sequencer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/planted"
)

// probeInterval is the least time between two probes of a deferred chain.
const probeInterval = 100 * time.Millisecond

func (s *Sequencer) getSlowThreshold(now time.Time) time.Duration {
	return max(s.config.SlowRoundTrip, scaleDuration(s.links.getMedianRoundTrip(now), s.config.SlowFactor))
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
	return (max(c.estimateDelay(now), c.link.roundTrip) > s.getSlowThreshold(now) || c.link.missCount > 1) &&
		slices.ContainsFunc(c.items[c.queuedCount:], func(waiting *item) bool { return waiting.scope.IsWholeStore() })
}

// getDelayLimit returns the longest round trip that the store waits for on behalf
// of c. It grows while c waits, so that no writer starves.
func (s *Sequencer) getDelayLimit(now time.Time, c *chain) time.Duration {
	factor := s.config.GroupFactor
	if start := c.waitStartTime; !start.IsZero() && !planted.IsActive(planted.StarveSlowWriter) {
		factor *= math.Exp2(min(float64(now.Sub(start))/float64(s.config.AgingInterval), 16))
	}
	return scaleDuration(s.getSlowThreshold(now), factor)
}

func (s *Sequencer) getOfferTimeout(now time.Time, c *chain) time.Duration {
	delay := c.link.growTimeout(max(c.estimateDelay(now), s.getSlowThreshold(now)), s.getDelayLimit(now, c))
	return min(scaleDuration(delay, s.config.TimeoutFactor), s.config.MaxTimeout)
}

// deferChain keeps c outside the queue and its measurement fresh.
func (s *Sequencer) deferChain(now time.Time, c *chain) {
	if c.isDeferred = true; c.waitStartTime.IsZero() {
		c.waitStartTime = now
	}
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
	isUncontended := len(s.queue) == 0 && len(chains) == len(s.waiting)
	if len(chains) == 0 || (now.Before(s.slowAdmissionTime) && !isUncontended) {
		return
	}
	chains = slices.DeleteFunc(chains, func(c *chain) bool { return c.estimateDelay(now) > s.getDelayLimit(now, c) && !isUncontended })
	// The likeliest evictions go last, where they invalidate the fewest slow links.
	slices.SortStableFunc(chains, func(a, b *chain) int { return cmp.Compare(a.estimateDelay(now), b.estimateDelay(now)) })
	for _, c := range chains {
		s.enqueueEntry(now, c)
		c.groupEndIndex = c.firstIndex + uint64(c.queuedCount)
		s.slowGroup = append(s.slowGroup, c)
	}
}
