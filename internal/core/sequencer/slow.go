package sequencer

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Nothing behind an unanswered offer can commit. So a slow chain waits outside the queue
// until its delay is within a limit that grows with its wait, and lets the others pass
// after an eviction. journal/queue-policy.md and journal/queue-tail.md have the measurements.
const (
	// probeInterval is the least time between two probes of a deferred chain. Each costs its device a replay
	// on the whole queue, so backlogProbeInterval applies during a backlog, except in the chain's slow phase.
	probeInterval, backlogProbeInterval = 100 * time.Millisecond, 500 * time.Millisecond
	// The unit of getDelayLimit is between these multiples of the threshold. So a fast link that is
	// briefly late hardly waits, and links beyond the maximum wait with the square of their round trip.
	minUnitFactor, maxUnitFactor = 1.5, 4
	// Such a link waits at most maxWaitFactor round trips. After as many times MaxTimeout,
	// any chain may delay the store by MaxTimeout.
	maxWaitFactor = 4
	// minWaitFactor times the threshold extends SlowWait, so that longer rounds have no more slow links in them.
	minWaitFactor = 4.5
	// Each waiting event counts as itemCredit of waiting, up to maxCredit, as one entry serves them all.
	itemCredit, maxCredit = 10 * time.Millisecond, 2 * time.Second
	// A delay is an outlier if it exceeds all these multiples: of the threshold, the link's average and the wait.
	outlierThresholdFactor, outlierAverageFactor, outlierWaitFactor = 3, 1.3, 0.125
	// toleratedMissCount is the number of consecutive timeouts that a poor link may have by chance.
	toleratedMissCount = 2
)

// estimateDelay returns the present time for c to answer an offer. An unanswered offer
// shows a stall before its timeout does.
func (c *chain) estimateDelay(now time.Time) time.Duration {
	return max(c.link.estimateRoundTrip(now), c.getUnansweredTime(now))
}

func (c *chain) getUnansweredTime(now time.Time) time.Duration {
	if len(c.offers) == 0 {
		return 0
	}
	return now.Sub(c.offers[0].sendTime)
}

// isStalled reports that an answer is later than the last one was, so that a prediction is only a lower bound.
func (c *chain) isStalled(now time.Time, threshold time.Duration) bool {
	return c.getUnansweredTime(now) > max(c.link.sample, threshold)
}

// predictDelay returns how long the store would wait for c, which is slow if that exceeds
// threshold. Repeated timeouts show that its measurements are too low.
func (c *chain) predictDelay(now time.Time, threshold, maxTimeout time.Duration) time.Duration {
	doublingCount := min(max(c.link.missCount-toleratedMissCount, 0), 8)
	return max(c.estimateDelay(now), c.link.roundTrip, threshold, min(threshold<<doublingCount, maxTimeout))
}

// getDelayLimit returns the longest delay that the store accepts for the waiting items of c.
// It reaches the link's average after SlowWait, so a varying link enters in a fast moment.
func (c *chain) getDelayLimit(now time.Time, threshold time.Duration, config *Config) time.Duration {
	waiting := c.items[c.queuedCount:]
	wait := now.Sub(waiting[0].pushTime) + min(time.Duration(len(waiting))*itemCredit, maxCredit)
	if c.link.hasRepeatedTimeouts() {
		wait = min(wait, now.Sub(c.link.missTime))
	}
	if planted.IsActive(planted.StarveSlowWriter) {
		wait = 0
	}
	if wait >= maxWaitFactor*config.MaxTimeout {
		return max(threshold, config.MaxTimeout)
	}
	usualDelay := c.link.getUsualDelay()
	unit := min(max(usualDelay, scaleDuration(threshold, minUnitFactor)), maxUnitFactor*threshold)
	unitWait := max(config.SlowWait, scaleDuration(threshold, minWaitFactor))
	limit := scaleDuration(unit, math.Sqrt(float64(wait)/float64(unitWait)))
	if usualDelay > unit {
		limit = max(limit, wait/maxWaitFactor)
	}
	// An outlier usually ends within a second or two.
	if !c.link.hasRepeatedTimeouts() {
		limit = min(limit, max(outlierThresholdFactor*threshold, scaleDuration(usualDelay, outlierAverageFactor), scaleDuration(wait, outlierWaitFactor)))
	}
	return max(limit, threshold)
}

// isWithinDelayLimit reports whether the store may wait for c now.
func (s *scheduler) isWithinDelayLimit(now time.Time, c *chain) bool {
	threshold := s.links.getSlowThreshold(now)
	limit := s.phase.restrictDelayLimit(now, c, c.getDelayLimit(now, threshold, s.config), threshold)
	return !c.isStalled(now, threshold) && c.predictDelay(now, threshold, s.config.MaxTimeout) <= limit
}

// isUncontended reports whether c is unlikely to delay anybody, as no other chain has queued in its scope.
func (s *scheduler) isUncontended(now time.Time, c *chain, wasQueueEmpty bool) bool {
	if c.link.hasRepeatedTimeouts() || (c.link.missCount > 0 && c.link.isCostly(c.link.answerCost)) {
		return false // The queue may be empty because it has just been evicted.
	}
	if c.items[c.queuedCount].scope.IsWholeStore() && (s.phase.isSlow() || s.phase.isFast(now, s.links.getSlowThreshold(now))) {
		return false // The backlog is about to fill the queue again.
	}
	if !wasQueueEmpty && !c.isContended {
		c.isContended = slices.ContainsFunc(c.items[c.queuedCount:], func(waiting *item) bool {
			_, isDependent := s.queue.findQueueConflicts(waiting.scope, c)
			return isDependent
		})
	}
	return wasQueueEmpty || !c.isContended
}

// getTimeoutFactor returns the timeout for the offers of c, less TimeoutMargin, as a multiple
// of the threshold, so that one that was set during a common delay ends with it.
func (s *scheduler) getTimeoutFactor(now time.Time, c *chain) float64 {
	threshold := s.links.getSlowThreshold(now)
	delay := min(c.predictDelay(now, threshold, s.config.MaxTimeout), c.getDelayLimit(now, threshold, s.config))
	return s.config.TimeoutFactor * float64(delay) / float64(threshold)
}

func (c *chain) hasBeenDeferredFor(now time.Time, duration time.Duration) bool {
	return !c.deferralTime.IsZero() && now.Sub(c.deferralTime) >= duration
}

// deferChain keeps c outside the queue and its measurement fresh. Probes leave half of
// MaxOfferCount for the offers that follow its admission.
func (s *scheduler) deferChain(now time.Time, c *chain) {
	if c.isDeferred = true; c.deferralTime.IsZero() {
		c.deferralTime = now
	}
	if 2*len(c.offers) >= s.config.MaxOfferCount || c.isBusy() {
		return
	}
	interval := probeInterval
	if s.phase.isActive(now) && !c.belongsToSlowPhase() {
		interval = backlogProbeInterval
	}
	probeTime := c.lastOfferTime.Add(interval)
	if !now.Before(probeTime) {
		s.queue.requestOffer(c)
		probeTime = now.Add(interval)
	}
	s.output.setDeadline(probeTime)
}

// shortenChain restarts c if its answers exceed every timeout and a shorter chain may not. The device
// has had no outcome, so it pushes about 4 KiB in the next one. Its events keep their age.
func (s *scheduler) shortenChain(c *chain) bool {
	const minSize = 8 << 10
	l := c.link
	if l.answerCost < s.config.MaxTimeout || c.isAppend || c.queuedCount > 0 || c.size < minSize ||
		!slices.ContainsFunc(c.items[:len(c.items)-1], func(waiting *item) bool { return !waiting.hasSuccessor }) {
		return false
	}
	l.answerCost = 0
	s.chains.restartChain(c, &wire.Restart{Code: wire.CodeUnavailable, Message: fmt.Sprintf("a replay of %d events took %v, maximum %v", len(c.items), l.sample, s.config.MaxTimeout)})
	return true
}

// demoteSlowChains follows an eviction, and returns the items of slow chains that it invalidated to
// waiting. Those behind them have waited for one timeout and need a new replay anyway, so they pass.
// The items keep their pushTime, and most enter again at once, at the end of the queue.
func (s *scheduler) demoteSlowChains(now time.Time) {
	threshold := s.links.getSlowThreshold(now)
	for _, queued := range s.queue.items {
		wasInvalidated := queued.turn == nil && !queued.isValid && queued.minRevision == s.queue.revision
		// Without the bound, constant evictions would starve the chain.
		if !wasInvalidated || queued.isRemoved || queued.demotionCount >= s.config.MaxDemotionCount {
			continue
		}
		if c := queued.chain; c.predictDelay(now, threshold, s.config.MaxTimeout) > threshold && !s.phase.keepsPosition(now, c, threshold) {
			queued.demotionCount++
			s.queue.returnItems(c, slices.Index(c.items, queued))
		}
	}
	s.queue.removeReleasedItems()
}
